"""``iterator`` and ``record_iternext``: the transactions and the current records of a database."""

import contextlib
import itertools
from collections.abc import Generator, Iterator

from ZODB.BaseStorage import DataRecord, TransactionRecord
from ZODB.utils import maxtid, p64, u64, z64

from tidemark_zodb.commit_log import find_base_tid, iterate_commits
from tidemark_zodb.metadata import decode_details
from tidemark_zodb.pool import ConnectionPool, Endpoint
from tidemark_zodb.revisions import Revision, RevisionReader, to_revision
from tidemark_zodb.scans import PinnedSnapshot, prefetch_objects
from tidemark_zodb.serials import MAX_TID, to_serial, to_tid

# The horizon may pass a TID before the servers learn of its pin.
_HORIZON_MARGIN_MICROSECONDS = 5_000_000

_SCAN_PAGE_OIDS = 4096


class Transaction(TransactionRecord):
    """A transaction with its records, which can be iterated repeatedly."""

    def __init__(self, fields: TransactionRecord, records: list[DataRecord]) -> None:
        super().__init__(
            fields.tid, fields.status, fields.user, fields.description, fields.extension_bytes
        )
        self._records = records

    def __iter__(self) -> Iterator[DataRecord]:
        return iter(self._records)


def open_iterator(
    endpoint: Endpoint, start: bytes | None, stop: bytes | None
) -> Generator[Transaction, None, None]:
    """Yield the transactions from ``start`` to ``stop``, inclusive, that are saved at this call."""
    transactions = _iterate_transactions(PinnedSnapshot(endpoint), start or z64)
    return _limit_transactions(transactions, stop or maxtid)


def _limit_transactions(
    transactions: Generator[Transaction, None, None], stop: bytes
) -> Generator[Transaction, None, None]:
    with contextlib.closing(transactions):
        yield from itertools.takewhile(lambda transaction: transaction.tid <= stop, transactions)


def _iterate_transactions(
    snapshot: PinnedSnapshot, start: bytes
) -> Generator[Transaction, None, None]:
    with contextlib.closing(snapshot):
        last_tid = snapshot.tid
        base_tid = find_base_tid(snapshot.pool, snapshot.token)
        if horizon_tid := snapshot.pool.call(lambda connection: connection.get_horizon_tid()):
            base_tid = max(base_tid, horizon_tid + _HORIZON_MARGIN_MICROSECONDS)
        base_tid = min(base_tid, last_tid)
        # No transaction has a serial above that of its commit.
        after_tid = min(last_tid, max(base_tid, to_tid(start) - 1))
        snapshot.move_to(after_tid)
        if base_tid > 0 and start <= to_serial(base_tid):
            yield from iterate_state(snapshot, start, "p")
        revisions = snapshot.revisions
        for commit in iterate_commits(snapshot.pool, snapshot.token, after_tid, last_tid):
            fields = decode_details(commit.details, commit.tid)
            if fields.tid < start:
                continue
            prefetch_objects(snapshot.pool, commit.oids)
            records = []
            for oid in commit.oids:
                if revision := revisions.find_at(oid, commit.tid):
                    records.append(DataRecord(oid, fields.tid, revision.record, None))
                elif revisions.find_at(oid, commit.tid - 1):  # Otherwise it is part of a blob.
                    records.append(DataRecord(oid, fields.tid, None, None))
            yield Transaction(fields, records)


def iterate_state(snapshot: PinnedSnapshot, start: bytes, status: str) -> Iterator[Transaction]:
    """Yield the records with serials from ``start`` on, grouped by their serials, in order.

    A reader that has a ``start`` may hold older revisions, so it also gets the deletions since.
    """
    state = snapshot.revisions.load_state(snapshot.tid)
    keys = []
    for oid, version in snapshot.load_versions(snapshot.scan_oids()):
        if version[2] != MAX_TID and snapshot.revisions.is_collected(oid):
            continue
        if revision := to_revision(version):
            serial = revision.serial
        elif (deletion_tid := version[1]) and start != z64:
            is_copied = deletion_tid <= state.copy_end_tid
            serial = state.copied_serial if is_copied else to_serial(deletion_tid)
        else:
            continue
        if serial >= start:
            keys.append(serial + oid)
    keys.sort()
    versions = snapshot.load_versions(key[8:] for key in keys)
    for serial, group in itertools.groupby(keys, key=lambda key: key[:8]):
        records, start_tid = [], 0
        for _, (oid, version) in zip(group, versions, strict=False):
            revision, start_tid = to_revision(version), version[1]
            records.append(DataRecord(oid, serial, revision.record if revision else None, None))
        fields = snapshot.revisions.find_transaction(serial, start_tid)
        fields.status = status
        yield Transaction(fields, records)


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
