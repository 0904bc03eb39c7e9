"""The OIDs that a worker allocates."""

from contextlib import closing
from operator import methodcaller

import pytest
import ZODB
from expected_failures import expected_failure
from helpers import open_connection, open_database
from persistent.mapping import PersistentMapping
from ZODB.Connection import TransactionMetaData
from ZODB.serialize import ObjectWriter
from ZODB.utils import load_current, p64, u64, z64

from tidemark_zodb import TidemarkStorage
from tidemark_zodb.pool import Endpoint
from tidemark_zodb.scans import PinnedSnapshot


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


@pytest.mark.parametrize("stored_count", [11, 1])
def test_details_take_no_oid_that_their_commit_stores_or_references(deployment, stored_count):
    with closing(ZODB.DB(None)) as source:
        with source.transaction() as connection:
            connection.root().update({index: PersistentMapping() for index in range(10)})
        records = [load_current(source.storage, p64(oid))[0] for oid in range(11)]
    with closing(TidemarkStorage(deployment.socket_path)) as storage:
        for oids, description in (range(stored_count), "migration"), (range(stored_count, 11), ""):
            commit = TransactionMetaData(description=description)
            storage.tpc_begin(commit)
            for oid in oids:
                storage.store(p64(oid), z64, records[oid], "", commit)
            storage.tpc_vote(commit)
            storage.tpc_finish(commit)

        assert [load_current(storage, p64(oid))[0] for oid in range(11)] == records
        assert storage.history(z64)[0]["description"] == b"migration"


@pytest.mark.parametrize("has_root", [False, True])
def test_details_take_no_oid_that_a_later_commit_stores(deployment, has_root):
    if has_root:
        ZODB.DB(TidemarkStorage(deployment.socket_path)).close()
    record = ObjectWriter().serialize(PersistentMapping())
    with closing(TidemarkStorage(deployment.socket_path)) as storage:
        for oid in *range(int(has_root), 10), 100_000, 50:
            commit = TransactionMetaData(description=f"migrate {oid}")
            storage.tpc_begin(commit)
            storage.store(p64(oid), z64, record, "", commit)
            storage.tpc_vote(commit)
            storage.tpc_finish(commit)
            assert storage.history(p64(oid))[0]["description"] == commit.description


def test_details_of_allocated_objects_leave_no_gap(deployment):
    record = ObjectWriter().serialize(PersistentMapping())
    with open_database(deployment) as database:
        for _ in range(3):
            oid, commit = database.storage.new_oid(), TransactionMetaData(description="create")
            database.storage.tpc_begin(commit)
            database.storage.store(oid, z64, record, "", commit)
            database.storage.tpc_vote(commit)
            database.storage.tpc_finish(commit)
        assert u64(database.storage.new_oid()) < 2**20


@expected_failure(bug=1382, message="ConflictError")
def test_chosen_oid_may_be_that_of_earlier_details(deployment):
    with open_database(deployment) as database:
        with database.transaction("edit") as connection:
            connection.root()["title"] = "first"
        with closing(PinnedSnapshot(Endpoint(deployment.socket_path, 60))) as snapshot:
            references = snapshot.pool.call(methodcaller("load_references", z64, snapshot.token))
        create_with_chosen_oid(database.storage, u64(references[-1]))
