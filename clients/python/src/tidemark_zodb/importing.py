"""Copies the current state of a FileStorage into a new database, with its OIDs and serials."""

import contextlib
import hashlib
import itertools
import logging
import pickle
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from ZODB.blob import is_blob_record
from ZODB.FileStorage import FileStorage
from ZODB.POSException import ConflictError, POSKeyError, StorageError, Unsupported
from ZODB.utils import load_current, oid_repr, p64, u64, z64

from tidemark_zodb.agent import MAX_CLAIMED_OID, MAX_OBJECT_BYTES, MAX_OID
from tidemark_zodb.commit import ImportTransaction
from tidemark_zodb.errors import AgentError
from tidemark_zodb.records import find_references, find_weak_references
from tidemark_zodb.source_files import check_file_end, open_complete_file
from tidemark_zodb.storage import TidemarkStorage

# While this object exists, the servers refuse every other load and every commit that ignores it.
# It holds the source's digest and the count of the records that are imported.
_MARKER_OID = MAX_OID
_MAX_OID_WITHOUT_MARKER = p64(2**28)

_EMPTY_RECORD = pickle.dumps(object, 3) + pickle.dumps(None, 3)

# Servers keep the last 2**30 OIDs for the nodes of maps.
_MAX_IMPORTED_OID = p64(2**40 - 2**30 - 1)

_BATCH_BYTES = 8 << 20
_BATCH_OBJECTS = 4096

_logger = logging.getLogger(__name__)


class _Record(NamedTuple):
    oid: bytes
    data: bytes | None  # None deletes the OID, so that no new object can ever have it.
    serial: bytes


def import_file_storage(
    path: str, storage: TidemarkStorage, untransform: Callable[[bytes], bytes] = bytes
) -> int:
    """Copy every current record, and return how many were written. A repeated call resumes.

    ``untransform`` returns the pickles of a record that a storage wrapper has transformed. They are
    only inspected; the record is copied as it is.
    """
    with open_complete_file(path) as source:
        digest, record_count, absent_oids, highest_oid = _inspect_source(source, untransform)
        try:
            marker, marker_serial = load_current(storage, _MARKER_OID)
        except POSKeyError:
            imported_count = _count_imported_records(source, storage)
            if imported_count == record_count:
                return 0
            marker, marker_serial = digest + p64(imported_count), z64
        if not marker.startswith(digest):
            raise StorageError(
                f"The database holds an unfinished import of other data than {path};"
                " repeat that import, or import into a new database"
            )
        index = u64(marker[len(digest) :])
        # The marker takes the database out of service, so all that can be refused is refused first.
        oid_limit = p64(storage.get_oid_limit())
        if marker_serial != z64 or oid_limit > p64(1):
            writes = itertools.islice(_read_writes(source, absent_oids), index, None)
            issued_writes = (record for record in writes if record.oid < oid_limit)
            _check_oids_are_writable(storage, issued_writes, marker_serial)
        check_file_end(source)
        if marker_serial == z64 and highest_oid > _MAX_OID_WITHOUT_MARKER:
            # Servers accept a claim that far only while the marker exists.
            marker_serial = _commit_batch(storage, [], z64, marker)
        written_count = 0
        for batch in _split_batches(
            itertools.islice(_read_writes(source, absent_oids), index, None)
        ):
            check_file_end(source)
            index += len(batch)
            next_marker = digest + p64(index) if batch[-1].oid != z64 else None
            marker_serial = _commit_batch(storage, batch, marker_serial, next_marker)
            written_count += sum(record.data is not None for record in batch)
        return written_count


def _inspect_source(
    source: FileStorage, untransform: Callable[[bytes], bytes]
) -> tuple[bytes, int, list[bytes], bytes]:
    """Refuse what cannot be stored before anything is.

    Return a digest, the record count, the OIDs that are deleted or the targets of dangling
    references, and the highest OID that the file has used.
    """
    if _find_record(source, z64) is None:
        raise StorageError(f"{source.getName()} has no root object")
    digest = hashlib.sha256()
    record_count = dangling_count = 0
    absent_oids = set()
    highest_oid = z64
    for oid in _iterate_oids(source):
        if highest_oid < oid <= _MAX_IMPORTED_OID:
            highest_oid = oid
        if (record := _find_record(source, oid)) is None:
            absent_oids.add(oid)
            continue
        data, serial = record.data or b"", record.serial
        pickles = untransform(data)
        references = find_references(pickles)
        if references is None:
            raise Unsupported(
                f"Object {oid_repr(oid)} is no pickle, so it may hide a blob; if a storage wrapper"
                " wrote the file, pass its decoding function as --untransform MODULE:FUNCTION"
            )
        if is_blob_record(pickles):
            raise Unsupported(f"Object {oid_repr(oid)} is a blob; Tidemark stores no blobs")
        if oid > _MAX_IMPORTED_OID:
            raise Unsupported(f"The OID {oid_repr(oid)} is above {oid_repr(_MAX_IMPORTED_OID)}")
        if len(data) > MAX_OBJECT_BYTES - 12:  # The header for its serial has 12 bytes.
            raise Unsupported(f"Object {oid_repr(oid)} has {len(data)} bytes; the limit is 64 MiB")
        digest.update(oid + serial + p64(len(data)) + data)
        record_count += 1
        targets = [target for target in references if target not in source._index]
        dangling_count += len(targets)
        absent_oids.update(targets)
        absent_oids.update(
            target for target in find_weak_references(pickles) if target not in source._index
        )
    if dangling_count:
        _logger.warning(
            "%s has %s references to objects that it lacks; they are imported as they are",
            source.getName(),
            dangling_count,
        )
    max_absent_oid = max(highest_oid, MAX_CLAIMED_OID)
    claimable_oids = sorted(oid for oid in absent_oids if oid <= max_absent_oid)
    return f"Data.fs {digest.hexdigest()} ".encode(), record_count, claimable_oids, highest_oid


def _find_record(storage: FileStorage | TidemarkStorage, oid: bytes) -> _Record | None:
    try:
        return _Record(oid, *load_current(storage, oid))
    except POSKeyError:
        return None


def _iterate_oids(source: FileStorage) -> Iterator[bytes]:
    """Yield the OIDs in order, deleted ones included, with the root last."""
    # record_iternext raises at a deleted object without naming its successor.
    return itertools.chain(filter(z64.__ne__, source._index), [z64])


def _read_records(source: FileStorage) -> Iterator[_Record]:
    return filter(None, (_find_record(source, oid) for oid in _iterate_oids(source)))


def _read_writes(source: FileStorage, absent_oids: list[bytes]) -> Iterator[_Record]:
    """Yield the records, with the deletions of ``absent_oids`` just before the root."""
    for record in _read_records(source):
        if record.oid == z64:
            yield from (_Record(oid, None, z64) for oid in absent_oids)
        yield record


def _check_oids_are_writable(
    storage: TidemarkStorage, records: Iterable[_Record], marker_serial: bytes
) -> None:
    """Vote on a write of each OID and abort, to find those that are used, deleted or skipped."""
    for batch in _split_batches(record._replace(data=_EMPTY_RECORD) for record in records):
        with _begin_batch(storage, batch) as transaction:
            if marker_serial != z64:
                storage.checkCurrentSerialInTransaction(_MARKER_OID, marker_serial, transaction)
            try:
                storage.tpc_vote(transaction)
            except (AgentError, ConflictError) as error:
                raise StorageError(
                    f"An OID of the file is not writable ({error}); import needs a new database"
                ) from error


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
        batch_bytes += len(record.data or b"")
        if batch_bytes >= _BATCH_BYTES or len(batch) == _BATCH_OBJECTS:
            yield batch
            batch, batch_bytes = [], 0
    if batch:
        yield batch


@contextlib.contextmanager
def _begin_batch(storage: TidemarkStorage, batch: list[_Record]) -> Iterator[ImportTransaction]:
    """Yield a transaction with the writes of ``batch``, and abort it unless it has finished."""
    transaction = ImportTransaction({record.oid: record.serial for record in batch})
    transaction.deleted_serials.update((oid, serial) for oid, data, serial in batch if data is None)
    storage.tpc_begin(transaction)
    try:
        for oid, data, _ in batch:
            if data is not None:
                storage.store(oid, z64, data, "", transaction)
        yield transaction
    finally:
        storage.tpc_abort(transaction)


def _commit_batch(
    storage: TidemarkStorage, batch: list[_Record], marker_serial: bytes, next_marker: bytes | None
) -> bytes:
    """Commit ``batch`` with the marker's next state, and return the commit's serial."""
    if next_marker is None and marker_serial != z64:
        batch = [*batch, _Record(_MARKER_OID, None, marker_serial)]
    with _begin_batch(storage, batch) as transaction:
        if next_marker is not None:
            storage.store(_MARKER_OID, marker_serial, next_marker, "", transaction)
        if next_marker is not None and marker_serial == z64:
            # An application may have created a root since the database was inspected.
            storage.checkCurrentSerialInTransaction(z64, z64, transaction)
        storage.tpc_vote(transaction)
        return storage.tpc_finish(transaction)
