"""A pack does not continue into a restored cluster, for which its checks do not hold (bug 1451)."""

import json
from contextlib import closing
from unittest import mock

import pytest
from helpers import open_connection, open_database, wait_until
from persistent.mapping import PersistentMapping
from ZODB.POSException import POSKeyError, StorageError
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


def test_pack_restarts_after_its_snapshot_has_expired(create_deployment):
    def expire_snapshot_and_correct(*arguments):
        if patched_step.call_count == 1:
            snapshot_tid = get_server_status()["lastTid"]
            with database.transaction() as connection:
                connection.root()["later"] = True
            deployment.kill_agent()
            wait_until(lambda: get_server_status()["horizonTid"] > snapshot_tid)
            deployment.clear_agent_cache()
        commit_corrections(*arguments)

    def get_server_status():
        output = deployment.run("status", "--servers", deployment.servers, "--format", "json")
        return json.loads(output)["servers"][0]["status"]

    deployment = create_deployment(settings=["history.retention=1s", "history.pin_grace=2s"])
    commit_corrections = packing._commit_corrections
    with open_database(deployment, timeout=120, pack_gc=True) as database:
        manager, root = open_connection(database)
        with manager:
            root.update(page=PersistentMapping(), garbage=PersistentMapping())
        page_oid, garbage_oid = root["page"]._p_oid, root["garbage"]._p_oid
        with manager:
            del root["garbage"]
        with mock.patch.object(
            packing, "_commit_corrections", side_effect=expire_snapshot_and_correct
        ) as patched_step:
            database.storage.pack(None, referencesf)
        assert patched_step.call_count >= 2
        assert load_current(database.storage, page_oid)[0]
        with pytest.raises(POSKeyError):
            load_current(database.storage, garbage_oid)
