"""A pack does not continue into a restored cluster, for which its checks do not hold (bug 1451)."""

from contextlib import closing
from unittest import mock

import pytest
from helpers import open_connection, open_database
from persistent.mapping import PersistentMapping
from ZODB.POSException import StorageError
from ZODB.serialize import referencesf
from ZODB.utils import load_current

from tidemark_zodb import TidemarkStorage, conflicts, packing


@pytest.mark.parametrize(
    ("step", "call_count", "restarts_agent"),
    [("_commit_corrections", 1, False), ("commit_state", 1, True), ("commit_state", 2, True)],
)
def test_restore_ends_a_pack(create_deployment, step, call_count, restarts_agent):
    deployment = create_deployment()
    with open_database(deployment) as database:
        manager, root = open_connection(database)
        # The stored reference list is wrong until a pack corrects it.
        with mock.patch.object(conflicts, "find_references", return_value=[]), manager:
            root["page"] = page = PersistentMapping()
    deployment.create_backup()
    run_step = getattr(packing, step)

    def restore_after_step(*arguments):
        result = run_step(*arguments)
        if patched_step.call_count == call_count:
            deployment.restore_backup()
            if restarts_agent:
                deployment.restart_agent()
        return result

    with closing(TidemarkStorage(deployment.socket_path, timeout=60)) as storage:
        with (
            mock.patch.object(packing, step, side_effect=restore_after_step) as patched_step,
            pytest.raises(StorageError),
        ):
            storage.pack(None, referencesf)
        assert patched_step.call_count >= call_count
    deployment.restart_agent()
    with closing(TidemarkStorage(deployment.socket_path)) as storage:
        storage.pack(None, referencesf)
        assert load_current(storage, page._p_oid)[0]
