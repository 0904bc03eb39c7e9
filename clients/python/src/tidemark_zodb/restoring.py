"""Commits transactions that another storage has saved, under their own serials."""

import contextlib
import copy
import itertools
from collections.abc import Iterable, Iterator
from typing import Any

from ZODB.blob import is_blob_record
from ZODB.Connection import TransactionMetaData
from ZODB.interfaces import IStorageIteration
from ZODB.POSException import POSKeyError, StorageError, StorageTransactionError, Unsupported
from ZODB.utils import oid_repr, p64, readable_tid_repr, u64, z64

from tidemark_zodb.agent import MAX_CLAIMED_OID, Write
from tidemark_zodb.batches import split_batches
from tidemark_zodb.callers import find_copy_source
from tidemark_zodb.commit import PendingCommit, commit_state, commit_stores
from tidemark_zodb.conflicts import Store, WriteBuilder
from tidemark_zodb.metadata import CommitDetails, encode_copied_details, encode_stored_details
from tidemark_zodb.oids import BLOB_OID_DISTANCE, MOVED_BLOB_OID_DISTANCE
from tidemark_zodb.pool import ConnectionPool, Endpoint
from tidemark_zodb.records import (
    IDENTITY,
    RecordTransform,
    find_references,
    find_weak_references,
    starts_like_pickle,
)
from tidemark_zodb.revisions import RevisionReader
from tidemark_zodb.scans import PinnedSnapshot, prefetch_objects
from tidemark_zodb.serials import MAX_TID
from tidemark_zodb.state import (
    IMPORT_LABEL,
    MARKER_OID,
    SPLIT_MARKER_PREFIX,
    STATE_OID,
    DatabaseState,
    decode_state,
    encode_state,
)

# After a database's first commit, the servers refuse a claim above about 2^29. For a source with
# higher OIDs than this one, the blobs' OIDs are therefore reserved before that commit.
_MAX_LATE_RESERVATION_OID = 2**27

_MAX_UNSPLIT_BYTES = 128 << 20
_MAX_UNSPLIT_OBJECTS = 500_000


def load_copy_state(revisions: RevisionReader) -> tuple[DatabaseState, bytes | None]:
    """Return the state, and the serial of a split transaction that is partly saved."""
    marker, start_tid, _ = revisions.load_version(MARKER_OID, MAX_TID)
    if marker is None or not marker.startswith(SPLIT_MARKER_PREFIX):
        return revisions.load_state(), None
    fields = marker[len(SPLIT_MARKER_PREFIX) :]
    return decode_state(fields[8:], start_tid), fields[:8]


def has_objects(endpoint: Endpoint) -> bool:
    """Return whether the database has ever had a record."""
    with contextlib.closing(PinnedSnapshot(endpoint)) as snapshot:
        return next(snapshot.scan_oids(), None) is not None


def reserve_blob_oids(pool: ConnectionPool) -> bytes:
    """Skip the OIDs that a source may still issue, and return the next one."""
    next_oid = pool.call(lambda connection: connection.get_oid_limit()) + BLOB_OID_DISTANCE
    pool.call(lambda connection: connection.claim_oids(next_oid - 1))
    first_blob_oid: bytes = p64(next_oid)
    return first_blob_oid


def _check_is_copying(state: DatabaseState) -> None:
    if not state.is_copying:
        raise StorageTransactionError(
            "The database has commits of its own, after which the server assigns transaction"
            " IDs; copy into a new database"
        )


def _check_position(state: DatabaseState, previous_serial: bytes) -> None:
    if state.copied_serial < previous_serial:
        raise StorageTransactionError(
            "The database was restored or rolled back, and lacks the copied transaction"
            f" {readable_tid_repr(previous_serial)}; continue incrementally from lastTransaction()"
        )


class CopiedCommit(PendingCommit):
    """Overwrites the current revisions, and advances the copy's serial in the same commit.

    A transaction above the limits of a commit is saved in parts, between which the import marker
    keeps the database out of service. All but the last part are saved by the vote.

    ``previous_serial`` is the last transaction that the caller knows the database to have.
    """

    def __init__(
        self,
        pool: ConnectionPool,
        transaction: TransactionMetaData,
        serial: bytes,
        status: str,
        previous_serial: bytes,
    ) -> None:
        super().__init__(pool)
        self._previous_serial = previous_serial
        self.serial = serial
        self._copied_details = encode_copied_details(transaction, serial, status)
        self.allows_dangling_references = self.overwrites = True
        self._state, unfinished_serial = load_copy_state(RevisionReader(pool))
        self._is_resumed = unfinished_serial is not None
        if unfinished_serial not in (None, serial):
            raise StorageError(
                f"The copy of transaction {readable_tid_repr(unfinished_serial)} is unfinished;"
                " continue with that one"
            )
        _check_position(self._state, previous_serial)
        if not self._state.is_copying and not has_objects(pool.endpoint):
            self._state = start_copy(pool)
        self._check_state(self._state)

    def add_store(self, oid: bytes, store: Store) -> None:
        self.stores[oid] = store._replace(read_serial=z64, imported_serial=self.serial)

    def vote(self, builder: WriteBuilder, details: CommitDetails, may_merge_later: bool) -> None:
        self._separate_blob_oids()
        size_bytes = sum(len(store.record or b"") for store in self.stores.values())
        details = self._copied_details
        if size_bytes > _MAX_UNSPLIT_BYTES or len(self.stores) > _MAX_UNSPLIT_OBJECTS:
            details = details._replace(label=IMPORT_LABEL)
            builder = self._bind_to_history(builder)
            self._commit_leading_parts(builder, details)
        else:
            self._find_read_tids()
            self.update_state = self._advance_state
        super().vote(builder, details, may_merge_later)

    def _check_state(self, state: DatabaseState) -> None:
        _check_position(state, self._previous_serial)
        _check_is_copying(state)
        if self.serial <= state.copied_serial:
            raise StorageTransactionError(
                f"Transaction {readable_tid_repr(self.serial)} does not follow the last copied one,"
                f" {readable_tid_repr(state.copied_serial)}; continue the copy incrementally"
            )

    def _advance_state(self, state: DatabaseState) -> DatabaseState:
        self._check_state(state)
        return state._replace(copied_serial=self.serial, has_verified_references=False)

    def _separate_blob_oids(self) -> None:
        highest_oid = max(self.stores, default=z64)
        if z64 < self._state.first_blob_oid <= highest_oid:
            self._move_blob_oids(highest_oid)
        if self._state.first_blob_oid != z64:
            # After a restart, each higher claim among the reserved OIDs would wait for 3.3 s.
            last_oid = u64(self._state.first_blob_oid) - 1
            self._pool.call(lambda connection: connection.claim_oids(last_oid))
        has_blob = encode_stored_details(self._copied_details) or any(
            store.blob_path for store in self.stores.values()
        )
        if has_blob and self._state.first_blob_oid == z64:
            self._pool.call(lambda connection: connection.claim_oids(u64(highest_oid)))
            self._store_first_blob_oid(reserve_blob_oids(self._pool))

    def _move_blob_oids(self, highest_oid: bytes) -> None:
        """Put further blobs above ``highest_oid``, if the source has jumped past the present ones.

        The state precedes the claim, since a resumed copy would take claimed OIDs for blobs.
        """
        first_oid = self._state.first_blob_oid
        end_oid = p64(self._pool.call(lambda connection: connection.get_oid_limit()))
        for oid, store in self.stores.items():
            if store.record is not None and first_oid <= oid < end_oid:
                raise StorageError(
                    f"The source has reached OID {oid_repr(oid)}, but the copy's blobs have the"
                    f" OIDs from {oid_repr(first_oid)} to {oid_repr(end_oid)}; copy into a new"
                    " database with TidemarkStorage.copyTransactionsFrom"
                )
        if highest_oid >= end_oid:
            self._store_first_blob_oid(p64(u64(highest_oid) + MOVED_BLOB_OID_DISTANCE))

    def _store_first_blob_oid(self, first_oid: bytes) -> None:
        self._state = self._state._replace(first_blob_oid=first_oid)
        if not self._is_resumed:  # Otherwise the last part stores the state.
            self._state = commit_state(
                self._pool, lambda state: state._replace(first_blob_oid=first_oid)
            )

    def _overwrite_version(self, oid: bytes, current_tid: int) -> None:
        store = self.stores.get(oid)
        if store is not None and store.record is None and store.read_tid == 0:
            # No load shows that version, so it is a blob of this copy. The source deletes its own.
            del self.stores[oid], self.writes[oid]
        else:
            super()._overwrite_version(oid, current_tid)

    def _find_read_tids(self) -> None:
        """Spare the vote a conflict for each 4,096 objects."""
        revisions = RevisionReader(self._pool)
        prefetch_objects(self._pool, list(self.stores))
        for oid, store in list(self.stores.items()):
            stored_bytes, start_tid, _ = revisions.load_version(oid, MAX_TID)
            self.stores[oid] = store._replace(read_tid=start_tid)
            is_deleted = stored_bytes is None and start_tid > 0
            if is_deleted and store.record is None:
                del self.stores[oid]  # The servers refuse a second deletion.
            elif is_deleted:
                self.undone_tids.add(start_tid)  # The source has undone that deletion.

    def _bind_to_history(self, builder: WriteBuilder) -> WriteBuilder:
        """Return a builder whose votes fail after a restore, which may have removed some parts."""
        with contextlib.closing(PinnedSnapshot(self._pool.endpoint)) as snapshot:
            state, unfinished_serial = load_copy_state(snapshot.revisions)
            self._check_state(state)
            self._is_resumed = unfinished_serial is not None
            bound_builder = copy.copy(builder)
            bound_builder.snapshot = snapshot.token
            return bound_builder

    def _commit_leading_parts(self, builder: WriteBuilder, details: CommitDetails) -> None:
        """Leave this commit with the end of the marker, and the new state."""
        marker = SPLIT_MARKER_PREFIX + self.serial + encode_state(self._state)

        def create_part(stores: Iterable[tuple[bytes, Store]]) -> PendingCommit:
            part = PendingCommit(self._pool)
            part.allows_dangling_references = part.overwrites = True
            part.stores = dict(stores)
            part.writes[MARKER_OID] = Write(0, marker, [])
            part.update_state = None
            part.min_details_oid = u64(self._state.first_blob_oid)
            return part

        # No blob can be uploaded while the marker exists, so the part that creates it has them all.
        if not self._is_resumed:
            part = create_part(item for item in self.stores.items() if item[1].blob_path)
            part.update_state = self._check_and_keep_state
            part.min_details_oid = None  # Its uploads allocate OIDs too.
            commit_stores(part, builder, details)
        # The servers refuse a second deletion, and under the marker no load reveals the first.
        deleted_oids = (oid for oid, store in self.stores.items() if store.record is None)
        for oids in split_batches(deleted_oids, len):
            part = create_part([])
            part.writes.update(dict.fromkeys(oids, Write(0, b"", [])))
            commit_stores(part, builder, details)
        records = (item for item in self.stores.items() if not item[1].blob_path)
        for batch in split_batches(records, lambda item: len(item[1].record or b"")):
            commit_stores(create_part(batch), builder, details)
        self.stores = {}
        self.update_state = None
        self.writes[MARKER_OID] = Write(0, None)
        self.writes[STATE_OID] = Write(0, encode_state(self._advance_state(self._state)), [])

    def _check_and_keep_state(self, state: DatabaseState) -> DatabaseState:
        self._check_state(state)
        return state


def start_copy(pool: ConnectionPool, first_blob_oid: bytes = z64) -> DatabaseState:
    """Make a database without records accept copied transactions."""

    def begin_copying(state: DatabaseState) -> DatabaseState:
        if has_objects(pool.endpoint):  # A commit since the caller's check conflicts with this one.
            return state
        return state._replace(
            is_copying=True, first_blob_oid=max(state.first_blob_oid, first_blob_oid)
        )

    return commit_state(pool, begin_copying)


def copy_transactions(
    source: IStorageIteration,
    pool: ConnectionPool,
    transform: RecordTransform,
    previous_serial: bytes,
) -> bytes:
    """Commit each transaction of the storage ``source`` with its blobs; return the last serial."""
    state, _ = load_copy_state(RevisionReader(pool))
    _check_position(state, previous_serial)
    if _is_new_database(pool):
        _claim_source_oids(source, pool, transform)
    else:
        # After an ordinary commit, an incremental source may yield nothing that could be refused.
        _check_is_copying(state)
        if state.first_blob_oid == z64:
            # One wait for the pools of a new primary then covers what an earlier run has claimed.
            pool.call(lambda connection: connection.claim_oids(connection.get_oid_limit() - 1))
    builder = WriteBuilder(pool, transform=transform)
    oids_without_file = set()
    with _open_transactions(source) as transactions:
        for transaction in transactions:
            commit = CopiedCommit(
                pool, transaction, transaction.tid, transaction.status, previous_serial
            )
            for record in transaction:
                blob_path = None
                oids_without_file.discard(record.oid)
                pickles = transform.untransform(record.data) if record.data else b""
                if is_blob_record(pickles):
                    try:
                        blob_path = source.loadBlob(record.oid, record.tid)
                    except POSKeyError:  # A pack may have removed the file of a replaced revision.
                        oids_without_file.add(record.oid)
                elif pickles and not starts_like_pickle(pickles):
                    blob_path = _find_blob_path(source, record.oid, record.tid)
                commit.add_store(record.oid, Store(z64, record.data, blob_path=blob_path))
            commit_stores(commit, builder, CommitDetails())
            previous_serial = transaction.tid
    if oids_without_file:
        raise StorageError(
            f"All transactions are copied, but the source has no file for {len(oids_without_file)}"
            f" current blobs, such as {oid_repr(min(oids_without_file))}. If it was packed during"
            " the copy, continue incrementally; otherwise check its blob directory"
        )
    return previous_serial


def _find_blob_path(source: IStorageIteration, oid: bytes, serial: bytes) -> str | None:
    """Only a file in ``source`` shows that a compressed or encrypted record is a blob's."""
    try:
        blob_path: str = source.loadBlob(oid, serial)
    except POSKeyError:
        return None
    except (AttributeError, TypeError, Unsupported):
        return None  # MappingStorage, and FileStorage and ZEO without a blob directory.
    return blob_path


def prepare_copy_loop(pool: ConnectionPool) -> None:
    """Claim the source's OIDs if one of ZODB's copy loops is starting to fill a new database."""
    source = find_copy_source()
    # Only a storage is certain to have iterators that are independent of the running one.
    if hasattr(source, "lastTransaction") and _is_new_database(pool):
        # The destination's wrappers have not transformed the source's records.
        _claim_source_oids(source, pool, IDENTITY)


def _is_new_database(pool: ConnectionPool) -> bool:
    state, unfinished_serial = load_copy_state(RevisionReader(pool))
    return (
        state.copied_serial == z64 and unfinished_serial is None and not has_objects(pool.endpoint)
    )


def _claim_source_oids(
    source: IStorageIteration, pool: ConnectionPool, transform: RecordTransform
) -> None:
    """Only a new database accepts a distant OID, and the blobs' OIDs must lie above them all."""
    if isinstance(source, Iterator):  # A scan would exhaust a source such as a FileIterator.
        return
    highest_oid = u64(_find_highest_oid(source, transform))
    pool.call(lambda connection: connection.claim_oids(highest_oid))
    if (
        _MAX_LATE_RESERVATION_OID < highest_oid < u64(MAX_CLAIMED_OID) - BLOB_OID_DISTANCE
        and RevisionReader(pool).load_state().first_blob_oid == z64
    ):
        start_copy(pool, reserve_blob_oids(pool))


def _find_highest_oid(source: IStorageIteration, transform: RecordTransform) -> bytes:
    """It includes the targets of weak references, which a pack of ``source`` may have deleted."""
    highest_oid: bytes = z64
    with _open_transactions(source) as transactions:
        for record in itertools.chain.from_iterable(transactions):
            pickles = transform.untransform(record.data) if record.data else b""
            is_parsable = find_references(pickles) is not None
            targets = find_weak_references(pickles) if is_parsable else []
            claimable_oids = (target for target in targets if target <= MAX_CLAIMED_OID)
            highest_oid = max(highest_oid, record.oid, *claimable_oids)
    return highest_oid


@contextlib.contextmanager
def _open_transactions(source: IStorageIteration) -> Iterator[Iterator[Any]]:
    transactions = source.iterator()
    try:
        yield transactions
    finally:
        if hasattr(transactions, "close"):  # It is optional in IStorageIteration.
            transactions.close()
