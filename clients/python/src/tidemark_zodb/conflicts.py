"""Turns what ZODB stores into writes, and merges the writes that the server refuses."""

from collections.abc import Mapping
from typing import NamedTuple

from ZODB.ConflictResolution import tryToResolveConflict
from ZODB.POSException import ConflictError, DanglingReferenceError
from ZODB.utils import z64

from tidemark_zodb.agent import NO_SNAPSHOT, Write
from tidemark_zodb.pool import ConnectionPool
from tidemark_zodb.records import (
    IDENTITY,
    RecordTransform,
    encode_record,
    find_blob_oid,
    find_references,
)
from tidemark_zodb.revisions import Revision, RevisionReader, to_revision
from tidemark_zodb.serials import MAX_TID, to_serial, to_tid

_IMPOSSIBLE_TID = 1


class Store(NamedTuple):
    """The arguments of ``IStorage.store``, after any wrapper's transformation."""

    read_serial: bytes
    record: bytes | None  # None deletes the object.
    imported_serial: bytes | None = None
    # A blob has either a file to upload, or the OID of bytes that are saved already.
    blob_path: str | None = None
    blob_oid: bytes | None = None
    # The TID that must be current, where the serial does not tell it.
    read_tid: int | None = None
    # The result of ``encode_stored_details``, if it is not that of the commit's own details.
    details: bytes | None = None


class _MergeInput:
    """What ``tryToResolveConflict`` needs of a storage.

    That function reports every exception as a conflict, so the revisions are loaded beforehand.
    """

    def __init__(self, transform: RecordTransform, *revisions: Revision) -> None:
        self._crs_transform_record_data, self._crs_untransform_record_data = transform
        self._records = {revision.serial: revision.record for revision in revisions}

    def loadSerial(self, oid: bytes, serial: bytes) -> bytes:
        return self._records[serial]


class WriteBuilder:
    """Builds the writes of a transaction that began at ``start_time`` and read ``snapshot``."""

    def __init__(
        self,
        pool: ConnectionPool,
        snapshot: bytes = NO_SNAPSHOT,
        transform: RecordTransform = IDENTITY,
        start_time: float | None = None,
    ) -> None:
        self._pool = pool
        self._revisions = RevisionReader(pool)
        self.snapshot = snapshot
        self.start_time = start_time
        self._transform = transform

    def create_write(self, oid: bytes, store: Store) -> Write:
        read_tid = store.read_tid
        if read_tid is None:
            read_tid = self.find_read_tid(oid, store.read_serial)
        return self._encode_write(read_tid, store)

    def find_read_tid(self, oid: bytes, serial: bytes) -> int:
        """Return the TID that must be current if ``serial`` is."""
        tid = to_tid(serial)
        if tid < 1 << 60 and to_serial(tid) == serial:
            return tid
        # No commit has this serial, but an imported revision may.
        current = self.find_current(oid)
        return current.start_tid if current and current.serial == serial else _IMPOSSIBLE_TID

    def find_current(self, oid: bytes) -> Revision | None:
        return self._revisions.find_at(oid, MAX_TID)

    def merge_write(self, oid: bytes, store: Store, current: Revision | None) -> Write:
        """Return ``store`` merged with ``current``, or raise ``ConflictError``."""
        base = None if store.read_serial == z64 else self._find_base(oid, store.read_serial)
        if base is None or current is None or store.record is None or current.blob_oid:
            serials = current.serial if current else z64, store.read_serial
            data = store.record and self._transform.untransform(store.record)
            raise ConflictError(oid=oid, serials=serials, data=data)
        merge_input = _MergeInput(self._transform, base, current)
        record = tryToResolveConflict(merge_input, oid, current.serial, base.serial, store.record)
        return self._encode_write(current.start_tid, Store(store.read_serial, record))

    def merge_records(self, oid: bytes, base: Revision, current: bytes, new: bytes) -> bytes:
        """Apply the change from ``base`` to ``new`` to ``current``, or raise ``ConflictError``."""
        merge_input = _MergeInput(self._transform, base)
        record: bytes = tryToResolveConflict(merge_input, oid, z64, base.serial, new, current)
        return record

    def find_references(self, record: bytes) -> list[bytes] | None:
        """Return None if ``record`` cannot be parsed."""
        return find_references(self._transform.untransform(record))

    def check_new_references(self, writes: Mapping[bytes, Write]) -> None:
        """Refuse a reference to an absent object, unless a written object already had it.

        The server knows less: it has no reference list of an older release's records, and takes a
        reference that moves to another object, as in the split of a bucket, for a new one.
        A caller without a snapshot, which is no connection, may store a parent before its child.
        """
        accepted_oids = set(writes)
        for oid, write in writes.items():
            if write.read_tid and (current := self.find_current(oid)):
                accepted_oids.update(self.find_references(current.record) or ())
        for oid, write in writes.items():
            blob_oid = find_blob_oid(write.stored_bytes or b"")
            for target in write.referenced_oids or ():
                if target not in accepted_oids and self._is_dangling(target, target == blob_oid):
                    raise DanglingReferenceError(oid, target)
                accepted_oids.add(target)

    def _is_dangling(self, oid: bytes, is_blob: bool) -> bool:
        """The agent reports the bytes of an existing blob as an object that has never existed."""
        stored_bytes, start_tid, _ = self._revisions.load_version(oid, MAX_TID)
        must_exist = self.snapshot != NO_SNAPSHOT and not is_blob
        return stored_bytes is None and (start_tid > 0 or must_exist)

    def _find_base(self, oid: bytes, serial: bytes) -> Revision | None:
        if self.snapshot != NO_SNAPSHOT:
            # The snapshot pins the revision, however far below the horizon it starts.
            version = self._pool.call(lambda connection: connection.load(oid, self.snapshot))
            revision = to_revision(version)
            if revision is not None and revision.serial == serial:
                return revision
        return self._revisions.find_by_serial(oid, serial)

    def _encode_write(self, read_tid: int, store: Store) -> Write:
        if store.record is None:
            return Write(read_tid, None)
        referenced_oids = self.find_references(store.record)
        if store.blob_oid is not None:
            referenced_oids = [store.blob_oid]
        elif store.blob_path is not None:
            referenced_oids = []
        # The agent fills in the OID of an upload.
        blob_oid = z64 if store.blob_path else store.blob_oid
        stored_bytes = encode_record(store.record, store.imported_serial, blob_oid)
        return Write(read_tid, stored_bytes, referenced_oids, store.blob_path)
