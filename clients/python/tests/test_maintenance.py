"""Undo, pack, iteration over records and the URI, beyond ZODB's own tests."""

import importlib.metadata
import io
import pickle
import struct
import time
from contextlib import closing

import pytest
import ZODB
from BTrees.OOBTree import OOBTree
from helpers import Resource, open_connection, open_database
from persistent.mapping import PersistentMapping
from ZODB.Connection import TransactionMetaData
from ZODB.POSException import (
    ConflictError,
    DanglingReferenceError,
    POSKeyError,
    StorageError,
    UndoError,
)
from ZODB.serialize import ObjectWriter, referencesf
from ZODB.utils import load_current, p64, u64, z64

from tidemark_zodb import AgentError, FinishFailedError, TidemarkStorage, agent
from tidemark_zodb.conflicts import WriteBuilder
from tidemark_zodb.scans import PinnedSnapshot
from tidemark_zodb.transfer import export_file_storage, import_file_storage


def undo_commit(database, index):
    with database.transaction() as connection:
        entry = database.undoLog(index, index + 1)[0]
        database.undo(entry["id"], connection.transaction_manager.get())


class TestSharedDatabase:
    @pytest.fixture
    def database(self, shared_deployment):
        with open_database(shared_deployment) as database:
            with database.transaction() as connection:
                connection.root().clear()
                connection.root().update(news=PersistentMapping(), home=PersistentMapping())
            yield database

    def test_undo_keeps_an_object_that_was_linked_later(self, database):
        manager, root = open_connection(database)
        with manager:
            root["news"]["article"] = article = PersistentMapping()
        with manager:
            root["home"]["featured"] = article
        with pytest.raises(UndoError, match="has linked the object"):
            undo_commit(database, 1)
        with manager:
            del root["home"]["featured"]
        undo_commit(database, 2)
        with pytest.raises(POSKeyError):
            load_current(database.storage, article._p_oid)
        assert [entry["size"] > 0 for entry in database.history(article._p_oid, 9)] == [False, True]

    def test_undo_reads_the_objects_of_a_commit_without_recorded_links(self, database, monkeypatch):
        """A commit of release 0.1 has no reference lists, and the agent lists -1 as its links."""

        def list_without_links(connection, request, *arguments):
            reply = send_request(connection, request, *arguments)
            if not request.startswith(agent._LIST_COMMITS):
                return reply
            body, entries = io.BytesIO(reply), []
            while packed_tid := body.read(8):
                _, _, oids, _ = (agent._read_counted(body, size) for size in (1, 1, 8, 8))
                counts = struct.pack(">III", 0, 0, len(oids) // 8)
                entries.append(packed_tid + counts + oids + struct.pack(">Iq", 1, -1))
            return b"".join(entries)

        manager, root = open_connection(database)
        with manager:
            root["news"]["article"] = PersistentMapping()
        with monkeypatch.context() as patches, manager:
            patches.setattr(WriteBuilder, "find_references", lambda *_: None)
            root["home"]["featured"] = root["news"]["article"]
        send_request = agent.AgentConnection._call
        monkeypatch.setattr(agent.AgentConnection, "_call", list_without_links)
        with pytest.raises(UndoError, match="has linked the object"):
            undo_commit(database, 1)

    def test_undo_keeps_an_object_with_a_second_key_in_its_tree(self, database):
        manager, root = open_connection(database)
        with manager:
            root["tree"] = tree = OOBTree({"about": None})
        with manager:
            tree["article"] = PersistentMapping()
        with manager:
            tree["featured"] = tree["article"]
        with pytest.raises(UndoError, match="has linked the object"):
            undo_commit(database, 1)

    def test_creation_is_undone_together_with_its_undo(self, database):
        with database.transaction() as connection:
            connection.root()["news"]["article"] = PersistentMapping()
        undo_commit(database, 0)
        with database.transaction() as connection:
            ids = [entry["id"] for entry in database.undoLog(0, 2)]
            database.undoMultiple(ids, connection.transaction_manager.get())
        assert dict(open_connection(database)[1]["news"]) == {}

    def test_undos_in_one_commit_share_a_snapshot(self, database, monkeypatch):
        for revision in range(5):
            with database.transaction() as connection:
                connection.root()["news"]["revision"] = revision
        ids = [entry["id"] for entry in database.undoLog(0, 4)]
        snapshots = []

        def create_snapshot(endpoint):
            snapshots.append(PinnedSnapshot(endpoint))
            return snapshots[-1]

        monkeypatch.setattr("tidemark_zodb.undo.PinnedSnapshot", create_snapshot)
        with database.transaction() as connection:
            database.undoMultiple(ids, connection.transaction_manager.get())
        assert len(snapshots) == 1
        assert open_connection(database)[1]["news"]["revision"] == 0

    def test_undo_accepts_a_transaction_that_follows_the_first_undo(self, database):
        storage, transaction = database.storage, TransactionMetaData()
        storage.tpc_begin(transaction)
        for key in "news", "home":
            with database.transaction() as connection:
                connection.root()[key]["title"] = "Draft"
            storage.undo(database.undoLog(0, 1)[0]["id"], transaction)
        storage.tpc_vote(transaction)
        storage.tpc_finish(transaction)
        root = open_connection(database)[1]
        assert dict(root["news"]) == dict(root["home"]) == {}

    @pytest.mark.usefixtures("unlogged_votes")
    def test_undo_that_votes_again_sees_a_link(self, database, shared_deployment):
        manager, root = open_connection(database)
        with manager:
            root["news"]["article"] = article = PersistentMapping(title="Kept")

        def link_without_the_vote():
            shared_deployment.restart_agent()
            with manager:
                root["home"]["featured"] = article

        with (
            pytest.raises(FinishFailedError, match="has linked the object"),
            database.transaction() as connection,
        ):
            transaction = connection.transaction_manager.get()
            database.undo(database.undoLog(0, 1)[0]["id"], transaction)
            transaction.join(Resource("zzz", on_vote=link_without_the_vote))
        assert open_connection(database)[1]["home"]["featured"]["title"] == "Kept"

    def test_vote_that_allows_dangling_references_sees_a_pack(self, database, monkeypatch):
        storage, garbage = database.storage, PersistentMapping()
        with database.transaction() as connection:
            connection.add(garbage)
        # The unused OID makes the storage check the references itself, and vote again.
        unused = PersistentMapping()
        unused._p_oid, unused._p_jar = storage.new_oid(), connection
        parent = PersistentMapping(garbage=garbage, unused=unused)
        parent._p_jar = connection
        record = ObjectWriter(parent).serialize(parent)
        check_new_references = WriteBuilder.check_new_references

        def check_and_pack(builder, writes):
            monkeypatch.undo()
            check_new_references(builder, writes)
            storage.pack(None, referencesf)

        monkeypatch.setattr(WriteBuilder, "check_new_references", check_and_pack)
        transaction = TransactionMetaData()
        storage.tpc_begin(transaction)
        storage.store(storage.new_oid(), z64, record, "", transaction)
        with pytest.raises(DanglingReferenceError):
            storage.tpc_vote(transaction)
        storage.tpc_abort(transaction)

    def test_export_keeps_what_a_concurrent_pack_collects(self, database, monkeypatch, tmp_path):
        scan_oids = PinnedSnapshot.scan_oids

        def pack_and_scan(snapshot):
            monkeypatch.undo()
            with database.transaction() as connection:
                del connection.root()["news"]
            database.pack(time.time())
            return scan_oids(snapshot)

        monkeypatch.setattr(PinnedSnapshot, "scan_oids", pack_and_scan)
        export_file_storage(database.storage, str(tmp_path / "Copy.fs"))
        with closing(ZODB.DB(str(tmp_path / "Copy.fs"))) as copy:
            assert dict(open_connection(copy)[1]["news"]) == {}

    def test_description_cannot_hide_a_transaction(self, database):
        for description in "tidemark gc", "tidemark blob chunks", "tidemark references":
            with database.transaction(description) as connection:
                connection.root()["home"]["note"] = description
            assert database.undoLog(0, 1)[0]["description"] == description

    def test_link_to_a_collected_object_fails(self, database):
        manager, root = open_connection(database)
        news = root["news"]
        with database.transaction() as connection:
            del connection.root()["news"]
        database.storage.pack(None, referencesf)  # As zodbpack does for a negative --days.
        root["home"]["archive"] = news
        with pytest.raises((ConflictError, DanglingReferenceError)):
            manager.commit()
        manager.abort()

    def test_records_are_listed_from_any_oid(self, database):
        with database.transaction() as connection:
            connection.root()["pages"] = [PersistentMapping(key=key) for key in range(5000)]
        database.pack(time.time())
        oids, cursor = [], None
        while cursor or not oids:
            oid, serial, record, cursor = database.storage.record_iternext(cursor)
            assert (record, serial) == load_current(database.storage, oid)
            oids.append(oid)
        assert oids == sorted(set(oids)) and len(oids) == len(database.storage) == 5003
        assert database.storage.record_iternext(p64(u64(oids[99]) + 1))[0] == oids[100]
        with pytest.raises(ValueError, match="No object"):
            database.storage.record_iternext(p64(u64(oids[-1]) + 1))

    def test_store_raises_at_the_limit_of_a_commit(self, database):
        storage, transaction, record = database.storage, TransactionMetaData(), bytes(60 << 20)
        storage.tpc_begin(transaction)
        for _ in range(4):
            storage.store(storage.new_oid(), z64, record, "", transaction)
        with pytest.raises(AgentError, match="bytes in a commit"):
            storage.store(storage.new_oid(), z64, record, "", transaction)
        storage.tpc_abort(transaction)

    def test_uri_opens_the_storage(self, database, shared_deployment):
        (resolver,) = importlib.metadata.entry_points(group="zodburi.resolvers", name="tidemark")
        uri = f"tidemark://{shared_deployment.socket_path}"
        create_storage, options = resolver.load()(f"{uri}?read_only=Yes&connection_pool_size=3")
        with closing(create_storage()) as storage:
            assert storage.isReadOnly() and storage.load(z64) == database.storage.load(z64)
        assert options == {"connection_pool_size": "3"}
        with pytest.raises(ValueError, match="parameter timeout"):
            resolver.load()(f"{uri}?timeout=soon")


def test_database_that_was_opened_beside_another_needs_pack_gc(deployment):
    with open_database(deployment) as database:
        manager, root = open_connection(database)
        with manager:
            target = PersistentMapping()
            root._p_jar.add(target)
    databases = {}
    with (
        closing(ZODB.DB(TidemarkStorage(deployment.socket_path), databases=databases)) as database,
        closing(ZODB.DB(None, databases=databases, database_name="other")) as other,
        other.transaction() as connection,
    ):
        connection.root()["target"] = connection.get_connection("unnamed")[target._p_oid]
    for pack_gc, object_count in (None, 2), (False, 2), (True, 1):
        with open_database(deployment, pack_gc=pack_gc) as database:
            database.pack(time.time())
            assert database.objectCount() == object_count


def test_first_pack_corrects_reference_lists(deployment, tmp_path):
    """A wrapper's records may be pickles without references. Their lists claim to be complete."""

    def unwrap(record):
        return pickle.loads(record)

    with closing(ZODB.DB(None)) as source:
        with source.transaction() as connection:
            connection.root()["page"] = PersistentMapping()
            connection.add(PersistentMapping())
        records = {oid: load_current(source.storage, oid)[0] for oid in map(p64, range(3))}
        page_oid = open_connection(source)[1]["page"]._p_oid
    with closing(ZODB.FileStorage.FileStorage(str(tmp_path / "Data.fs"))) as file:
        transaction = TransactionMetaData()
        file.tpc_begin(transaction)
        for oid, record in records.items():
            file.store(oid, z64, pickle.dumps(record, 3) + pickle.dumps(None, 3), "", transaction)
        file.tpc_vote(transaction)
        serial = file.tpc_finish(transaction)
    with closing(TidemarkStorage(deployment.socket_path, pack_gc=True)) as storage:
        import_file_storage(str(tmp_path / "Data.fs"), storage)
        with pytest.raises(StorageError, match="references of object 0x00 are unknown"):
            storage.pack(time.time(), lambda record: referencesf(record[::-1]))
        assert len(storage) == 3
        storage.pack(time.time(), lambda record: referencesf(unwrap(record)))
        assert len(storage) == 2
        assert [storage.getTid(oid) for oid in (z64, page_oid)] == [serial, serial]
        assert len(storage.history(z64, 9)) == 1
        assert [len(list(transaction)) for transaction in storage.iterator()] == [2]
