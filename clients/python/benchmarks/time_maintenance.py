"""Times copies, scans, undo, pack and blobs on one server, beside a local FileStorage."""

import argparse
import contextlib
import random
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import ZODB
from BTrees.IOBTree import IOBTree
from deployment import Deployment
from persistent.mapping import PersistentMapping
from ZODB.blob import Blob
from ZODB.FileStorage import FileStorage
from ZODB.interfaces import IStorage

from tidemark_zodb import TidemarkStorage

_OBJECTS_PER_TRANSACTION = 20


@contextlib.contextmanager
def print_duration(name: str) -> Iterator[None]:
    start_seconds = time.perf_counter()
    yield
    print(f"  {name}: {time.perf_counter() - start_seconds:.3f} s", flush=True)


def fill_database(database: ZODB.DB, object_count: int) -> None:
    generator = random.Random(1)
    with database.transaction() as connection:
        connection.root()["pages"] = IOBTree()
    for first_key in range(0, object_count, _OBJECTS_PER_TRANSACTION):
        with database.transaction() as connection:
            for key in range(first_key, first_key + _OBJECTS_PER_TRANSACTION):
                page = PersistentMapping(body=generator.randbytes(500).hex())
                connection.root()["pages"][key] = page


def time_storage(storage: IStorage, source: FileStorage, blob_megabytes: int) -> None:
    with print_duration("copyTransactionsFrom"):
        storage.copyTransactionsFrom(source)
    with contextlib.closing(ZODB.DB(storage)) as database:
        with print_duration("iterator"):
            record_count = sum(len(list(transaction)) for transaction in storage.iterator())
        assert record_count == sum(len(list(transaction)) for transaction in source.iterator())
        with print_duration("record_iternext"):
            record_count, cursor = 1, storage.record_iternext()[3]
            while cursor:
                record_count, cursor = record_count + 1, storage.record_iternext(cursor)[3]
        assert record_count == len(source)
        with database.transaction() as connection:
            for page in connection.root()["pages"].values(0, 999):
                page["body"] = ""
        with print_duration("undoLog"):
            entry = database.undoLog()[0]
        with print_duration("undo of 1,000 objects"), database.transaction() as connection:
            database.undo(entry["id"], connection.transaction_manager.get())
        with print_duration("first pack"):
            database.pack(time.time())
        with database.transaction() as connection:
            connection.root().clear()
        with print_duration("pack of all objects"):
            database.pack(time.time())
        assert database.objectCount() == 1
        for count, megabytes in (1, blob_megabytes), (200, 0.1):
            time_blobs(database, count, random.randbytes(int(megabytes * 10_000)))


def time_blobs(database: ZODB.DB, count: int, part: bytes) -> None:
    """Each blob is 100 times ``part``."""
    subject = f"{count} blobs of {len(part) / 10_000} MB"
    with print_duration(f"commit of {subject}"), database.transaction() as connection:
        blobs = connection.root()["blobs"] = [Blob() for _ in range(count)]
        for blob in blobs:
            with blob.open("w") as file:
                file.writelines([part] * 100)
    with print_duration(f"first read of {subject}"), database.transaction() as connection:
        for blob in connection.root()["blobs"]:
            with blob.open() as file:
                assert all(file.read(len(part)) == part for _ in range(100))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--objects", type=int, default=50_000)
    parser.add_argument("--blob-megabytes", type=int, default=500)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        Deployment(Path(directory)) as deployment,
        contextlib.closing(ZODB.DB(f"{directory}/Source.fs")) as source,
    ):
        fill_database(source, arguments.objects)
        for storage in (
            FileStorage(f"{directory}/Copy.fs", blob_dir=f"{directory}/blobs"),
            TidemarkStorage(deployment.socket_path),
        ):
            print(type(storage).__name__)
            time_storage(storage, source.storage, arguments.blob_megabytes)


if __name__ == "__main__":
    main()
