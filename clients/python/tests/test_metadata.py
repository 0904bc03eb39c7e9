"""A transaction's user, description and extension."""

import os
from contextlib import closing

import pytest
import ZODB
from BTrees.Length import Length
from expected_failures import expected_failure
from helpers import open_connection, open_database
from persistent.mapping import PersistentMapping
from test_blobs import write_blob
from ZODB.blob import Blob
from ZODB.Connection import TransactionMetaData
from ZODB.FileStorage import FileStorage
from ZODB.POSException import StorageError
from ZODB.serialize import referencesf
from ZODB.tests.hexstorage import HexStorage
from ZODB.utils import z64

from tidemark_zodb import TidemarkStorage
from tidemark_zodb.transfer import export_file_storage, import_file_storage

PAGE_FIELDS = {
    "anonymous": ("", "", {}),
    "label": ("", "edit", {}),
    "all": ("editor", "approved", {"request_id": 7}),
    "large": ("u" * 65535, "d" * 65535, {"request": "e" * 65000}),
}


def commit_change(database, user="", description="", **extension):
    manager, root = open_connection(database)
    with manager as transaction:
        transaction.user, transaction.description = user, description
        transaction.extension.update(extension)
        root["page"] = PersistentMapping()


class TestMetadata:
    @pytest.mark.parametrize(
        ("user", "description", "extension"),
        [
            ("", "", {}),
            ("", "edit", {}),
            ("", "\N{WATER WAVE}" * 129, {}),
            ("ann", "", {}),
            ("", "", {"request_id": 7}),
            ("u" * 65535, "d" * 65535, {"request": "e" * 65000}),
        ],
        ids=["none", "label", "long description", "user", "extension", "limits of FileStorage"],
    )
    def test_history_and_export_return_them_whole(
        self, shared_deployment, tmp_path, user, description, extension
    ):
        path = str(tmp_path / "Copy.fs")
        with open_database(shared_deployment) as database:
            commit_change(database, "earlier user")
            commit_change(database, user, description, **extension)
            latest, earlier = database.history(z64, 2)
            export_file_storage(database.storage, path)
        assert earlier["user_name"] == "earlier user"
        assert (latest["user_name"], latest["description"]) == (user, description)
        assert extension.items() <= latest.items()
        with closing(ZODB.DB(path)) as copy:
            assert copy.history(z64) == [latest]

    def test_commit_above_the_limit_is_refused(self, shared_deployment):
        with open_database(shared_deployment) as database:
            history = database.history(z64)
            with pytest.raises(StorageError, match="user, description and extension"):
                commit_change(database, description="d" * (256 << 10))
            assert database.history(z64) == history

    def test_export_shortens_what_a_file_storage_cannot_hold(self, shared_deployment, tmp_path):
        path, text = str(tmp_path / "Copy.fs"), "\N{WATER WAVE}" * 17_000
        with open_database(shared_deployment) as database:
            commit_change(database, text, text, request=text)
            export_file_storage(database.storage, path)
        with closing(ZODB.DB(path)) as copy:
            (entry,) = copy.history(z64)
        assert entry["user_name"] == entry["description"] == text[: 65_535 // 4]
        assert "request" not in entry


def commit_pages(database):
    """Leave one current revision of each kind of transaction and record."""
    manager, root = open_connection(database)
    with manager:
        root.update(
            {name: PersistentMapping() for name in PAGE_FIELDS}, count=Length(), blob=Blob()
        )
    for name, (user, description, extension) in PAGE_FIELDS.items():
        with manager as transaction:
            transaction.user, transaction.description = user, description
            transaction.extension.update(extension)
            root[name]["self"] = root[name]
    with manager as transaction:
        transaction.user = "uploader"
        write_blob(root["blob"], b"image")
    with manager as transaction:
        transaction.user = "merger"
        root["count"].change(1)
        with database.transaction() as competitor:
            competitor.root()["count"].change(1)
    return [z64, *(each._p_oid for each in root.values())]


def get_fields(entry):
    return {key: value for key, value in entry.items() if key not in ("tid", "time")}


def list_transactions(storage):
    """Return the fields of the transaction of each object's last record."""
    return {
        record.oid: (each.tid, each.user, each.description, each.extension)
        for each in storage.iterator()
        for record in each
    }


def replay_transactions(source, storage):
    """Store each transaction of ``source`` as an ordinary commit."""
    serials = {}
    for each in source.iterator():
        commit = TransactionMetaData(each.user, each.description, each.extension)
        storage.tpc_begin(commit)
        records = list(each)
        for record in records:
            storage.store(record.oid, serials.get(record.oid, z64), record.data, "", commit)
        storage.tpc_vote(commit)
        serials.update(
            dict.fromkeys((record.oid for record in records), storage.tpc_finish(commit))
        )


def restore_backup(deployment):
    deployment.create_backup()
    deployment.restore_backup()
    deployment.restart_agent()


@pytest.mark.parametrize("event", ["restore", "pack", "import", "copy", "split copy", "export"])
def test_current_revisions_keep_them(create_deployment, tmp_path, monkeypatch, event):
    """A restored cluster has no change log, as after its expiry."""
    deployment = create_deployment()
    paths = str(tmp_path / "Data.fs"), str(tmp_path / "blobs")
    has_file_source = event in ("import", "copy", "split copy")
    with (
        closing(ZODB.DB(FileStorage(paths[0], blob_dir=paths[1])))
        if has_file_source
        else open_database(deployment)
    ) as database:
        oids = commit_pages(database)
        expected = {oid: database.history(oid) for oid in oids}
        expected_transactions = list_transactions(database.storage)
        if event == "pack":
            database.pack()
    if event == "export":
        deployment.run("export", "--servers", deployment.servers, "--output", tmp_path / "export")
        deployment = create_deployment()
        for _ in range(2):  # A repetition finds the import complete.
            deployment.run(
                "import", "--servers", deployment.servers, "--input", tmp_path / "export"
            )
    elif has_file_source:
        if event == "split copy":
            monkeypatch.setattr("tidemark_zodb.restoring._MAX_UNSPLIT_OBJECTS", 0)
        with closing(TidemarkStorage(deployment.socket_path)) as storage:
            if event == "import":
                import_file_storage(paths[0], storage, bytes, paths[1])
            else:
                with closing(FileStorage(paths[0], blob_dir=paths[1])) as source:
                    storage.copyTransactionsFrom(source)

    for is_restored in False, True:
        if is_restored:
            restore_backup(deployment)
        with open_database(deployment, timeout=60) as database:
            for oid, (entry,) in expected.items():
                assert get_fields(database.history(oid)[0]) == get_fields(entry)
            if event != "export":  # It gives all records new serials.
                assert list_transactions(database.storage) == expected_transactions


def test_corrected_reference_list_keeps_them(deployment):
    with open_database(deployment, timeout=60) as database:
        commit_change(database, "editor")
        # It finds one more reference in each record, so that every list is corrected.
        database.storage.pack(None, lambda record: [z64, *referencesf(record)])
        restore_backup(deployment)
        assert database.history(z64)[0]["user_name"] == "editor"


@pytest.mark.parametrize("is_copy", [False, True])
def test_first_pack_stores_those_of_records_that_could_not_be_parsed(deployment, tmp_path, is_copy):
    """The storage that writes the records lacks their wrapper."""
    raw_source = FileStorage(str(tmp_path / "Data.fs"), blob_dir=str(tmp_path / "blobs"))
    with closing(ZODB.DB(HexStorage(raw_source))) as source:
        commit_change(source, "editor", "first", request_id=7)
        manager, root = open_connection(source)
        for user in "author", "":
            with manager as transaction:
                transaction.user = user
                root["page"][user] = PersistentMapping()
        oids = [z64, root["page"]._p_oid, *(each._p_oid for each in root["page"].values())]
        expected = [get_fields(source.history(oid)[0]) for oid in oids]
        with closing(TidemarkStorage(deployment.socket_path)) as storage:
            if is_copy:
                storage.copyTransactionsFrom(raw_source)
            else:
                replay_transactions(raw_source, storage)

    def open_wrapped_database():
        return closing(
            ZODB.DB(HexStorage(TidemarkStorage(deployment.socket_path, timeout=60, pack_gc=True)))
        )

    with open_wrapped_database() as database:
        expected_transactions = list_transactions(database.storage)
        database.pack()
    restore_backup(deployment)
    with open_wrapped_database() as database:
        database.pack()
        assert [get_fields(database.history(oid)[0]) for oid in oids] == expected
        assert list_transactions(database.storage) == expected_transactions


def test_record_that_the_undo_command_restores_has_no_earlier_user(deployment):
    with open_database(deployment, timeout=60) as database:
        commit_change(database, "author")
        commit_change(database, "vandal", "defacement")
        deployment.run("undo", "--servers", deployment.servers, "--label", "defacement")
        restore_backup(deployment)
        assert "tidemark_expired" in database.history(z64)[0]


@pytest.mark.parametrize("pack_gc", [True, False])
def test_pack_frees_those_of_replaced_revisions(deployment, pack_gc):
    with open_database(deployment, pack_gc=pack_gc) as database:
        for index in range(5):
            with database.transaction(os.urandom(50_000).hex()) as connection:
                connection.root()["index"] = index
        database.pack()
        assert 50_000 < database.getSize() < 150_000


@expected_failure(bug=1254, message="The record's user is lost")
def test_record_that_cannot_be_parsed_keeps_them_after_a_restore(deployment):
    with open_database(deployment) as database:
        storage, commit = database.storage, TransactionMetaData(user="editor")
        oid = storage.new_oid()
        storage.tpc_begin(commit)
        storage.store(oid, z64, b"encrypted", "", commit)
        storage.tpc_vote(commit)
        storage.tpc_finish(commit)
        assert storage.history(oid)[0]["user_name"] == b"editor"
    deployment.create_backup()
    deployment.restore_backup()
    deployment.restart_agent()
    with open_database(deployment, timeout=60) as database:
        assert database.storage.history(oid)[0]["user_name"], "The record's user is lost"
