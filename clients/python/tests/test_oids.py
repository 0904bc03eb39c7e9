"""The OIDs that a worker allocates."""

from helpers import open_connection, open_database
from ZODB.Connection import TransactionMetaData
from ZODB.utils import p64, u64, z64


def create_with_chosen_oid(storage, oid):
    """The vote claims the OID that it creates."""
    commit = TransactionMetaData()
    storage.tpc_begin(commit)
    storage.store(p64(oid), z64, storage.load(z64)[0], "", commit)
    storage.tpc_vote(commit)
    storage.tpc_finish(commit)


def test_running_transaction_allocates_no_oid_below_a_claim(deployment):
    with open_database(deployment) as database:
        _, root = open_connection(database)
        # Leaves part of a block.
        claimed_oid = max(u64(root._p_jar.new_oid()) for _ in range(100)) + 5000
        create_with_chosen_oid(database.storage, claimed_oid)

        oid = u64(root._p_jar.new_oid())
        assert oid > claimed_oid, f"OID {oid} is below the claimed OID {claimed_oid}"


def test_chosen_oids_within_the_agents_pool_are_each_claimed(deployment):
    with open_database(deployment) as database:
        first_oid = u64(database.storage.new_oid())
        create_with_chosen_oid(database.storage, first_oid + 1)
        create_with_chosen_oid(database.storage, first_oid + 2)

        assert u64(database.storage.new_oid()) > first_oid + 2


def test_transactions_discard_at_most_an_eighth_of_their_oids(deployment):
    with open_database(deployment) as database:
        manager, root = open_connection(database)
        oids = []
        for oid_count in 1, 1, 1, 3, 17, 1:
            manager.begin()
            oids += (u64(root._p_jar.new_oid()) for _ in range(oid_count))
        assert oids == sorted(set(oids))
        assert oids[-1] - oids[0] <= len(oids) * 9 // 8
