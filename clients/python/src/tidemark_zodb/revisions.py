"""Reads an object's revisions outside a snapshot."""

import contextlib
from collections.abc import Iterator
from typing import NamedTuple

from ZODB.BaseStorage import TransactionRecord
from ZODB.POSException import POSKeyError, ReadConflictError
from ZODB.utils import p64, u64, z64

from tidemark_zodb.agent import NO_SNAPSHOT, Version
from tidemark_zodb.metadata import (
    CommitDetails,
    create_expired_transaction,
    decode_details,
    is_copied,
)
from tidemark_zodb.pool import ConnectionPool
from tidemark_zodb.records import decode_record, find_blob_oid
from tidemark_zodb.serials import MAX_TID, to_serial, to_tid
from tidemark_zodb.state import (
    MARKER_OID,
    SPLIT_MARKER_PREFIX,
    STATE_OID,
    DatabaseState,
    decode_state,
)

# The record, its serial, and the serial of the next revision if there is one.
RecordRange = tuple[bytes, bytes, bytes | None]


class Revision(NamedTuple):
    record: bytes
    serial: bytes
    start_tid: int
    blob_oid: bytes | None = None
    # No earlier than the TID at which it was read, which may be far above ``start_tid``.
    last_tid: int = MAX_TID


class Deletion(NamedTuple):
    serial: bytes
    start_tid: int


def to_revision(version: Version) -> Revision | None:
    stored_bytes, start_tid, end_tid = version
    if stored_bytes is None:
        return None
    record, serial = decode_record(stored_bytes, start_tid)
    last_tid = end_tid if end_tid == MAX_TID else end_tid - 1
    return Revision(record, serial, start_tid, find_blob_oid(stored_bytes), last_tid)


class RevisionReader:
    """Reads from the history of ``snapshot``, or from the current one without a snapshot."""

    def __init__(self, pool: ConnectionPool, snapshot: bytes = NO_SNAPSHOT) -> None:
        self._snapshot = snapshot
        self._pool = pool

    def load_state(self, tid: int = MAX_TID) -> DatabaseState:
        stored_bytes, start_tid, _ = self.load_version(STATE_OID, tid)
        return decode_state(stored_bytes, start_tid)

    def load_current(self, oid: bytes) -> Revision:
        revision = self.find_at(oid, MAX_TID)
        if revision is None:
            raise POSKeyError(oid)
        return revision

    def find_at(self, oid: bytes, tid: int) -> Revision | None:
        return to_revision(self.load_version(oid, tid))

    def load_before(self, oid: bytes, serial: bytes) -> RecordRange | None:
        """Return what ``IStorage.loadBefore`` does."""
        tid = to_tid(p64(max(u64(serial) - 1, 0)))
        if tid != MAX_TID:
            state = self.load_state()
            if tid < state.copy_end_tid or serial <= state.pack_serial:
                return self._search_before(oid, serial, state)
        stored_bytes, start_tid, end_tid = self.load_version(oid, tid)
        # The cache may know a shorter range than the true one.
        while end_tid != MAX_TID:
            _, next_start_tid, next_end_tid = self.load_version(oid, end_tid)
            if next_start_tid != start_tid:
                break
            end_tid = next_end_tid
        if stored_bytes is not None:
            end_serial = None if end_tid == MAX_TID else to_serial(end_tid)
            return *decode_record(stored_bytes, start_tid), end_serial
        if end_tid == MAX_TID:
            raise POSKeyError(oid)
        return None

    def _search_before(self, oid: bytes, serial: bytes, state: DatabaseState) -> RecordRange | None:
        """Compare serials, where a TID does not select the revision."""
        end_serial = None
        exists_later = False
        for entry in self._iterate_until_horizon(oid, state):
            if entry.serial < serial and isinstance(entry, Revision):
                return entry.record, entry.serial, end_serial
            if entry.serial < serial:
                break
            end_serial = entry.serial
            exists_later |= isinstance(entry, Revision)
        if not exists_later:
            raise POSKeyError(oid)
        if end_serial is not None and end_serial <= state.pack_serial:
            raise ReadConflictError("The revision was removed by a pack or an import", oid=oid)
        return None

    def find_by_serial(self, oid: bytes, serial: bytes) -> Revision | None:
        """Return the revision with ``serial``, if it is retained."""
        entry: Revision | Deletion | None = None
        if serial > self.load_state().pack_serial:
            with contextlib.suppress(ReadConflictError):
                entry = self.find_at(oid, to_tid(serial))
        if entry is None or entry.serial != serial:
            # The revision may be copied, or may start below the horizon and end above it.
            older = (each for each in self.iterate_history(oid) if each.serial <= serial)
            entry = next(older, None)
        return entry if isinstance(entry, Revision) and entry.serial == serial else None

    def find_including_packed(self, oid: bytes, serial: bytes) -> Revision | None:
        """Return the revision with ``serial``, also after a pack, or None if there never was one.

        Raise ``ReadConflictError`` if the servers' history no longer tells.
        """
        with contextlib.suppress(ReadConflictError):
            revision = self.find_at(oid, to_tid(serial))
            if revision is not None and revision.serial == serial:
                return revision
        for version in self._iterate_versions(oid):
            revision = to_revision(version)
            if revision is not None and revision.serial <= serial:
                return revision if revision.serial == serial else None
        return None

    def _iterate_versions(self, oid: bytes) -> Iterator[Version]:
        """Yield the versions, newest first. Raise ``ReadConflictError`` at the horizon."""
        tid = MAX_TID
        while (version := self._load_complete_version(oid, tid))[1]:
            yield version
            tid = version[1] - 1

    def _load_complete_version(self, oid: bytes, tid: int) -> Version:
        """The servers refuse a TID between the parts of a split transaction; read before it."""
        try:
            return self.load_version(oid, tid)
        except ReadConflictError:
            if (earlier_tid := self.find_tid_before_split(tid)) == tid:
                raise
        return self.load_version(oid, earlier_tid)

    def find_tid_before_split(self, tid: int) -> int:
        """Return ``tid``, or the last TID before the split transaction that is unfinished there."""
        while True:
            marker, start_tid, _ = self.load_version(MARKER_OID, tid)
            if marker is None or not marker.startswith(SPLIT_MARKER_PREFIX):
                return tid
            tid = start_tid - 1

    def iterate_history(self, oid: bytes) -> Iterator[Revision | Deletion]:
        """Yield the retained revisions and deletions, newest first."""
        state = self.load_state()
        with contextlib.suppress(ReadConflictError):
            yield from self._iterate_until_horizon(oid, state)

    def _iterate_until_horizon(
        self, oid: bytes, state: DatabaseState
    ) -> Iterator[Revision | Deletion]:
        """Raise ``ReadConflictError`` at the horizon. A collected object has no history."""
        later_serial = None
        for version in self._iterate_versions(oid):
            start_tid = version[1]
            entry: Revision | Deletion | None = to_revision(version)
            if entry is None:
                details = self.find_commit(start_tid) or CommitDetails()
                if details.is_collection():
                    return
                entry = Deletion(decode_details(details, start_tid).tid, start_tid)
            if entry.serial != later_serial:  # A corrected reference list keeps the serial.
                yield entry
            if entry.serial <= state.pack_serial:
                return
            later_serial = entry.serial

    def is_collected(self, oid: bytes, tid: int) -> bool:
        stored_bytes, start_tid, _ = self.load_version(oid, tid)
        details = self.find_commit(start_tid) if stored_bytes is None and start_tid > 0 else None
        return details is not None and details.is_collection()

    def is_deleted_blob_part(self, oid: bytes, deletion_tid: int, state: DatabaseState) -> bool:
        """Return whether the deleted object is known to have held a blob's bytes, not a record."""
        if z64 < state.first_blob_oid <= oid and deletion_tid <= state.copy_end_tid:
            return True
        with contextlib.suppress(ReadConflictError):
            # The agent reports an existing part as an object that never exists at any TID.
            return self.load_version(oid, deletion_tid - 1) == (None, 0, MAX_TID)
        return False

    def find_transaction(
        self, oid: bytes, entry: Revision | Deletion, before_import: bool = False
    ) -> TransactionRecord:
        """Return the transaction of a revision, or one that is marked as expired.

        ``tidemark import`` gives the records of many transactions one serial. With
        ``before_import``, the result has the fields that this record had in the export.
        """
        tids = dict.fromkeys((entry.start_tid, to_tid(entry.serial)))
        logged = None
        for tid in tids:
            details = self.find_commit(tid)
            if details is not None and (fields := decode_details(details, tid)).tid == entry.serial:
                if not (before_import and details.is_import()):
                    return fields
                logged = fields
        if isinstance(entry, Revision) and (stored := self._load_details(oid, entry)):
            details_tid, metadata = stored
            commit_tids = tids if is_copied(metadata) else [details_tid]
            candidates = [decode_details(CommitDetails("", metadata), tid) for tid in commit_tids]
            # ``tidemark undo`` restores a record under a new serial, with its earlier details.
            if (
                not metadata
                or any(fields.tid == entry.serial for fields in candidates)
                or (before_import and min(tids) <= self.load_version(MARKER_OID, MAX_TID)[1])
            ):
                candidates[0].tid = entry.serial
                return candidates[0]
        return logged or create_expired_transaction(entry.serial)

    def _load_details(self, oid: bytes, revision: Revision) -> tuple[int, bytes] | None:
        tids = (
            revision.start_tid,
            max(revision.start_tid, self.find_tid_before_split(revision.last_tid)),
        )
        return self._pool.call(
            lambda connection: connection.load_details(oid, *tids, self._snapshot)
        )

    def find_commit(self, tid: int) -> CommitDetails | None:
        return self._pool.call(lambda connection: connection.find_commit(tid, self._snapshot))

    def load_version(self, oid: bytes, tid: int) -> Version:
        return self._pool.call(lambda connection: connection.load_at(oid, tid, self._snapshot))
