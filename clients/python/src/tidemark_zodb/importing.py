"""Copies the current state of a FileStorage into a new database, with its OIDs and serials."""

import contextlib
import hashlib
import itertools
import logging
import os
import pickle
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from ZODB.blob import FilesystemHelper, is_blob_record
from ZODB.Connection import TransactionMetaData
from ZODB.FileStorage import FileStorage
from ZODB.POSException import ConflictError, POSKeyError, StorageError, Unsupported
from ZODB.utils import load_current, oid_repr, p64, u64, z64

from tidemark_zodb.agent import MAX_CLAIMED_OID, MAX_OBJECT_BYTES, AgentConnection
from tidemark_zodb.batches import split_batches
from tidemark_zodb.commit import PendingCommit, StateUpdate, commit_state, commit_stores
from tidemark_zodb.conflicts import Store, WriteBuilder
from tidemark_zodb.errors import AgentError
from tidemark_zodb.metadata import CommitDetails, encode_copied_details, encode_stored_details
from tidemark_zodb.oids import BLOB_OID_DISTANCE
from tidemark_zodb.pool import ConnectionPool, Endpoint
from tidemark_zodb.records import RecordTransform, find_references, find_weak_references
from tidemark_zodb.restoring import has_objects, reserve_blob_oids
from tidemark_zodb.revisions import RevisionReader
from tidemark_zodb.scans import prefetch_objects
from tidemark_zodb.serials import MAX_TID, to_serial
from tidemark_zodb.source_files import check_file_end, open_complete_file
from tidemark_zodb.state import IMPORT_LABEL, MARKER_OID, DatabaseState
from tidemark_zodb.storage import TidemarkStorage

_EMPTY_RECORD = pickle.dumps(object, 3) + pickle.dumps(None, 3)

# Servers keep the last 2**30 OIDs for the nodes of maps.
_MAX_IMPORTED_OID = p64(2**40 - 2**30 - 1)

# What a blob counts at least toward the size of its batch, since each has an upload of its own.
_MIN_BLOB_BYTES = 32 << 10

_logger = logging.getLogger(__name__)


class _Record(NamedTuple):
    oid: bytes
    data: bytes | None  # None deletes the OID, so that no new object can ever have it.
    serial: bytes
    blob_path: str | None = None
    details: bytes | None = None


class _Source(NamedTuple):
    file: FileStorage
    digest: bytes
    record_count: int
    # Those that are deleted, or the targets of dangling references.
    absent_oids: list[bytes]
    highest_oid: bytes
    blob_paths: dict[bytes, str]
    # The details of its transactions take OIDs from here on. Zero if no OIDs are left for them.
    min_details_oid: bytes


def import_file_storage(
    path: str,
    storage: TidemarkStorage,
    untransform: Callable[[bytes], bytes] = bytes,
    blob_directory: str | None = None,
) -> int:
    """Copy every current record, and return how many were written. A repeated call resumes.

    ``untransform`` returns the pickles of a record that a storage wrapper has transformed. They are
    only inspected; the record is copied as it is.

    The marker holds the source's digest and the count of the records that are imported. The blobs
    precede it, since none can be uploaded while it exists.
    """
    with (
        open_complete_file(path) as file,
        contextlib.closing(ConnectionPool(Endpoint(storage.socket_path, storage.timeout))) as pool,
    ):
        source = _inspect_source(file, untransform, blob_directory)
        builder = WriteBuilder(pool, transform=RecordTransform(untransform=untransform))
        if marker := RevisionReader(pool).find_at(MARKER_OID, MAX_TID):
            if not marker.record.startswith(source.digest):
                raise StorageError(
                    f"The database holds an unfinished import of other data than {path};"
                    " repeat that import, or import into a new database"
                )
            index, marker_serial = u64(marker.record[len(source.digest) :]), marker.serial
        else:
            index, marker_serial = _count_imported_records(source, pool), z64
            if index == source.record_count:
                return 0
        # The marker takes the database out of service, so all that can be refused is refused first.
        oid_limit = p64(pool.call(AgentConnection.get_oid_limit))
        if marker or oid_limit > p64(1):
            writes = itertools.islice(_read_writes(source), index, None)
            issued_writes = (record for record in writes if record.oid < oid_limit)
            _check_oids_are_writable(pool, issued_writes, marker_serial)
        check_file_end(file)
        written_count = 0
        if not marker:
            written_count = _import_blobs(source, index, pool, builder)
            index += written_count
            marker_serial = _create_marker(source, index, pool)
        for batch in _split_batches(itertools.islice(_read_writes(source), index, None)):
            check_file_end(file)
            index += len(batch)
            commit = _create_commit(pool, batch)
            commit.min_details_oid = u64(source.min_details_oid)
            next_marker = source.digest + p64(index) if batch[-1].oid != z64 else None
            commit.add_store(MARKER_OID, Store(marker_serial, next_marker))
            marker_serial = to_serial(commit_stores(commit, builder, CommitDetails(IMPORT_LABEL)))
            written_count += sum(record.data is not None for record in batch)
        return written_count


def _import_blobs(source: _Source, index: int, pool: ConnectionPool, builder: WriteBuilder) -> int:
    """Commit the blobs from ``index`` on, and return their number."""
    if index >= len(source.blob_paths):
        return 0
    if RevisionReader(pool).load_state().first_blob_oid == z64:
        pool.call(lambda connection: connection.claim_oids(u64(source.highest_oid)))
        first_oid = reserve_blob_oids(pool)
        commit_state(pool, lambda state: state._replace(first_blob_oid=first_oid))
    blobs = itertools.islice(_read_records(source), index, len(source.blob_paths))
    for batch in split_batches(
        blobs,
        lambda record: max(
            _MIN_BLOB_BYTES,
            len(record.details or b""),
            os.path.getsize(source.blob_paths[record.oid]),
        ),
    ):
        commit_stores(_create_commit(pool, batch), builder, CommitDetails(IMPORT_LABEL))
    return len(source.blob_paths) - index


def _create_marker(source: _Source, index: int, pool: ConnectionPool) -> bytes:
    """Return the marker's serial. Its commit also lets an incremental copy follow the import."""
    serial = source.file.lastTransaction()

    def begin_copy(state: DatabaseState) -> DatabaseState:
        if state.first_blob_oid == z64:
            state = state._replace(first_blob_oid=source.min_details_oid)
        return state._replace(
            is_copying=True, copied_serial=serial, pack_serial=serial, has_verified_references=False
        )

    commit = _create_commit(pool, [], begin_copy)
    commit.add_store(MARKER_OID, Store(z64, source.digest + p64(index)))
    # An application may have created a root since the database was inspected.
    commit.checks[z64] = z64
    return to_serial(commit_stores(commit, WriteBuilder(pool), CommitDetails(IMPORT_LABEL)))


def _inspect_source(
    source: FileStorage, untransform: Callable[[bytes], bytes], blob_directory: str | None
) -> _Source:
    """Refuse what cannot be stored before anything is."""
    if _find_record(source, z64) is None:
        raise StorageError(f"{source.getName()} has no root object")
    digest = hashlib.sha256()
    record_count = dangling_count = 0
    absent_oids = set()
    highest_oid = z64
    blob_paths = {}
    has_details = False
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
            blob_paths[oid] = _find_blob_path(blob_directory, oid, serial)
        if oid > _MAX_IMPORTED_OID:
            raise Unsupported(f"The OID {oid_repr(oid)} is above {oid_repr(_MAX_IMPORTED_OID)}")
        if len(data) > MAX_OBJECT_BYTES - 12:  # The header for its serial has 12 bytes.
            raise Unsupported(f"Object {oid_repr(oid)} has {len(data)} bytes; the limit is 64 MiB")
        digest.update(oid + serial + p64(len(data)) + data)
        record_count += 1
        has_details = has_details or bool(_read_details(source, oid))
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
    name = f"Data.fs {digest.hexdigest()} ".encode()
    min_details_oid = u64(max([highest_oid, *claimable_oids[-1:]])) + 1 + BLOB_OID_DISTANCE
    if has_details and min_details_oid + record_count > u64(_MAX_IMPORTED_OID):
        _logger.warning(
            "The OIDs of %s leave no room for the users, descriptions and extensions of its"
            " transactions; they are not imported",
            source.getName(),
        )
        has_details = False
    min_details_oid = min_details_oid if has_details else 0
    return _Source(
        source, name, record_count, claimable_oids, highest_oid, blob_paths, p64(min_details_oid)
    )


def _read_details(file: FileStorage, oid: bytes) -> bytes:
    """``history`` would unpickle the extension, whose classes may be absent here."""
    header = file._read_txn_header(file._read_data_header(file._lookup_pos(oid), oid).tloc)
    fields = TransactionMetaData(header.user, header.descr, header.ext)
    return encode_stored_details(encode_copied_details(fields, header.tid, " "))


def _find_blob_path(blob_directory: str | None, oid: bytes, serial: bytes) -> str:
    if blob_directory is None:
        raise Unsupported(f"Object {oid_repr(oid)} is a blob; pass --blob-directory")
    path: str = FilesystemHelper(blob_directory).getBlobFilename(oid, serial)
    if not os.path.isfile(path):
        raise StorageError(f"Object {oid_repr(oid)} is a blob, but its file {path} is missing")
    return path


def _find_record(storage: FileStorage, oid: bytes) -> _Record | None:
    try:
        return _Record(oid, *load_current(storage, oid))
    except POSKeyError:
        return None


def _iterate_oids(source: FileStorage) -> Iterator[bytes]:
    """Yield the OIDs in order, deleted ones included, with the root last."""
    # record_iternext raises at a deleted object without naming its successor.
    return itertools.chain(filter(z64.__ne__, source._index), [z64])


def _read_records(source: _Source) -> Iterator[_Record]:
    """Yield the blobs first, and the root last."""
    other_oids = (oid for oid in _iterate_oids(source.file) if oid not in source.blob_paths)
    for oid in itertools.chain(source.blob_paths, other_oids):
        if record := _find_record(source.file, oid):
            details = _read_details(source.file, oid)
            yield record._replace(
                blob_path=source.blob_paths.get(oid),
                details=None if details and source.min_details_oid == z64 else details,
            )


def _read_writes(source: _Source) -> Iterator[_Record]:
    """Yield the records, with the deletions of the absent OIDs just before the root."""
    for record in _read_records(source):
        if record.oid == z64:
            yield from (_Record(oid, None, z64) for oid in source.absent_oids)
        yield record


def _check_oids_are_writable(
    pool: ConnectionPool, records: Iterable[_Record], marker_serial: bytes
) -> None:
    """Vote on a write of each OID and abort, to find those that are used, deleted or skipped."""
    for batch in _split_batches(_Record(each.oid, _EMPTY_RECORD, each.serial) for each in records):
        with contextlib.closing(_create_commit(pool, batch)) as commit:
            if marker_serial != z64:
                commit.checks[MARKER_OID] = marker_serial
            try:
                commit.vote(WriteBuilder(pool), CommitDetails(IMPORT_LABEL), may_merge_later=False)
            except (AgentError, ConflictError) as error:
                raise StorageError(
                    f"An OID of the file is not writable ({error}); import needs a new database"
                ) from error


def _count_imported_records(source: _Source, pool: ConnectionPool) -> int:
    """Return how many of the first records the database has, and refuse it if it has others."""
    if not has_objects(pool.endpoint):
        return 0
    revisions = RevisionReader(pool)
    imported_count = index = 0
    for batch in _split_batches(_read_records(source)):
        prefetch_objects(pool, [record.oid for record in batch])
        for record in batch:
            if existing := revisions.find_at(record.oid, MAX_TID):
                # The records of all blobs are equal, so only the serial tells them apart.
                is_other_blob = record.blob_path and existing.serial != record.serial
                if existing.record != record.data or is_other_blob or imported_count != index:
                    raise StorageError(
                        f"Object {oid_repr(record.oid)} already exists; import needs a new database"
                    )
                imported_count += 1
            index += 1
    return imported_count


def _split_batches(records: Iterable[_Record]) -> Iterator[list[_Record]]:
    return split_batches(
        records, lambda record: len(record.data or b"") + len(record.details or b"")
    )


def _create_commit(
    pool: ConnectionPool, batch: list[_Record], update_state: StateUpdate | None = None
) -> PendingCommit:
    """Its records keep their serials, and may refer to those of later batches."""
    commit = PendingCommit(pool)
    commit.allows_dangling_references = True
    commit.update_state = update_state
    for oid, data, serial, blob_path, details in batch:
        commit.add_store(oid, Store(z64, data, serial, blob_path, details=details))
    return commit
