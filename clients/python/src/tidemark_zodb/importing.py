"""Copies the current state of a FileStorage into a new database, with its OIDs and serials."""

import contextlib
import hashlib
import itertools
import logging
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from ZODB.blob import is_blob_record
from ZODB.FileStorage import FileStorage
from ZODB.POSException import POSKeyError, StorageError, Unsupported
from ZODB.utils import load_current, oid_repr, p64, u64, z64

from tidemark_zodb.agent import MAX_OBJECT_BYTES
from tidemark_zodb.commit import ImportTransaction
from tidemark_zodb.records import find_references
from tidemark_zodb.storage import TidemarkStorage

# While this object exists, the servers refuse every other load and every commit that ignores it.
# It holds the source's digest and the count of the records that are imported.
_MARKER_OID = p64(2**40 - 1)

_BATCH_BYTES = 8 << 20
_BATCH_OBJECTS = 4096

_logger = logging.getLogger(__name__)


class _Record(NamedTuple):
    oid: bytes
    data: bytes
    serial: bytes


def import_file_storage(path: str, storage: TidemarkStorage) -> int:
    """Copy every current record, and return how many were written. A repeated call resumes."""
    with contextlib.closing(FileStorage(path, read_only=True)) as source:
        digest, record_count = _inspect_source(source)
        try:
            marker, marker_serial = load_current(storage, _MARKER_OID)
        except POSKeyError:
            marker, marker_serial = digest + p64(_count_imported_records(source, storage)), z64
        if not marker.startswith(digest):
            raise StorageError(
                f"The database holds an unfinished import of other data than {path};"
                " repeat that import, or import into a new database"
            )
        first_index = index = u64(marker[len(digest) :])
        for batch in _split_batches(itertools.islice(_read_records(source), first_index, None)):
            index += len(batch)
            next_marker = digest + p64(index) if index < record_count else None
            marker_serial = _commit_batch(storage, batch, marker_serial, next_marker)
        return int(index - first_index)


def _inspect_source(source: FileStorage) -> tuple[bytes, int]:
    """Refuse what cannot be stored before anything is. Return a digest and the record count."""
    if _find_record(source, z64) is None:
        raise StorageError(f"{source.getName()} has no root object")
    digest = hashlib.sha256()
    record_count = dangling_count = 0
    for oid, data, serial in _read_records(source):
        if is_blob_record(data):
            raise Unsupported(f"Object {oid_repr(oid)} is a blob; Tidemark stores no blobs")
        if oid >= _MARKER_OID:
            raise Unsupported(f"The OID {oid_repr(oid)} is not below {oid_repr(_MARKER_OID)}")
        if len(data) > MAX_OBJECT_BYTES - 12:  # The header for its serial has 12 bytes.
            raise Unsupported(f"Object {oid_repr(oid)} has {len(data)} bytes; the limit is 64 MiB")
        digest.update(oid + serial + p64(len(data)) + data)
        record_count += 1
        dangling_count += sum(target not in source._index for target in find_references(data) or ())
    if dangling_count:
        _logger.warning(
            "%s has %s references to objects that it lacks; they are imported as they are",
            source.getName(),
            dangling_count,
        )
    return f"Data.fs {digest.hexdigest()} ".encode(), record_count


def _find_record(storage: FileStorage | TidemarkStorage, oid: bytes) -> _Record | None:
    try:
        return _Record(oid, *load_current(storage, oid))
    except POSKeyError:
        return None


def _read_records(source: FileStorage) -> Iterator[_Record]:
    """Yield the records in OID order, with the root last."""
    # record_iternext raises at a deleted object without naming its successor.
    for oid in itertools.chain(filter(z64.__ne__, source._index), [z64]):
        if record := _find_record(source, oid):
            yield record


def _count_imported_records(source: FileStorage, storage: TidemarkStorage) -> int:
    """Return how many of the first records the database has, and refuse it if it has others."""
    if storage.lastTransaction() == z64:
        return 0
    imported_count = index = 0
    for batch in _split_batches(_read_records(source)):
        storage.prefetch(record.oid for record in batch)
        for record in batch:
            if existing := _find_record(storage, record.oid):
                if existing.data != record.data or imported_count != index:
                    raise StorageError(
                        f"Object {oid_repr(record.oid)} already exists; import needs a new database"
                    )
                imported_count += 1
            index += 1
    return imported_count


def _split_batches(records: Iterable[_Record]) -> Iterator[list[_Record]]:
    batch: list[_Record] = []
    batch_bytes = 0
    for record in records:
        batch.append(record)
        batch_bytes += len(record.data)
        if batch_bytes >= _BATCH_BYTES or len(batch) == _BATCH_OBJECTS:
            yield batch
            batch, batch_bytes = [], 0
    if batch:
        yield batch


def _commit_batch(
    storage: TidemarkStorage, batch: list[_Record], marker_serial: bytes, next_marker: bytes | None
) -> bytes:
    """Commit ``batch`` with the marker's next state, and return the commit's serial."""
    transaction = ImportTransaction({record.oid: record.serial for record in batch})
    if next_marker is None and marker_serial != z64:
        transaction.deleted_serials[_MARKER_OID] = marker_serial
    storage.tpc_begin(transaction)
    try:
        for oid, data, _ in batch:
            storage.store(oid, z64, data, "", transaction)
        if next_marker is not None:
            storage.store(_MARKER_OID, marker_serial, next_marker, "", transaction)
        if next_marker is not None and marker_serial == z64:
            # An application may have created a root since the database was inspected.
            storage.checkCurrentSerialInTransaction(z64, z64, transaction)
        storage.tpc_vote(transaction)
        return storage.tpc_finish(transaction)
    finally:
        storage.tpc_abort(transaction)
