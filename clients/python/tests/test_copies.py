"""Moves a site with ``copyTransactionsFrom``, as zodbconvert does."""

import shutil
import subprocess
import sys
import time
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest
import ZODB
from expected_failures import expected_failure
from helpers import open_connection, open_database
from persistent.mapping import PersistentMapping
from persistent.wref import WeakRef
from test_blobs import CONTENT, read_blob, write_blob
from ZODB import BaseStorage
from ZODB.blob import Blob, copyTransactionsFromTo
from ZODB.Connection import TransactionMetaData
from ZODB.FileStorage import FileStorage
from ZODB.POSException import POSKeyError, StorageError, StorageTransactionError, UndoError
from ZODB.serialize import ObjectWriter
from ZODB.tests.hexstorage import HexStorage
from ZODB.utils import load_current, p64, u64, z64

from tidemark_zodb import TidemarkStorage, restoring
from tidemark_zodb.agent import AgentConnection
from tidemark_zodb.revisions import RevisionReader
from tidemark_zodb.scans import PinnedSnapshot
from tidemark_zodb.transfer import export_file_storage, import_file_storage


def copy_incrementally(source, destination):
    with closing(destination.iterator()) as transactions:
        has_data = next(transactions, None) is not None
    start = p64(u64(destination.lastTransaction()) + 1) if has_data else None
    destination.copyTransactionsFrom(
        SimpleNamespace(iterator=lambda: source.iterator(start), loadBlob=source.loadBlob)
    )


def add_page(database, name):
    with database.transaction(f"add {name}") as connection:
        connection.root()[name] = PersistentMapping(file=Blob(name.encode() + CONTENT))


def list_pages(database):
    with database.transaction() as connection:
        return {
            name: (page._p_oid, page._p_mtime, read_blob(page["file"]))
            for name, page in connection.root().items()
        }


@pytest.fixture
def source(tmp_path):
    with closing(ZODB.DB(str(tmp_path / "Data.fs"), blob_dir=str(tmp_path / "blobs"))) as database:
        add_page(database, "home")
        yield database


@pytest.mark.parametrize("imports_first", [False, True])
def test_site_moves_over_and_back(deployment, source, tmp_path, imports_first):
    storage = TidemarkStorage(deployment.socket_path)
    if imports_first:
        import_file_storage(source.storage.getName(), storage, bytes, str(tmp_path / "blobs"))
    else:
        storage.copyTransactionsFrom(source.storage)
    for name in "news", "sport":
        assert storage.lastTransaction() == source.lastTransaction()
        add_page(source, name)
        deployment.restart_agent()
        copy_incrementally(source.storage, storage)
    with open_database(deployment) as database:
        assert list_pages(database) == list_pages(source)
        assert database.undoLog(0, 1)[0]["description"] == "add sport"
        with closing(database.open(at=source.history(z64, 2)[1]["tid"])) as past:
            assert sorted(past.root()) == ["home", "news"]
        add_page(database, "weather")
        with database.transaction() as connection:
            write_blob(connection.root()["home"]["file"], b"changed")
        with pytest.raises(StorageTransactionError, match="commits of its own"):
            storage.tpc_begin(TransactionMetaData(), p64(u64(storage.lastTransaction()) + 1))
        with pytest.raises(StorageTransactionError, match="commits of its own"):
            copy_incrementally(source.storage, storage)
        copy_incrementally(storage, source.storage)
        source.close()
        with closing(ZODB.DB(str(tmp_path / "Data.fs"), blob_dir=str(tmp_path / "blobs"))) as copy:
            assert list_pages(copy) == list_pages(database)
    deployment.run("verify", "--servers", deployment.servers)


def test_first_transaction_is_yielded_without_a_scan(deployment, source, tmp_path):
    storage = TidemarkStorage(deployment.socket_path)
    assert list(storage.iterator()) == []
    import_file_storage(source.storage.getName(), storage, bytes, str(tmp_path / "blobs"))
    with mock.patch.object(PinnedSnapshot, "scan_oids", side_effect=AssertionError):
        transaction = next(storage.iterator())
    assert (transaction.tid, len(list(transaction))) == (source.lastTransaction(), 3)


@pytest.mark.parametrize("imports_first", [False, True])
def test_source_whose_clock_is_ahead(deployment, source, tmp_path, imports_first):
    with mock.patch("time.time", return_value=time.time() + 3600):
        add_page(source, "news")
    storage = TidemarkStorage(deployment.socket_path)
    if imports_first:
        import_file_storage(source.storage.getName(), storage, bytes, str(tmp_path / "blobs"))
    else:
        storage.copyTransactionsFrom(source.storage)
    with (
        open_database(deployment) as database,
        closing(FileStorage(str(tmp_path / "Copy.fs"), blob_dir=str(tmp_path / "copy"))) as copy,
    ):
        add_page(database, "sport")
        assert database.undoLog(0, 1)[0]["description"] == "add sport"
        copy_incrementally(storage, copy)
        assert list_pages(ZODB.DB(copy)) == list_pages(database)
        with pytest.raises(StorageError, match="ahead of the servers' clock"):
            copy_incrementally(storage, source.storage)


def test_undo_command_after_a_move(deployment, source, tmp_path):
    """It undoes the commit that ends the copy, and restores a record with a copied serial."""
    storage = TidemarkStorage(deployment.socket_path, server_sync=True)
    storage.copyTransactionsFrom(source.storage)
    expected_content = list_pages(source)["home"][2]
    with closing(ZODB.DB(storage)) as database:
        with database.transaction("mistake") as connection:
            write_blob(connection.root()["home"]["file"], b"changed")
        deployment.run("undo", "--servers", deployment.servers, "--label", "mistake")
        assert list_pages(database)["home"][2] == expected_content
        copy_incrementally(storage, source.storage)
    source.close()
    with closing(ZODB.DB(str(tmp_path / "Data.fs"), blob_dir=str(tmp_path / "blobs"))) as copy:
        assert list_pages(copy)["home"][2] == expected_content


def test_undo_command_keeps_the_state_of_the_storage(deployment):
    with open_database(deployment):
        deployment.run(
            "undo", "--servers", deployment.servers, "--label", "initial database creation"
        )
    with closing(TidemarkStorage(deployment.socket_path, server_sync=True)) as storage:
        storage.sync()
        transaction = TransactionMetaData()
        storage.tpc_begin(transaction)
        storage.store(oid := storage.new_oid(), z64, b"record", "", transaction)
        storage.tpc_vote(transaction)
        serial = storage.tpc_finish(transaction)
        assert load_current(storage, oid) == (b"record", serial)


def test_repeated_copy_is_refused(deployment, source):
    storage = TidemarkStorage(deployment.socket_path)
    storage.copyTransactionsFrom(source.storage)
    with pytest.raises(StorageTransactionError, match="does not follow the last copied one"):
        storage.copyTransactionsFrom(source.storage)


def describe_history(storage):
    transactions = [
        (each.tid, each.description, {(record.oid, record.data) for record in each})
        for each in storage.iterator()
    ]
    oids = sorted({oid for _, _, records in transactions for oid, _ in records})[:10]
    return (
        transactions,
        [entry["description"] for entry in storage.undoLog()],
        [[entry["tid"] for entry in storage.history(oid, 10)] for oid in oids],
    )


def test_split_transactions_keep_the_history(deployment, source, monkeypatch):
    storage = TidemarkStorage(deployment.socket_path)
    storage.copyTransactionsFrom(source.storage)
    for index, max_unsplit_objects in enumerate([0, 100, 0, 0, 100]):
        monkeypatch.setattr(restoring, "_MAX_UNSPLIT_OBJECTS", max_unsplit_objects)
        add_page(source, f"page {index}")
        copy_incrementally(source.storage, storage)
    assert describe_history(storage) == describe_history(source.storage)
    with open_database(deployment) as database:
        with pytest.raises(UndoError), database.transaction() as connection:
            database.undo(database.undoLog()[1]["id"], connection.transaction_manager.get())
        assert list_pages(database) == list_pages(source)


def test_split_transaction_is_atomic_and_resumes(deployment, source, monkeypatch):
    storage = TidemarkStorage(deployment.socket_path, timeout=1)
    storage.copyTransactionsFrom(source.storage)
    previous_serial = source.lastTransaction()
    with source.transaction() as connection:
        connection.root()["home"]["tags"] = [PersistentMapping(key=key) for key in range(9000)]
        write_blob(connection.root()["home"]["file"], b"changed")
        blob_oid = connection.root()["home"]["file"]._p_oid
    monkeypatch.setattr(restoring, "_MAX_UNSPLIT_OBJECTS", 100)
    commit_stores, part_tids = restoring.commit_stores, []

    def fail_at_third_part(commit, *arguments):
        if len(part_tids) == 2:
            raise OSError("The disk failed")
        part_tids.append(commit_stores(commit, *arguments))

    with monkeypatch.context() as patch, pytest.raises(OSError):
        patch.setattr(restoring, "commit_stores", fail_at_third_part)
        copy_incrementally(source.storage, storage)
    assert storage.lastTransaction() == previous_serial
    with pytest.raises(StorageError, match="import"):
        load_current(storage, blob_oid)
    copy_incrementally(source.storage, storage)
    assert storage.lastTransaction() == source.lastTransaction()
    with open_database(deployment) as database:
        assert list_pages(database) == list_pages(source)
        tags = open_connection(database)[1]["home"]["tags"]
        assert [tag["key"] for tag in tags] == list(range(9000))
        assert describe_history(storage) == describe_history(source.storage)


def test_deletion_of_a_deleted_object_is_copied(deployment, source, monkeypatch):
    """A source may repeat a deletion, and so does the copy of a split transaction that resumes."""
    storage = TidemarkStorage(deployment.socket_path)
    add_page(source, "news")
    page_oid = list_pages(source)["news"][0]
    with source.transaction() as connection:
        source.undo(source.undoLog(0, 1)[0]["id"], connection.transaction_manager.get())
    storage.copyTransactionsFrom(source.storage)
    for max_unsplit_objects in 100, 0:
        monkeypatch.setattr(restoring, "_MAX_UNSPLIT_OBJECTS", max_unsplit_objects)
        transaction, serial = TransactionMetaData(), p64(u64(source.lastTransaction()) + 1)
        source.storage.tpc_begin(transaction, serial)
        source.storage.restore(page_oid, serial, None, "", None, transaction)
        source.storage.tpc_vote(transaction)
        source.storage.tpc_finish(transaction)
        copy_incrementally(source.storage, storage)
        assert storage.lastTransaction() == source.lastTransaction()
        assert load_current(storage, z64) == load_current(source.storage, z64)
        with pytest.raises(POSKeyError):
            load_current(storage, page_oid)


def test_pack_between_copies_keeps_what_the_source_links_again(deployment, source):
    storage = TidemarkStorage(deployment.socket_path)
    with source.transaction() as connection:
        del connection.root()["home"]
    storage.copyTransactionsFrom(source.storage)
    with open_database(deployment) as database:
        database.pack(time.time())
    with source.transaction() as connection:
        source.undo(source.undoLog(0, 1)[0]["id"], connection.transaction_manager.get())
    copy_incrementally(source.storage, storage)
    with open_database(deployment) as database:
        assert list_pages(database) == list_pages(source)


def test_start_inside_packed_history_skips_no_change(deployment, tmp_path):
    with (
        open_database(deployment) as database,
        closing(FileStorage(str(tmp_path / "Copy.fs"))) as copy,
    ):
        manager, root = open_connection(database)
        with manager:
            root.update({name: PersistentMapping() for name in ("kept", "changed", "deleted")})
        deleted_oid = root["deleted"]._p_oid
        copy.copyTransactionsFrom(database.storage)
        for value in range(3):
            with manager:
                root["changed"]["value"] = value
                root.pop("deleted", None)
        deletion = TransactionMetaData()
        database.storage.tpc_begin(deletion)
        database.storage.deleteObject(deleted_oid, database.storage.getTid(deleted_oid), deletion)
        database.storage.tpc_vote(deletion)
        database.storage.tpc_finish(deletion)
        database.pack(time.time())
        with manager:
            root["new"] = PersistentMapping()
        copy_incrementally(database.storage, copy)
        for page in root, *root.values():
            assert load_current(copy, page._p_oid) == load_current(database.storage, page._p_oid)
        with pytest.raises(POSKeyError):
            load_current(copy, deleted_oid)


def test_import_and_export_keep_blobs(deployment, source, tmp_path):
    def transfer(*arguments):
        command = [Path(sys.executable).with_name("tidemark-zodb"), *arguments]
        command += ["--socket", deployment.socket_path]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)

    assert "is missing" in transfer("import", "Data.fs", "--blob-directory", "other").stderr
    assert transfer("import", "Data.fs", "--blob-directory", "blobs").stdout == "Copied 3 objects\n"
    assert "pass --blob-directory" in transfer("export", "Copy.fs").stderr
    assert transfer("export", "Copy.fs", "--blob-directory", "copy").stdout == "Copied 3 objects\n"
    with closing(ZODB.DB(str(tmp_path / "Copy.fs"), blob_dir=str(tmp_path / "copy"))) as copy:
        assert list_pages(copy) == list_pages(source)


def test_copy_does_not_continue_after_a_restore(deployment, source, monkeypatch):
    """The restore precedes a transaction of two storages, and a part of a split one of a third."""
    copying, restoring_records, splitting = (
        TidemarkStorage(deployment.socket_path, timeout=60) for _ in range(3)
    )
    copying.copyTransactionsFrom(source.storage)
    deployment.create_backup()
    for name in "news", "sport", "weather":
        add_page(source, name)
    _, _, news, sport, weather = (each.tid for each in source.storage.iterator())

    def select_transactions(start, stop):
        transactions = source.storage.iterator(start, stop)
        return SimpleNamespace(iterator=lambda: transactions, loadBlob=source.storage.loadBlob)

    copyTransactionsFromTo(select_transactions(news, news), restoring_records)
    commit_stores = restoring.commit_stores

    def restore_after_first_part(*arguments):
        commit_stores(*arguments)
        monkeypatch.undo()
        deployment.restore_backup()
        deployment.restart_agent()

    def iterate_across_restore():
        yield from source.storage.iterator(sport, sport)
        monkeypatch.setattr(restoring, "_MAX_UNSPLIT_OBJECTS", 0)
        monkeypatch.setattr(restoring, "commit_stores", restore_after_first_part)
        with pytest.raises(StorageError, match="restored or rolled back"):
            splitting.copyTransactionsFrom(select_transactions(weather, weather))
        yield from source.storage.iterator(weather, weather)

    with pytest.raises(StorageError, match="restored or rolled back"):
        copying.copyTransactionsFrom(
            SimpleNamespace(iterator=iterate_across_restore, loadBlob=source.storage.loadBlob)
        )
    with pytest.raises(StorageError, match="restored or rolled back"):
        copyTransactionsFromTo(select_transactions(sport, sport), restoring_records)
    copy_incrementally(source.storage, copying)
    with open_database(deployment) as database:
        assert list_pages(database) == list_pages(source)


def test_copy_keeps_unused_oids_and_reports_missing_blob_files(deployment, source, tmp_path):
    def collect_weak_target(database):
        manager, root = open_connection(database)
        with manager:
            root["target"] = target = PersistentMapping()
        with manager:
            root["weak"] = WeakRef(root.pop("target"))
        database.pack(time.time() + 1)
        return target._p_oid

    collected_oid = collect_weak_target(source)
    Path(open_connection(source)[1]["home"]["file"].committed()).unlink()
    storage = TidemarkStorage(deployment.socket_path)
    with pytest.raises(StorageError, match="no file for 1 current blobs"):
        storage.copyTransactionsFrom(source.storage)
    assert storage.lastTransaction() == source.lastTransaction()
    assert storage.new_oid() > collected_oid
    with (
        open_database(deployment) as database,
        closing(FileStorage(str(tmp_path / "Copy.fs"), blob_dir=str(tmp_path / "copy"))) as copy,
    ):
        collected_oid = collect_weak_target(database)
        copy.copyTransactionsFrom(storage)
        assert copy.new_oid() > collected_oid
        add_page(database, "news")
        path = str(tmp_path / "Export.fs")
        export_file_storage(storage, path, str(tmp_path / "export"))
    with closing(FileStorage(path)) as export:
        assert all(record.data for each in export.iterator() for record in each)


@pytest.mark.parametrize("has_weak_reference", [False, True])
def test_record_iternext_visits_a_copy_after_a_pack(deployment, tmp_path, has_weak_reference):
    def list_oids(storage):
        oids, next_oid = [], z64
        while next_oid is not None:
            oid, _, _, next_oid = storage.record_iternext(next_oid)
            oids.append(oid)
        return oids

    with (
        open_database(deployment) as database,
        closing(FileStorage(str(tmp_path / "Copy.fs"))) as copy,
    ):
        storage = database.storage
        manager, root = open_connection(database)
        with manager:
            root["newest"] = newest = PersistentMapping()
        with manager:
            root["newest"] = WeakRef(newest) if has_weak_reference else None
        database.pack()
        copy.copyTransactionsFrom(storage)
        export_file_storage(storage, str(tmp_path / "Export.fs"))
        unused_oid = p64(u64(newest._p_oid) + 1)
        assert list_oids(copy) == ([z64, unused_oid] if has_weak_reference else [z64])

        # zc.zodbdgc takes the record that reserves the OID for garbage.
        deletion = TransactionMetaData()
        storage.tpc_begin(deletion)
        with pytest.raises(POSKeyError):
            storage.deleteObject(unused_oid, root._p_serial, deletion)
        storage.tpc_abort(deletion)
    with closing(FileStorage(str(tmp_path / "Export.fs"))) as export:
        assert list_oids(export) == [z64, unused_oid]


def test_copy_claims_all_reserved_oids_at_once(deployment, source, monkeypatch):
    """A new primary delays each claim of a higher reserved OID by 3.3 s."""
    storage = TidemarkStorage(deployment.socket_path)
    storage.copyTransactionsFrom(source.storage)
    add_page(source, "news")
    claimed_oids, claim_oids = [], AgentConnection.claim_oids

    def record_claim(connection, oid):
        claimed_oids.append(oid)
        claim_oids(connection, oid)

    monkeypatch.setattr(AgentConnection, "claim_oids", record_claim)
    copy_incrementally(source.storage, storage)
    assert max(claimed_oids, default=0) >= 2**28


@pytest.mark.parametrize(
    "copy_function", [copyTransactionsFromTo, BaseStorage.copy, copy_incrementally]
)
def test_copy_of_an_imported_database(create_deployment, tmp_path, copy_function):
    """The source's OIDs after its import lie 2^28 above those of its first transaction."""
    file_path = str(tmp_path / "Data.fs")
    with closing(ZODB.DB(file_path)) as database, database.transaction("add pages") as connection:
        connection.root()["pages"] = PersistentMapping()
    source_storage = TidemarkStorage(create_deployment().socket_path)
    import_file_storage(file_path, source_storage)
    destination = TidemarkStorage(create_deployment().socket_path)
    with closing(ZODB.DB(source_storage)) as database:
        with database.transaction("add home") as connection:
            connection.root()["pages"]["home"] = PersistentMapping(title="Home")
        copy_function(source_storage, destination)
    with closing(ZODB.DB(destination)) as database:
        with database.transaction("add news") as connection:
            connection.root()["pages"]["news"] = PersistentMapping()
        with database.transaction() as connection:
            assert connection.root()["pages"]["home"]["title"] == "Home"


@pytest.mark.parametrize("uses_zodb_loop", [False, True])
def test_source_that_can_be_iterated_only_once(deployment, tmp_path, uses_zodb_loop):
    with closing(ZODB.DB(str(tmp_path / "Data.fs"))) as database:
        with database.transaction("add home") as connection:
            connection.root()["home"] = PersistentMapping(title="Home")
        destination = TidemarkStorage(deployment.socket_path)
        with closing(database.storage.iterator()) as transactions:
            if uses_zodb_loop:
                copyTransactionsFromTo(transactions, destination)
            else:
                destination.copyTransactionsFrom(transactions)
        assert destination.lastTransaction() == database.lastTransaction()
    with closing(ZODB.DB(destination)) as database, database.transaction() as connection:
        assert connection.root()["home"]["title"] == "Home"


def copy_with_own_loop(source, destination):
    """The destination cannot find the source of this loop, and so cannot scan it."""
    start = p64(u64(destination.lastTransaction()) + 1)
    for transaction in source.iterator(start):
        destination.tpc_begin(transaction, transaction.tid, transaction.status)
        for record in transaction:
            arguments = record.oid, record.tid, record.data
            if destination.is_blob_record(record.data):
                path = Path(destination.temporaryDirectory(), f"copy-{time.monotonic_ns()}")
                shutil.copyfile(source.loadBlob(record.oid, record.tid), path)
                destination.restoreBlob(*arguments, str(path), None, transaction)
            else:
                destination.restore(*arguments, "", None, transaction)
        destination.tpc_vote(transaction)
        destination.tpc_finish(transaction)


@pytest.mark.parametrize("copy_function", [copy_incrementally, copy_with_own_loop])
def test_copy_follows_a_source_past_its_skipped_oids(
    create_deployment, source, tmp_path, copy_function
):
    """The site moves twice, and each new database follows its predecessor first."""
    storage = TidemarkStorage(create_deployment().socket_path)
    import_file_storage(source.storage.getName(), storage, bytes, str(tmp_path / "blobs"))
    for move_index in range(2 if copy_function is copy_incrementally else 1):
        successor = TidemarkStorage(create_deployment().socket_path)
        copy_function(storage, successor)
        with closing(ZODB.DB(storage)) as database:
            for page_index in range(3):
                add_page(database, f"page {move_index}.{page_index}")
                copy_function(storage, successor)
            expected_pages = list_pages(database)
        storage = successor
    with closing(ZODB.DB(storage)) as database:
        assert list_pages(database) == expected_pages
        add_page(database, "own")
        assert list_pages(database)["own"][0] > max(page[0] for page in expected_pages.values())


def test_copy_keeps_its_blobs_where_the_source_has_other_objects(deployment, source):
    def copy_record(oid, record):
        serial, transaction = p64(u64(storage.lastTransaction()) + 1), TransactionMetaData()
        storage.tpc_begin(transaction, serial)
        try:
            storage.restore(oid, serial, record, "", None, transaction)
            storage.tpc_vote(transaction)
            storage.tpc_finish(transaction)
        finally:
            storage.tpc_abort(transaction)

    storage = TidemarkStorage(deployment.socket_path)
    storage.copyTransactionsFrom(source.storage)
    record = ObjectWriter().serialize(PersistentMapping())
    file_oid = open_connection(source)[1]["home"]["file"]._p_oid
    blob_oid = RevisionReader(storage._pool).load_current(file_oid).blob_oid
    with pytest.raises(StorageError, match="The source has reached OID"):
        copy_record(blob_oid, record)
    copy_record(blob_oid, None)
    copy_record(p64(u64(blob_oid) + 2**24), record)  # It moves the OIDs of further blobs.
    copy_record(blob_oid, None)
    with pytest.raises(StorageError, match="cannot change"):
        copy_record(blob_oid, record)
    with open_database(deployment) as database:
        assert list_pages(database) == list_pages(source)


def test_cut_back_keeps_an_object_that_was_restored_after_the_imported_file(
    deployment, source, tmp_path
):
    def undo_last_transaction():
        with source.transaction() as connection:
            source.undo(source.undoLog(0, 1)[0]["id"], connection.transaction_manager.get())

    with source.transaction() as connection:
        connection.root()["home"]["draft"] = draft = PersistentMapping()
    undo_last_transaction()
    shutil.copyfile(source.storage.getName(), tmp_path / "Copy.fs")
    undo_last_transaction()
    storage = TidemarkStorage(deployment.socket_path)
    import_file_storage(str(tmp_path / "Copy.fs"), storage, bytes, str(tmp_path / "blobs"))
    copy_incrementally(source.storage, storage)
    with closing(ZODB.DB(storage)) as database:
        add_page(database, "own")
        copy_incrementally(storage, source.storage)
    assert load_current(source.storage, draft._p_oid)
    assert [entry["description"] for entry in source.undoLog(0, 2)] == ["add own", ""]


@expected_failure(bug=1383, message="Cannot claim OID")
def test_copy_follows_the_jump_of_a_restored_source(deployment, source):
    with closing(TidemarkStorage(deployment.socket_path)) as storage:
        copy_incrementally(source.storage, storage)
        source.storage.set_max_oid(p64(2**30 + 2**28))  # A restore skips at least 2^30 OIDs.
        add_page(source, "restored")
        copy_incrementally(source.storage, storage)
    with open_database(deployment) as database:
        assert list_pages(database) == list_pages(source)


@pytest.mark.parametrize("source_kind", ["file", "tidemark"])
def test_copy_without_the_wrapper_includes_blobs(create_deployment, tmp_path, source_kind):
    raw_source = (
        FileStorage(str(tmp_path / "Data.fs"), blob_dir=str(tmp_path / "blobs"))
        if source_kind == "file"
        else TidemarkStorage(create_deployment().socket_path, timeout=120)
    )
    socket_path = create_deployment().socket_path
    with closing(ZODB.DB(HexStorage(raw_source))) as source:
        add_page(source, "first")
        add_page(source, "second")
        with closing(TidemarkStorage(socket_path, timeout=120)) as storage:
            storage.copyTransactionsFrom(raw_source)
    with closing(ZODB.DB(HexStorage(TidemarkStorage(socket_path, timeout=120)))) as database:
        database.pack()
        _, root = open_connection(database)
        for name in "first", "second":
            assert read_blob(root[name]["file"]) == name.encode() + CONTENT


@pytest.mark.parametrize("has_load_blob", [False, True])
def test_copy_without_the_wrapper_accepts_a_source_without_blobs(
    deployment, tmp_path, has_load_blob
):
    raw_source = FileStorage(str(tmp_path / "Data.fs"))
    with (
        closing(ZODB.DB(HexStorage(raw_source))),
        closing(TidemarkStorage(deployment.socket_path, timeout=120)) as storage,
    ):
        storage.copyTransactionsFrom(
            raw_source if has_load_blob else SimpleNamespace(iterator=raw_source.iterator)
        )
        assert load_current(storage, z64) == load_current(raw_source, z64)
