import itertools
import os
import subprocess
import sys
import time
import zlib
from contextlib import closing
from pathlib import Path
from unittest import mock

import pytest
import ZODB
from BTrees.Length import Length
from BTrees.OOBTree import OOBTree
from helpers import open_connection, open_database
from persistent.mapping import PersistentMapping
from persistent.wref import WeakRef
from ZODB.blob import Blob
from ZODB.Connection import TransactionMetaData
from ZODB.POSException import POSKeyError, StorageError, Unsupported
from ZODB.tests.hexstorage import HexStorage
from ZODB.utils import load_current, p64, u64, z64

from tidemark_zodb import TidemarkStorage, importing
from tidemark_zodb.agent import MAX_CLAIMED_OID
from tidemark_zodb.scans import PinnedSnapshot
from tidemark_zodb.transfer import export_file_storage, import_file_storage


def create_source(path, times=None, **values):
    """Commit each of ``values`` at its own time, from 2019 on."""
    times = times or itertools.count(1_560_000_000.0, 1000.123456789)
    with (
        mock.patch("time.time", return_value=1_500_000_000.0) as clock,
        closing(ZODB.DB(str(path), blob_dir=f"{path}.blobs")) as source,
    ):
        for name, value in values.items():
            clock.return_value = next(times)
            with source.transaction() as connection:
                connection.root()[name] = value
    return str(path)


def read_records(path):
    with closing(ZODB.FileStorage.FileStorage(str(path))) as storage:
        return {oid: load_current(storage, oid) for oid in storage._index}


def create_tree():
    return OOBTree({key: PersistentMapping(key=key) for key in range(5000)})


def test_round_trip_keeps_oids_and_serials(deployment, tmp_path):
    def copy(direction, name):
        command = [Path(sys.executable).with_name("tidemark-zodb"), direction, name]
        command += ["--socket", deployment.socket_path]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)

    records = read_records(create_source(tmp_path / "Data.fs", tree=create_tree(), count=Length()))
    create_source(tmp_path / "Other.fs", count=Length())
    assert copy("import", "Data.fs").stdout == f"Copied {len(records)} objects\n"
    assert copy("import", "Data.fs").stdout == "Copied 0 objects\n"
    assert "needs a new database" in copy("import", "Other.fs").stderr
    assert "already exists" in copy("export", "Data.fs").stderr
    assert copy("export", "Copy.fs").returncode == 0
    assert read_records(tmp_path / "Copy.fs") == records
    with open_database(deployment) as database, database.transaction() as connection:
        connection.root()["tree"][-1] = PersistentMapping(key=-1)
        assert connection.root()["tree"][4999]["key"] == 4999
    deployment.run("verify", "--servers", deployment.servers)


def test_imported_objects_keep_their_times_and_stay_writable(deployment, tmp_path):
    # The serial of a whole minute is also that of a TID; most others are not.
    times = {"minute": 1_560_000_000.0, "fraction": 1_560_000_100.1234567}
    path = create_source(
        tmp_path / "Data.fs", iter(times.values()), minute=Length(), fraction=Length()
    )
    import_file_storage(path, TidemarkStorage(deployment.socket_path))
    with open_database(deployment) as database:
        for name, modification_time in times.items():
            (first, first_root), (second, second_root) = (
                open_connection(database) for _ in range(2)
            )
            count = first_root[name]
            assert count._p_mtime == pytest.approx(modification_time, abs=1e-6)
            imported_serial = count._p_serial
            count._p_jar.readCurrent(count)
            first_root["checked"] = name
            first.commit()
            second_root[name].change(2)
            count.change(1)
            first.commit()
            second.commit()
            assert second_root[name]() == 3
            assert second_root[name]._p_mtime > 1_600_000_000
            assert count._p_jar.oldstate(count, imported_serial) == 0
            assert database.history(count._p_oid, 9)[2]["tid"] == imported_serial


def test_failed_import_does_not_open_and_resumes(deployment, tmp_path):
    storage = TidemarkStorage(deployment.socket_path)
    with pytest.raises(Unsupported, match="blob"):
        import_file_storage(
            create_source(tmp_path / "Blob.fs", tree=create_tree(), blob=Blob(b"x")), storage
        )
    assert storage.lastTransaction() == z64

    path = create_source(tmp_path / "Data.fs", tree=create_tree())
    split_batches = importing._split_batches

    def fail_after_first_batch(records):
        yield next(split_batches(records))
        raise OSError("The disk failed")

    with (
        mock.patch.object(importing, "_split_batches", fail_after_first_batch),
        pytest.raises(OSError),
    ):
        import_file_storage(path, storage)
    with pytest.raises(StorageError, match="import"):
        open_database(deployment)
    with pytest.raises(StorageError, match="unfinished import of other data"):
        import_file_storage(create_source(tmp_path / "Other.fs", count=Length()), storage)

    assert import_file_storage(path, storage) == len(read_records(path)) - 4096
    with open_database(deployment) as database:
        assert [page["key"] for page in open_connection(database)[1]["tree"].values()] == list(
            range(5000)
        )


class TestIncompleteFile:
    @pytest.fixture
    def storage(self, shared_deployment):
        with closing(TidemarkStorage(shared_deployment.socket_path)) as storage:
            yield storage
            assert storage.lastTransaction() == z64

    @pytest.fixture
    def path(self, tmp_path):
        return create_source(tmp_path / "Data.fs", first=Length(), second=Length())

    def find_last_transaction(self, path):
        """Return the offset of the last transaction, whose length is in the file's last 8 bytes."""
        data = Path(path).read_bytes()
        return len(data) - 8 - u64(data[-8:])

    def test_truncation_at_any_byte_is_refused(self, storage, path):
        for size in reversed(range(os.path.getsize(path))):
            os.truncate(path, size)
            with pytest.raises(StorageError, match=r"truncated|header of a FileStorage"):
                import_file_storage(path, storage)

    def test_truncation_inside_a_transaction_is_refused_without_an_index(self, storage, path):
        os.remove(f"{path}.index")
        offset = self.find_last_transaction(path)
        for size in reversed(range(offset + 1, os.path.getsize(path))):
            os.truncate(path, size)
            with pytest.raises(StorageError, match=f"has {size} bytes.* end at byte {offset}"):
                import_file_storage(path, storage)

    def test_zeroed_end_is_refused(self, storage, path):
        data, offset = Path(path).read_bytes(), self.find_last_transaction(path)
        Path(path).write_bytes(data[:offset].ljust(len(data), b"\0"))
        os.remove(f"{path}.index")
        with pytest.raises(StorageError, match=f"end at byte {offset}"):
            import_file_storage(path, storage)

    def test_commit_to_the_file_during_the_import_is_refused(self, storage, path):
        def commit_and_untransform(record):
            with source.transaction() as connection:
                connection.root()["first"].change(1)
            return record

        with closing(ZODB.DB(path)) as source, pytest.raises(StorageError, match="being written"):
            import_file_storage(path, storage, commit_and_untransform)


def create_reference(connection, oid):
    target = PersistentMapping()
    target._p_oid, target._p_jar = p64(oid), connection
    return target


def test_oid_of_a_deleted_object_is_not_issued_again(deployment, tmp_path):
    path = str(tmp_path / "Data.fs")
    with closing(ZODB.DB(path)) as source:
        manager, root = open_connection(source)
        with manager:
            root["draft"] = draft = PersistentMapping()
        deleted_oid = draft._p_oid
        with manager as undo:
            source.undo(source.undoLog(0, 1)[0]["id"], undo)
    storage = TidemarkStorage(deployment.socket_path)
    assert import_file_storage(path, storage) == 1
    assert storage.new_oid() > deleted_oid
    assert import_file_storage(path, storage) == 0


def test_export_reserves_the_oid_of_a_deleted_object(deployment, tmp_path):
    path, exported_path = str(tmp_path / "Data.fs"), str(tmp_path / "Copy.fs")
    with closing(ZODB.DB(path)) as source:
        with source.transaction() as connection:
            target = PersistentMapping()
            connection.root()["weak"] = WeakRef(target)
        metadata = TransactionMetaData()
        source.storage.tpc_begin(metadata)
        source.storage.deleteObject(target._p_oid, target._p_serial, metadata)
        source.storage.tpc_vote(metadata)
        source.storage.tpc_finish(metadata)
    storage = TidemarkStorage(deployment.socket_path)
    import_file_storage(path, storage)
    assert export_file_storage(storage, exported_path) == 1
    with closing(ZODB.DB(exported_path)) as copy:
        with copy.transaction() as connection:
            connection.root()["other"] = PersistentMapping()
        with copy.transaction() as connection:
            assert connection.root()["weak"]() is None


def test_export_writes_no_deletion_for_an_object_after_its_snapshot(deployment, tmp_path):
    def create_object_and_scan(snapshot, *arguments):
        with database.transaction() as connection:
            connection.root()["later"] = PersistentMapping()
        return scan_oids(snapshot, *arguments)

    scan_oids = PinnedSnapshot.scan_oids
    with (
        open_database(deployment) as database,
        mock.patch.object(PinnedSnapshot, "scan_oids", create_object_and_scan),
    ):
        export_file_storage(database.storage, str(tmp_path / "Copy.fs"))
    assert list(read_records(tmp_path / "Copy.fs")) == [z64]


def test_imports_oids_above_the_limit_of_claims(deployment, tmp_path):
    path = str(tmp_path / "Data.fs")
    with closing(ZODB.DB(path)) as source, source.transaction() as connection:
        source.storage.set_max_oid(MAX_CLAIMED_OID)
        connection.root()["count"] = Length(7)
    assert import_file_storage(path, TidemarkStorage(deployment.socket_path)) == 2
    with open_database(deployment) as database, database.transaction() as connection:
        count = connection.root()["count"]
        assert (u64(count._p_oid), count()) == (u64(MAX_CLAIMED_OID) + 1, 7)


def test_dangling_references_stay_dangling_and_writable(deployment, tmp_path):
    path = str(tmp_path / "Data.fs")
    with closing(ZODB.DB(path)) as source, source.transaction() as connection:
        connection.root()["absent"] = [create_reference(connection, oid) for oid in (1, 1 << 50)]
    import_file_storage(path, TidemarkStorage(deployment.socket_path))
    with open_database(deployment) as database:
        manager, root = open_connection(database)
        with manager:
            root["new"] = PersistentMapping()
        for target in root["absent"]:
            with pytest.raises(POSKeyError):
                target._p_activate()
        with pytest.raises(ZODB.POSException.DanglingReferenceError), manager:
            root["other"] = create_reference(root._p_jar, 1 << 51)
        manager.abort()


def test_database_that_has_deleted_an_oid_is_refused_and_stays_in_service(deployment, tmp_path):
    storage = TidemarkStorage(deployment.socket_path)
    deletion = TransactionMetaData()
    storage.tpc_begin(deletion)
    storage.deleteObject(p64(5000), z64, deletion)
    storage.tpc_vote(deletion)
    storage.tpc_finish(deletion)
    with pytest.raises(StorageError, match="needs a new database"):
        import_file_storage(create_source(tmp_path / "Data.fs", tree=create_tree()), storage)
    with open_database(deployment) as database:
        assert len(open_connection(database)[1]) == 0


def test_transformed_file_is_inspected_for_blobs(deployment, tmp_path):
    def create_transformed_source(name, value):
        path = str(tmp_path / name)
        base = ZODB.FileStorage.FileStorage(path, blob_dir=f"{path}.blobs")
        with closing(ZODB.DB(HexStorage(base))) as source, source.transaction() as connection:
            connection.root()["value"] = value
        return path

    def untransform(record):
        return bytes.fromhex(record[2:].decode())

    storage = TidemarkStorage(deployment.socket_path)
    blob_path = create_transformed_source("Blob.fs", Blob(b"contents"))
    with pytest.raises(Unsupported, match="may hide a blob"):
        import_file_storage(blob_path, storage)
    with pytest.raises(Unsupported, match="is a blob"):
        import_file_storage(blob_path, storage, untransform)
    import_file_storage(create_transformed_source("Data.fs", Length(1)), storage, untransform)
    with closing(ZODB.DB(HexStorage(storage))) as database:
        assert open_connection(database)[1]["value"]() == 1


@pytest.mark.parametrize("prefix", [b"compressed:", b"(zlib)", b"\x80\x03"])
def test_prefix_that_starts_like_a_pickle_is_refused(shared_deployment, tmp_path, prefix):
    path = str(tmp_path / "Data.fs")
    with closing(ZODB.FileStorage.FileStorage(path)) as source:
        metadata = ZODB.Connection.TransactionMetaData()
        source.tpc_begin(metadata)
        source.store(z64, z64, prefix + zlib.compress(b"cZODB.blob\nBlob\n.N."), "", metadata)
        source.tpc_vote(metadata)
        source.tpc_finish(metadata)
    with (
        closing(TidemarkStorage(shared_deployment.socket_path)) as storage,
        pytest.raises(Unsupported, match="may hide a blob"),
    ):
        import_file_storage(path, storage)


def test_import_reserves_the_target_of_a_weak_reference(deployment, tmp_path):
    path = str(tmp_path / "Data.fs")
    source = ZODB.DB(path)
    target = PersistentMapping()
    with source.transaction() as connection:
        connection.root()["target"] = target
    target_oid = target._p_oid
    with source.transaction() as connection:
        connection.root()["weak"] = WeakRef(connection.root().pop("target"))
    source.pack(time.time() + 1)
    source.close()
    storage = TidemarkStorage(deployment.socket_path)
    try:
        import_file_storage(path, storage)
        assert storage.new_oid() > target_oid, "The weak reference's OID can be issued again"
    finally:
        storage.close()


def test_one_conflict_corrects_the_tids_of_all_imported_objects(deployment, tmp_path, monkeypatch):
    # The serial of a whole minute looks like a TID. A conflict names at most 4,096 objects.
    path = create_source(tmp_path / "Data.fs", tree=create_tree())
    import_file_storage(path, TidemarkStorage(deployment.socket_path))
    monkeypatch.setattr("tidemark_zodb.commit._MAX_VOTES", 2)
    with open_database(deployment) as database:
        with database.transaction() as connection:
            for page in connection.root()["tree"].values():
                page["key"] += 1
        assert open_connection(database)[1]["tree"][4999]["key"] == 5000


def test_export_exceeds_the_agents_heap(deployment, tmp_path, monkeypatch):
    with open_database(deployment) as database:
        for index in range(160):
            with database.transaction() as connection:
                connection.root()[index] = PersistentMapping(data=os.urandom(1 << 20))
    monkeypatch.setenv("TIDEMARK_JAVA_OPTIONS", "-Xmx160m")
    deployment.clear_agent_cache()
    storage = TidemarkStorage(deployment.socket_path)
    assert export_file_storage(storage, str(tmp_path / "Copy.fs")) == 161
    (tmp_path / "Copy.fs").unlink()
