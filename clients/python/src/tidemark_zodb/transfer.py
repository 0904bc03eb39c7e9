"""Copies the current state of a ``Data.fs`` into Tidemark and back, with its OIDs."""

import argparse
import contextlib
import itertools
import os
import sys
from collections.abc import Iterable, Iterator

from ZODB.blob import is_blob_record
from ZODB.Connection import TransactionMetaData
from ZODB.FileStorage import FileStorage
from ZODB.interfaces import IStorage
from ZODB.POSException import POSError, POSKeyError, StorageError, Unsupported
from ZODB.utils import load_current, oid_repr, p64, z64

from tidemark_zodb.storage import TidemarkStorage

_BATCH_BYTES = 8 << 20
_BATCH_OBJECTS = 4096

Record = tuple[bytes, bytes]


def import_file_storage(path: str, storage: TidemarkStorage) -> int:
    """Copy every current record, and return how many were written. A repeated call resumes."""
    with contextlib.closing(FileStorage(path, read_only=True)) as source:
        _is_imported(storage, z64, load_current(source, z64)[0])  # Refuses another database's root.
        record_count = 0
        for batch in _split_batches(_read_file_storage(source)):
            storage.prefetch(oid for oid, _ in batch)
            missing = [record for record in batch if not _is_imported(storage, *record)]
            record_count += _commit_records(storage, missing)
        return record_count


def export_file_storage(storage: TidemarkStorage, path: str) -> int:
    """Write one snapshot to a new FileStorage at ``path``, and return its record count."""
    if os.path.lexists(path):
        raise FileExistsError(f"{path} already exists")
    partial_path = path + ".partial"
    with contextlib.closing(FileStorage(partial_path, create=True)) as target:
        batches = _split_batches(_read_snapshot(storage))
        record_count = sum(_commit_records(target, batch) for batch in batches)
    os.rename(partial_path, path)
    os.replace(partial_path + ".index", path + ".index")
    for suffix in ".lock", ".tmp":
        with contextlib.suppress(FileNotFoundError):
            os.remove(partial_path + suffix)
    return record_count


def _read_file_storage(source: FileStorage) -> Iterator[Record]:
    """Yield the root last, so that a partly imported database cannot be taken for a whole one."""
    # record_iternext raises at a deleted object without naming its successor.
    for oid in itertools.chain(filter(z64.__ne__, source._index), [z64]):
        try:
            data, _ = load_current(source, oid)
        except POSKeyError:
            continue
        if is_blob_record(data):
            raise Unsupported(f"Object {oid_repr(oid)} is a blob; Tidemark stores no blobs")
        yield oid, data


def _read_snapshot(storage: TidemarkStorage) -> Iterator[Record]:
    with contextlib.closing(TidemarkStorage(storage.socket_path, server_sync=True)) as snapshot:
        snapshot.poll_invalidations()
        oid_limit = snapshot.get_oid_limit()
        for start in range(0, oid_limit, _BATCH_OBJECTS):
            oids = [p64(oid) for oid in range(start, min(start + _BATCH_OBJECTS, oid_limit))]
            snapshot.prefetch(oids)
            for oid in oids:
                with contextlib.suppress(POSKeyError):
                    yield oid, snapshot.load(oid)[0]


def _is_imported(storage: TidemarkStorage, oid: bytes, data: bytes) -> bool:
    try:
        if load_current(storage, oid)[0] == data:
            return True
    except POSKeyError:
        return False
    raise StorageError(
        f"Object {oid_repr(oid)} exists with other data; import needs a new database"
    )


def _split_batches(records: Iterable[Record]) -> Iterator[list[Record]]:
    batch: list[Record] = []
    batch_bytes = 0
    for record in records:
        batch.append(record)
        batch_bytes += len(record[1])
        if batch_bytes >= _BATCH_BYTES or len(batch) == _BATCH_OBJECTS:
            yield batch
            batch, batch_bytes = [], 0
    yield batch


def _commit_records(storage: IStorage, records: list[Record]) -> int:
    if records:
        transaction = TransactionMetaData(description="tidemark-zodb copy")
        storage.tpc_begin(transaction)
        try:
            for oid, data in records:
                storage.store(oid, z64, data, "", transaction)
            storage.tpc_vote(transaction)
            storage.tpc_finish(transaction)
        finally:
            storage.tpc_abort(transaction)
    return len(records)


def main() -> None:
    parser = argparse.ArgumentParser(prog="tidemark-zodb", description=__doc__)
    parser.add_argument("direction", choices=["import", "export"])
    parser.add_argument("--socket", required=True, help="the path of the agent's socket")
    parser.add_argument("file", help="the FileStorage to read, or to create")
    arguments = parser.parse_args()
    try:
        with contextlib.closing(TidemarkStorage(arguments.socket)) as storage:
            if arguments.direction == "import":
                record_count = import_file_storage(arguments.file, storage)
            else:
                record_count = export_file_storage(storage, arguments.file)
    except (OSError, POSError) as error:
        sys.exit(f"tidemark-zodb: {error}")
    print(f"Copied {record_count} objects")


if __name__ == "__main__":
    main()
