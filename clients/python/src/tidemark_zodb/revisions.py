"""Reads an object's revisions outside a snapshot."""

from collections.abc import Iterator
from typing import NamedTuple

from ZODB.Connection import TransactionMetaData
from ZODB.POSException import POSKeyError, ReadConflictError

from tidemark_zodb.agent import NO_SNAPSHOT, Version
from tidemark_zodb.metadata import decode_details
from tidemark_zodb.pool import ConnectionPool
from tidemark_zodb.records import decode_record
from tidemark_zodb.serials import MAX_TID, to_serial, to_tid


class Revision(NamedTuple):
    record: bytes
    serial: bytes
    start_tid: int


def to_revision(version: Version) -> Revision | None:
    stored_bytes, start_tid, _ = version
    if stored_bytes is None:
        return None
    return Revision(*decode_record(stored_bytes, start_tid), start_tid)


class RevisionReader:
    """Reads from the history of ``snapshot``, or from the current one without a snapshot."""

    def __init__(self, pool: ConnectionPool, snapshot: bytes = NO_SNAPSHOT) -> None:
        self._snapshot = snapshot
        self._pool = pool

    def load_current(self, oid: bytes) -> Revision:
        revision = self.find_at(oid, MAX_TID)
        if revision is None:
            raise POSKeyError(oid)
        return revision

    def find_at(self, oid: bytes, tid: int) -> Revision | None:
        return to_revision(self._load_version(oid, tid))

    def load_with_end(self, oid: bytes, tid: int) -> tuple[bytes, bytes, bytes | None] | None:
        """Return what ``IStorage.loadBefore`` does for the revision that covers ``tid``."""
        stored_bytes, start_tid, end_tid = self._load_version(oid, tid)
        # The cache may know a shorter range than the true one.
        while end_tid != MAX_TID:
            _, next_start_tid, next_end_tid = self._load_version(oid, end_tid)
            if next_start_tid != start_tid:
                break
            end_tid = next_end_tid
        if stored_bytes is not None:
            end_serial = None if end_tid == MAX_TID else to_serial(end_tid)
            return *decode_record(stored_bytes, start_tid), end_serial
        if end_tid == MAX_TID:
            raise POSKeyError(oid)
        return None

    def find_by_serial(self, oid: bytes, serial: bytes) -> Revision | None:
        """Return the revision with ``serial``, if it is retained."""
        try:
            revision = self.find_at(oid, to_tid(serial))
        except ReadConflictError:
            revision = None
        if revision is None:
            # The revision may be imported, or may start below the horizon and end above it.
            older = (each for each in self.iterate_history(oid) if each.serial <= serial)
            revision = next(older, None)
        return revision if revision is not None and revision.serial == serial else None

    def iterate_history(self, oid: bytes) -> Iterator[Revision]:
        """Yield the retained revisions, newest first."""
        tid = MAX_TID
        try:
            while revision := self.find_at(oid, tid):
                yield revision
                tid = revision.start_tid - 1
        except ReadConflictError:
            return

    def find_transaction(self, tid: int) -> TransactionMetaData:
        """Return the user, description and extension of a commit, as far as they are retained."""
        return decode_details(
            self._pool.call(lambda connection: connection.find_commit(tid, self._snapshot))
        )

    def _load_version(self, oid: bytes, tid: int) -> Version:
        return self._pool.call(lambda connection: connection.load_at(oid, tid, self._snapshot))
