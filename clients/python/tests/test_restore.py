"""ZODB's reads of a cluster that was restored to an earlier TID."""

from contextlib import closing

import pytest
import ZODB
from helpers import open_database
from persistent.mapping import PersistentMapping
from test_copies import add_page, copy_incrementally, list_pages, source  # noqa: F401
from ZODB.Connection import TransactionMetaData
from ZODB.POSException import POSKeyError
from ZODB.utils import z64

from tidemark_zodb import AgentError, TidemarkStorage
from tidemark_zodb.agent import AgentConnection
from tidemark_zodb.serials import to_tid


def test_object_that_was_created_after_the_target_has_no_history(create_deployment):
    deployment = create_deployment()
    with open_database(deployment) as database:
        target_serial = database.lastTransaction()
        with database.transaction() as connection:
            connection.root()["page"] = page = PersistentMapping()
        oid, serial = page._p_oid, database.lastTransaction()
    deployment.create_backup()
    deployment.restore_backup("--to", str(to_tid(target_serial)))
    deployment.restart_agent()

    with open_database(deployment, timeout=60) as database:
        with pytest.raises(POSKeyError):
            database.storage.history(oid)
        with pytest.raises(POSKeyError):
            database.storage.history(oid, 10)
        with pytest.raises(POSKeyError):
            database.storage.loadSerial(oid, serial)
        commit = TransactionMetaData()
        database.storage.tpc_begin(commit)
        database.storage.store(oid, z64, database.storage.load(z64)[0], "", commit)
        with pytest.raises(AgentError, match="created after its target"):
            database.storage.tpc_vote(commit)
        database.storage.tpc_abort(commit)


def test_copy_continues_after_a_restore_to_an_earlier_transaction(deployment, source):  # noqa: F811
    with closing(TidemarkStorage(deployment.socket_path)) as storage:
        storage.copyTransactionsFrom(source.storage)
        target_tid = storage._pool.call(AgentConnection.get_last_tid)
        add_page(source, "news")
        copy_incrementally(source.storage, storage)
    deployment.create_backup()
    deployment.restore_backup("--to", str(target_tid))
    deployment.restart_agent()

    storage = TidemarkStorage(deployment.socket_path, timeout=60)
    copy_incrementally(source.storage, storage)
    with closing(ZODB.DB(storage)) as database:
        assert list_pages(database) == list_pages(source)
