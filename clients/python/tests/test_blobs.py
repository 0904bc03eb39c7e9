import errno
import grp
import hashlib
import os
import random
import shutil
import stat
import tempfile
import time
from contextlib import closing
from operator import methodcaller
from pathlib import Path

import pytest
import ZODB
from BTrees.Length import Length
from helpers import Resource, open_connection, open_database
from ZODB.blob import Blob
from ZODB.POSException import ConflictError, UndoError, Unsupported
from ZODB.tests.hexstorage import HexStorage

from tidemark_zodb import TidemarkStorage
from tidemark_zodb.scans import PinnedSnapshot

CONTENT = random.Random(1).randbytes(3_000_000)


@pytest.fixture(autouse=True)
def private_temporary_directory(tmp_path_factory, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path_factory.mktemp("uncommitted")))


def read_blob(blob):
    with blob.open() as file:
        return file.read()


def write_blob(blob, content):
    with blob.open("w") as file:
        file.write(content)


def test_blob_exceeds_the_agents_heap_and_a_commit(deployment, tmp_path, monkeypatch):
    monkeypatch.setenv("TIDEMARK_JAVA_OPTIONS", "-Xmx128m")
    deployment.restart_agent()
    path, expected, actual = tmp_path / "video", hashlib.sha256(), hashlib.sha256()
    with path.open("wb") as file:
        for _ in range(90):
            file.write(CONTENT)
            expected.update(CONTENT)
    with open_database(deployment) as database:
        manager, root = open_connection(database)
        with manager:
            root["video"] = Blob()
            root["video"].consumeFile(str(path))
        with open(root["video"].committed(), "rb") as file:
            while part := file.read(1 << 20):
                actual.update(part)
        assert actual.digest() == expected.digest()
        assert len(database.storage) == 2
        assert os.listdir(database.storage.temporaryDirectory()) == []


def test_vote_that_is_lost_with_the_agent_uploads_again(deployment):
    with open_database(deployment) as database:
        manager, root = open_connection(database)
        with manager as transaction:
            root["blob"] = Blob(CONTENT)
            transaction.join(Resource("zzz", on_vote=deployment.restart_agent))
        assert read_blob(open_connection(database)[1]["blob"]) == CONTENT


def test_deleted_cache_directory_loses_no_uncommitted_bytes(deployment):
    with open_database(deployment) as database:
        manager, root = open_connection(database)
        with manager:
            root.update(blob=Blob(b"first"), other=Blob(b"other"))
        with manager:
            with root["blob"].open("a") as file:
                file.write(b"+second")
            shutil.rmtree(deployment.cache_directory)
            assert read_blob(root["other"]) == b"other"
            with root["blob"].open("a") as file:
                file.write(b"+third")
        assert read_blob(root["blob"]) == b"first+second+third"


def test_transaction_start_loads_no_blob(deployment):
    with open_database(deployment, timeout=0) as database:
        manager, root = open_connection(database)
        with manager:
            root["blob"] = Blob(b"first")
        reader_manager, reader_root = open_connection(database)
        assert read_blob(reader_root["blob"]) == b"first"
        reader_root["blob"]._p_deactivate()
        # ZODB turns a stored blob into a ghost. An error here would repeat the saved commit.
        with manager as transaction:
            write_blob(root["blob"], b"second")
            transaction.join(Resource("zzz", on_finish=deployment.kill_agent))
        reader_manager.begin()
        assert reader_root._p_changed is None
        deployment.start_agent()
        assert read_blob(reader_root["blob"]) == b"second"


class TestSharedDatabase:
    @pytest.fixture
    def database(self, shared_deployment):
        with open_database(shared_deployment) as database:
            with database.transaction() as connection:
                connection.root().update(blob=Blob(b"first"), count=Length())
            yield database

    def test_merge_reuses_the_upload(self, database):
        (first, first_root), (second, second_root) = (open_connection(database) for _ in range(2))
        second_root["count"].change(1)
        write_blob(second_root["blob"], CONTENT)
        with first:
            first_root["count"].change(1)
        size_bytes = database.getSize()
        second.commit()
        assert (second_root["count"](), read_blob(second_root["blob"])) == (2, CONTENT)
        assert len(CONTENT) < database.getSize() - size_bytes < 1.5 * len(CONTENT)

    def test_snapshot_keeps_its_blob_and_its_write_conflicts(self, database):
        (first, first_root), (second, second_root) = (open_connection(database) for _ in range(2))
        with first:
            write_blob(first_root["blob"], CONTENT)
        assert read_blob(second_root["blob"]) == b"first"
        write_blob(second_root["blob"], b"lost")
        with pytest.raises(ConflictError):
            second.commit()
        second.abort()
        assert read_blob(second_root["blob"]) == CONTENT
        assert os.listdir(database.storage.temporaryDirectory()) == []

    def test_undo_does_not_overwrite_a_later_blob(self, database):
        manager, root = open_connection(database)
        for content in b"second", b"third":
            with manager:
                write_blob(root["blob"], content)
        with pytest.raises(UndoError), manager as transaction:
            database.undo(database.undoLog(1, 2)[0]["id"], transaction)
        manager.abort()
        assert read_blob(root["blob"]) == b"third"

    def test_deleted_cache_is_fetched_again(self, database):
        blob = open_connection(database)[1]["blob"]
        path = blob.committed()
        os.remove(path)
        shutil.rmtree(os.path.join(os.path.dirname(path), "partial"))
        assert (blob.committed(), read_blob(blob)) == (path, b"first")

    def test_append_keeps_the_bytes_of_an_evicted_file(self, database):
        manager, root = open_connection(database)

        def append_bytes():
            with manager, root["blob"].open("a") as file:
                file.write(b"+")

        with manager:
            path = root["blob"].committed()
        os.remove(path)
        append_bytes()
        assert read_blob(root["blob"]) == b"first+"
        with manager:
            os.remove(root["blob"].committed())
            with root["blob"].open("a") as file:
                file.write(b"+")
        assert read_blob(root["blob"]) == b"first++"

    @pytest.mark.parametrize("mode", ["a", "r+"])
    def test_failed_open_leaves_no_partial_working_copy(self, database, monkeypatch, mode):
        def copy_to_full_disk(source, target):
            target.write(source.read(2))
            raise OSError(errno.ENOSPC, "No space left on device")

        manager, root = open_connection(database)
        with monkeypatch.context() as patches, pytest.raises(OSError, match="No space"):
            patches.setattr(ZODB.utils, "cp", copy_to_full_disk)
            root["blob"].open(mode)
        assert read_blob(root["blob"]) == b"first"
        root["blob"].open(mode).close()
        manager.commit()
        assert read_blob(root["blob"]) == b"first"

    @pytest.mark.parametrize("name", ["blob", "new"])
    @pytest.mark.parametrize("has_savepoint", [False, True])
    @pytest.mark.parametrize("mode", [None, "r", "a", "r+"])
    def test_deleted_uncommitted_file_fails_its_use(self, database, name, has_savepoint, mode):
        manager, root = open_connection(database)
        write_blob(root.setdefault(name, Blob()), b"second")
        root["count"].change(1)
        if has_savepoint:
            manager.savepoint()
        for path in Path(database.storage.temporaryDirectory()).rglob("*"):
            if path.is_file():
                path.unlink()
        with pytest.raises(FileNotFoundError):
            root[name].open(mode) if mode else manager.commit()
        manager.abort()
        assert (read_blob(root["blob"]), root["count"]()) == (b"first", 0)

    def test_damaged_file_is_neither_read_nor_written_back(self, database):
        manager, root = open_connection(database)

        def truncate_file():
            path = root["blob"].committed()
            os.chmod(path, 0o600)
            os.truncate(path, 2)

        truncate_file()
        assert read_blob(root["blob"]) == b"first"
        truncate_file()
        with root["blob"].open("a") as file:
            file.write(b"+")
        manager.commit()
        assert read_blob(root["blob"]) == b"first+"

    def test_iterated_blob_is_loadable_after_a_pack(self, database):
        manager, root = open_connection(database)
        with manager:
            root["unlinked"] = Blob(CONTENT)
        storage = database.storage
        oids = root["blob"]._p_oid, root["unlinked"]._p_oid
        serials = {oid: storage.getTid(oid) for oid in oids}
        with closing(storage.iterator()):
            with manager:
                write_blob(root["blob"], b"second")
                del root["unlinked"]
            database.pack(time.time() + 1)
            contents = [Path(storage.loadBlob(*key)).read_bytes() for key in serials.items()]
        assert contents == [b"first", CONTENT]

    def test_open_file_outlasts_its_transaction(self, database):
        manager, root = open_connection(database)
        with root["blob"].open() as file:
            manager.commit()
            assert file.read() == b"first"

    def test_pack_frees_the_bytes_of_a_replaced_blob(self, database):
        for content in CONTENT, b"small":
            with database.transaction() as connection:
                write_blob(connection.root()["blob"], content)
        database.pack(time.time())
        assert database.getSize() < len(CONTENT) / 10
        assert read_blob(open_connection(database)[1]["blob"]) == b"small"


def test_wrapper_transforms_the_record_of_a_blob(deployment):
    with closing(ZODB.DB(HexStorage(TidemarkStorage(deployment.socket_path)))) as database:
        with database.transaction() as connection:
            connection.root()["blob"] = Blob(CONTENT)
        database.pack(time.time())
        assert read_blob(open_connection(database)[1]["blob"]) == CONTENT


def test_wrapper_that_transforms_blobs_is_not_bypassed(deployment):
    class EncryptingStorage(HexStorage):
        def __init__(self, base):
            super().__init__(base)
            self.loadBlob = self.load_decrypted_blob

        def load_decrypted_blob(self, oid, serial):
            raise AssertionError("No blob was stored")

    with closing(ZODB.DB(EncryptingStorage(TidemarkStorage(deployment.socket_path)))) as database:
        manager, root = open_connection(database)
        with pytest.raises(Unsupported, match="EncryptingStorage overrides loadBlob"), manager:
            root["blob"] = Blob(b"secret")
        manager.abort()


def test_group_may_use_the_socket_and_the_files(create_deployment):
    deployment = create_deployment(socket_group=grp.getgrgid(os.getgid()).gr_name)
    with open_database(deployment) as database:
        manager, root = open_connection(database)
        with manager:
            root["blob"] = Blob(b"x")
        paths = (
            deployment.socket_path,
            root["blob"].committed(),
            deployment.socket_path + ".records",
            deployment.cache_directory,
        )
        modes = [stat.S_IMODE(os.stat(path).st_mode) for path in paths]
        assert modes == [0o660, 0o440, 0o440, 0o710]


def test_group_may_traverse_each_directory_that_the_agent_creates(create_deployment):
    deployment = create_deployment(socket_group=grp.getgrgid(os.getgid()).gr_name)
    parent = deployment.cache_directory.with_name("parent")
    deployment.cache_directory = parent / "cache"
    deployment.restart_agent()
    with open_database(deployment) as database:
        manager, root = open_connection(database)
        with manager:
            root["blob"] = Blob(b"x")
        for _ in range(2):
            assert read_blob(root["blob"]) == b"x"
            paths = parent, deployment.cache_directory
            assert [stat.S_IMODE(path.stat().st_mode) for path in paths] == [0o710, 0o710]
            shutil.rmtree(parent)


def test_agent_serves_without_a_usable_default_blob_directory(deployment):
    deployment.kill_agent()
    assert not list(deployment.cache_directory.parent.glob("cache?*"))
    (blob_directory,) = deployment.cache_directory.glob("blobs-*")
    shutil.rmtree(blob_directory)
    blob_directory.touch()
    deployment.start_agent()
    with open_database(deployment) as database, database.transaction() as connection:
        connection.root()["value"] = 1


def test_small_blobs_leave_the_commit_after_32_mib(deployment):
    """Otherwise 17,000 of them exceed the limit of a commit."""
    with open_database(deployment) as database:
        manager, root = open_connection(database)
        with manager:
            root["blobs"] = [Blob(CONTENT[: 16 << 10]) for _ in range(2100)]
        assert all(read_blob(blob) == CONTENT[: 16 << 10] for blob in root["blobs"][::50])
        with closing(PinnedSnapshot(database.storage._pool.endpoint)) as snapshot:
            request = methodcaller("list_commits", 0, snapshot.tid, False, snapshot.token)
            labels = [commit.details.label for commit in snapshot.pool.call(request)]
        assert labels.count("tidemark blob chunks") == 2100 - 2048


def test_pack_without_collection_frees_replaced_bytes(deployment):
    with open_database(deployment, pack_gc=False) as database:
        manager, root = open_connection(database)
        with manager:
            root["unlinked"] = unlinked = Blob(b"another database may refer to it")
        for content in CONTENT, b"undoable":
            with manager:
                write_blob(root.setdefault("blob", Blob()), content)
                root.pop("unlinked", None)
        pack_seconds = time.time()
        with manager:
            write_blob(root["blob"], b"current")

        database.pack(pack_seconds)

        assert database.getSize() < len(CONTENT) / 10, "The replaced bytes remain"
        with manager:
            database.undo(database.undoLog(0, 1)[0]["id"], manager.get())
    deployment.clear_agent_cache()
    with open_database(deployment) as database, database.transaction() as connection:
        with connection.root()["blob"].open() as file:
            assert file.read() == b"undoable"
        with connection.get(unlinked._p_oid).open() as file:
            assert file.read() == b"another database may refer to it"
