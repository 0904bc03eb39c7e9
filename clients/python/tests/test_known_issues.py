"""The README's known issues of the ZODB storage."""

from expected_failures import expected_failure
from helpers import open_connection, open_database
from ZODB.Connection import TransactionMetaData
from ZODB.utils import p64, u64, z64

from tidemark_zodb import UnavailableError


@expected_failure(bug=61, message="read without an agent")
def test_object_in_memory_is_not_read_while_disconnected(deployment):
    with open_database(deployment, timeout=0) as database:
        manager, root = open_connection(database)
        root["balance"] = 100
        manager.commit()
        deployment.kill_agent()
        try:
            balance = root["balance"]
        except UnavailableError:
            balance = None
        assert balance is None, "The object was read without an agent"


@expected_failure(bug=74, message="is below the claimed OID")
def test_worker_allocates_no_oid_below_a_claim(deployment):
    claimed_oid = 5000
    with open_database(deployment, server_sync=True) as database:
        manager, root = open_connection(database)
        root._p_jar.new_oid()  # Allocates the connection's block.
        # The vote claims the OID that it creates.
        commit = TransactionMetaData()
        database.storage.tpc_begin(commit)
        database.storage.store(p64(claimed_oid), z64, database.storage.load(z64)[0], "", commit)
        database.storage.tpc_vote(commit)
        database.storage.tpc_finish(commit)

        manager.begin()
        oid = u64(root._p_jar.new_oid())
        assert oid > claimed_oid, f"OID {oid} is below the claimed OID {claimed_oid}"
