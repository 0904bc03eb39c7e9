"""The OIDs that a worker allocates."""

from helpers import open_connection, open_database
from ZODB.Connection import TransactionMetaData
from ZODB.utils import p64, u64, z64


def test_worker_allocates_no_oid_below_a_claim(deployment):
    claimed_oid = 5000
    with open_database(deployment, server_sync=True) as database:
        manager, root = open_connection(database)
        for _ in range(100):  # Leaves part of a block.
            root._p_jar.new_oid()
        # The vote claims the OID that it creates.
        commit = TransactionMetaData()
        database.storage.tpc_begin(commit)
        database.storage.store(p64(claimed_oid), z64, database.storage.load(z64)[0], "", commit)
        database.storage.tpc_vote(commit)
        database.storage.tpc_finish(commit)

        manager.begin()
        oid = u64(root._p_jar.new_oid())
        assert oid > claimed_oid, f"OID {oid} is below the claimed OID {claimed_oid}"


def test_transactions_discard_at_most_an_eighth_of_their_oids(deployment):
    with open_database(deployment) as database:
        manager, root = open_connection(database)
        oids = []
        for oid_count in 1, 1, 1, 3, 17, 1:
            manager.begin()
            oids += (u64(root._p_jar.new_oid()) for _ in range(oid_count))
        assert oids == sorted(set(oids))
        assert oids[-1] - oids[0] <= len(oids) * 9 // 8
