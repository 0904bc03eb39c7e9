"""``iterator`` and ``record_iternext``: the transactions and the current records of a database."""

import bisect
import contextlib
import itertools
from collections.abc import Generator, Iterator
from dataclasses import dataclass
from typing import cast

from persistent.mapping import PersistentMapping
from ZODB.BaseStorage import DataRecord, TransactionRecord
from ZODB.interfaces import IStorageTransactionInformation
from ZODB.POSException import ReadConflictError, StorageError
from ZODB.serialize import ObjectWriter
from ZODB.utils import maxtid, oid_repr, p64, readable_tid_repr, u64, z64
from zope.interface import implementer

from tidemark_zodb.agent import Commit
from tidemark_zodb.commit_log import find_base_tid, iterate_commits
from tidemark_zodb.metadata import decode_details
from tidemark_zodb.pool import ConnectionPool, Endpoint
from tidemark_zodb.records import RecordTransform, find_references, find_weak_references
from tidemark_zodb.revisions import Deletion, Revision, RevisionReader, to_revision
from tidemark_zodb.scans import PinnedSnapshot, prefetch_objects
from tidemark_zodb.serials import MAX_TID, to_serial, to_tid
from tidemark_zodb.state import MARKER_OID, DatabaseState

# The horizon may pass a TID before the servers learn of its pin.
_HORIZON_MARGIN_MICROSECONDS = 5_000_000

_SCAN_PAGE_OIDS = 4096


@dataclass
class IteratedRange:
    """The serials of which a storage's last complete iterator with a start has yielded all."""

    first_serial: bytes = maxtid
    last_serial: bytes = z64


class Transaction(TransactionRecord):
    """A transaction with its records, which can be iterated repeatedly."""

    def __init__(self, fields: TransactionRecord, records: list[DataRecord]) -> None:
        super().__init__(
            fields.tid, fields.status, fields.user, fields.description, fields.extension_bytes
        )
        self._records = records

    def __iter__(self) -> Iterator[DataRecord]:
        return iter(self._records)


@implementer(IStorageTransactionInformation)
class _DeferredTransaction:
    """The next of ``transactions``, which is read on its first use."""

    def __init__(self, transactions: Iterator[Transaction]) -> None:
        self._transactions = transactions
        self._transaction: Transaction | None = None

    def load_transaction(self) -> Transaction:
        if self._transaction is None:
            self._transaction = next(self._transactions, None)
        if self._transaction is None:
            raise StorageError("The iterator has failed or is closed; open another")
        return self._transaction

    def __getattr__(self, name: str) -> object:
        return getattr(self.load_transaction(), name)

    def __iter__(self) -> Iterator[DataRecord]:
        return iter(self.load_transaction())


def open_iterator(
    endpoint: Endpoint,
    start: bytes | None,
    stop: bytes | None,
    iterated: IteratedRange,
    transform: RecordTransform,
) -> Generator[Transaction, None, None]:
    """Yield the transactions from ``start`` to ``stop``, inclusive, that are saved at this call."""
    snapshot = PinnedSnapshot(endpoint)
    transactions = _iterate_transactions(
        snapshot, start or z64, stop or maxtid, iterated, transform
    )
    revisions = snapshot.revisions
    if not (start or stop) and any(
        revisions.find_at(oid, snapshot.tid) for oid in (MARKER_OID, z64)
    ):
        return _defer_first_transaction(transactions)
    return transactions


def _defer_first_transaction(
    transactions: Generator[Transaction, None, None],
) -> Generator[Transaction, None, None]:
    """zodbconvert takes one transaction to learn whether its destination has any.

    Reading the first one takes a scan of all objects, and fails while a copied transaction is
    partly saved. The generator has no ``finally``, so that one stays usable after it is closed.
    """
    first = _DeferredTransaction(transactions)
    yield cast(Transaction, first)
    first.load_transaction()
    yield from transactions


def _iterate_transactions(
    snapshot: PinnedSnapshot,
    start: bytes,
    stop: bytes,
    iterated: IteratedRange,
    transform: RecordTransform,
) -> Generator[Transaction, None, None]:
    with contextlib.closing(snapshot):
        last_tid = snapshot.tid
        _check_start(snapshot.revisions, start)
        base_tid = find_base_tid(snapshot.pool, snapshot.token, _HORIZON_MARGIN_MICROSECONDS)
        base_tid = min(base_tid, last_tid)
        # No transaction has a serial above that of its commit.
        after_tid = min(last_tid, max(base_tid, to_tid(start) - 1))
        snapshot.move_to(after_tid)
        if base_tid > 0 and start <= to_serial(base_tid):
            keys, highest_oid = list_state(snapshot, start, last_tid)
            later_index = bisect.bisect_right(keys, stop, key=lambda key: key[:8])
            if start == z64:
                _check_were_iterated(keys[later_index:], stop, iterated)
            unused_oid = None
            if later_index == len(keys):
                unused_oid = find_unused_oid(snapshot, highest_oid, last_tid)
            if unused_oid and not _may_refer_to(snapshot, keys, highest_oid, unused_oid, transform):
                unused_oid = None
            del keys[later_index:]
            yield from iterate_state(snapshot, keys, "p", unused_oid)
        state = snapshot.revisions.load_state(last_tid)
        for commit in iterate_commits(snapshot.pool, snapshot.token, after_tid, last_tid):
            fields = decode_details(commit.details, commit.tid)
            if fields.tid > stop:
                break
            if fields.tid >= start:
                yield Transaction(fields, list(_read_records(snapshot, commit, fields.tid, state)))
        if start != z64:
            iterated.first_serial, iterated.last_serial = start, min(stop, to_serial(last_tid))


def _check_were_iterated(later_keys: list[bytes], stop: bytes, iterated: IteratedRange) -> None:
    """A reader without a start expects every object that existed at ``stop``.

    zc.zodbdgc first reads the transactions after ``stop``, and needs none of their objects again.
    """
    for key in later_keys:
        if not iterated.first_serial <= key[:8] <= iterated.last_serial:
            raise ReadConflictError(
                f"The state at stop={readable_tid_repr(stop)} is no longer retained: the oldest"
                f" revision of object {oid_repr(key[8:])} is {readable_tid_repr(key[:8])}"
            )


def _read_records(
    snapshot: PinnedSnapshot, commit: Commit, serial: bytes, state: DatabaseState
) -> Iterator[DataRecord]:
    revisions = snapshot.revisions
    written = snapshot.find_revisions(commit.oids, commit.tid)
    for oid, revision in zip(commit.oids, written, strict=True):
        if revision:
            yield DataRecord(oid, serial, revision.record, None)
            continue
        deletion_tid = revisions.load_version(oid, commit.tid)[1]
        if deletion_tid and not revisions.is_deleted_blob_part(oid, deletion_tid, state):
            yield DataRecord(oid, serial, None, None)


def _check_start(revisions: RevisionReader, start: bytes) -> None:
    """Refuse a copy back to a source whose last serial is above those of later commits."""
    state = revisions.load_state()
    copied_tid = to_tid(state.copied_serial)
    if (
        state.is_copying
        or copied_tid <= state.copy_end_tid
        or u64(start) - 1 != u64(state.copied_serial)
    ):
        return
    with contextlib.suppress(ReadConflictError):
        if revisions.load_state(copied_tid).is_copying:
            return
    raise StorageError(
        f"The last copied transaction, {readable_tid_repr(state.copied_serial)}, was ahead of the"
        " servers' clock, so a start after it would skip commits; copy into a new storage"
    )


def list_state(snapshot: PinnedSnapshot, start: bytes, last_tid: int) -> tuple[list[bytes], bytes]:
    """Return serial + OID of the records from ``start`` on, sorted, and the highest OID of all.

    A reader that has a ``start`` may hold older revisions, so it also gets the deletions since.
    What was collected up to ``last_tid`` is omitted. A later pack may collect what the snapshot
    still reaches.
    """
    revisions = snapshot.revisions
    state = revisions.load_state(snapshot.tid)
    keys = []
    highest_oid = z64
    for oid, version in snapshot.load_versions(snapshot.scan_oids()):
        if version[2] <= last_tid and revisions.is_collected(oid, last_tid):
            continue
        if revision := to_revision(version):
            serial = revision.serial
        elif (deletion_tid := version[1]) and start != z64:
            # An import stores its deletions after the state.
            is_copied = state.is_copying or deletion_tid <= state.copy_end_tid
            serial = state.copied_serial if is_copied else to_serial(deletion_tid)
            if serial >= start and revisions.is_deleted_blob_part(oid, deletion_tid, state):
                continue
        else:
            continue
        highest_oid = oid
        if serial >= start:
            keys.append(serial + oid)
    keys.sort()
    return keys, highest_oid


def iterate_state(
    snapshot: PinnedSnapshot, keys: list[bytes], status: str, unused_oid: bytes | None
) -> Iterator[Transaction]:
    """Yield the records of ``keys``, grouped by their serials.

    A FileStorage issues the OIDs above its highest record, so the last transaction stores an
    unreachable object under ``unused_oid``. A deletion would make ``record_iternext`` raise there.
    """
    versions = snapshot.load_versions(key[8:] for key in keys)
    for serial, group in itertools.groupby(keys, key=lambda key: key[:8]):
        records = []
        entry: Revision | Deletion | None = None
        for _, (oid, version) in zip(group, versions, strict=False):
            revision = to_revision(version)
            records.append(DataRecord(oid, serial, revision.record if revision else None, None))
            if revision or not isinstance(entry, Revision):
                entry_oid, entry = oid, revision or Deletion(serial, version[1])
        if unused_oid and serial == keys[-1][:8]:
            placeholder = ObjectWriter().serialize(PersistentMapping())
            records.append(DataRecord(unused_oid, serial, placeholder, None))
        assert entry is not None
        fields = snapshot.revisions.find_transaction(entry_oid, entry)
        fields.status = status
        yield Transaction(fields, records)


def find_unused_oid(snapshot: PinnedSnapshot, highest_oid: bytes, last_tid: int) -> bytes | None:
    """Return the OID after the highest one of a record, if that is deleted and above the argument.

    Return None if a commit up to ``last_tid`` has created a higher one.
    """
    revisions = snapshot.revisions
    state = revisions.load_state(snapshot.tid)
    for oid in reversed(list(snapshot.scan_oids(u64(highest_oid) + 1))):
        stored_bytes, start_tid, _ = revisions.load_version(oid, last_tid)
        if stored_bytes is not None:
            return None
        if start_tid and not revisions.is_deleted_blob_part(oid, start_tid, state):
            return p64(u64(oid) + 1) if revisions.load_version(oid, snapshot.tid)[1] else None
    return None


def _may_refer_to(
    snapshot: PinnedSnapshot,
    keys: list[bytes],
    after_oid: bytes,
    end_oid: bytes,
    transform: RecordTransform,
) -> bool:
    """Return whether another database or a record of ``keys`` may name an OID between the two."""
    if snapshot.revisions.load_state().is_mounted:
        return True
    for _, version in snapshot.load_versions(key[8:] for key in keys):
        if revision := to_revision(version):
            pickles = transform.untransform(revision.record)
            targets = find_references(pickles)
            if targets is None or any(
                after_oid < target < end_oid for target in targets + find_weak_references(pickles)
            ):
                return True
    return False


class CurrentRecords:
    """Answers ``record_iternext``. Consecutive calls share one scan. Thread-safe."""

    def __init__(self) -> None:
        # The last scan, by the OID that it has yielded last. A caller takes it out while using it.
        self._scans: dict[bytes, Iterator[bytes]] = {}

    def find_next(
        self, pool: ConnectionPool, first_oid: bytes
    ) -> tuple[bytes, Revision, bytes | None] | None:
        """Return the first current record from ``first_oid`` on, and the OID of the next one."""
        revisions = RevisionReader(pool)
        scan = self._scans.pop(first_oid, None)
        self._scans.clear()
        oids = _scan_oids(pool, first_oid) if scan is None else itertools.chain([first_oid], scan)
        for oid in oids:
            if revision := revisions.find_at(oid, MAX_TID):
                for next_oid in oids:
                    if revisions.find_at(next_oid, MAX_TID):
                        self._scans[next_oid] = scan or oids
                        return oid, revision, next_oid
                return oid, revision, None
        return None

    def close(self) -> None:
        self._scans.clear()


def _scan_oids(pool: ConnectionPool, first_oid: bytes) -> Iterator[bytes]:
    """It holds no snapshot, so a caller may take any time for each object."""
    while True:
        with contextlib.closing(PinnedSnapshot(pool.endpoint)) as snapshot:
            oids = list(itertools.islice(snapshot.scan_oids(u64(first_oid)), _SCAN_PAGE_OIDS))
        if not oids:
            return
        prefetch_objects(pool, oids)
        yield from oids
        first_oid = p64(u64(oids[-1]) + 1)
