"""One two-phase commit: its vote with conflict resolution, and its finish."""

import contextlib
import functools
import os
import time
import weakref
from collections.abc import Callable, Iterator
from operator import methodcaller

from transaction import Transaction
from ZODB.POSException import ConflictError, POSError, ReadConflictError, StorageTransactionError
from ZODB.utils import p64, u64, z64

from tidemark_zodb.agent import (
    MAX_CONFLICT_OIDS,
    NO_SNAPSHOT,
    AgentConnection,
    DanglingReference,
    VoteConflict,
    VoteOptions,
    Write,
    check_commit_limits,
)
from tidemark_zodb.callers import find_caller
from tidemark_zodb.conflicts import Store, WriteBuilder
from tidemark_zodb.errors import CommitOutcomeUnknownError, FinishFailedError, UnavailableError
from tidemark_zodb.lock_renewal import release_logged_locks, renew_logged_locks
from tidemark_zodb.metadata import STATE_LABEL, CommitDetails, encode_stored_details
from tidemark_zodb.oids import BLOB_OID_DISTANCE, skip_chosen_oids
from tidemark_zodb.pool import ConnectionPool
from tidemark_zodb.records import decode_record
from tidemark_zodb.resources import TransactionResources
from tidemark_zodb.revisions import RevisionReader
from tidemark_zodb.scans import PinnedSnapshot
from tidemark_zodb.serials import MAX_TID
from tidemark_zodb.state import STATE_OID, DatabaseState, decode_state, encode_state

_MAX_VOTES = 100
_MAX_FINISHES = 10
_MAX_VOTE_SECONDS = 60

# What ``ZODB.DB`` records when it stores the empty root.
_ROOT_CREATION = CommitDetails("initial database creation")

# A vote this large takes long enough to lose again, so its first conflict starts a reservation.
_LARGE_COMMIT_WRITES = 64

# The commit that each transaction has voted on last, in any database.
_last_voted_commits: "weakref.WeakKeyDictionary[Transaction, weakref.ref[PendingCommit]]" = (
    weakref.WeakKeyDictionary()
)


StateUpdate = Callable[[DatabaseState], DatabaseState]


class PendingCommit:
    """What ZODB has stored since ``tpc_begin``. One thread uses it at a time.

    From the vote on it owns a connection, whose end releases the vote's locks or its reservation,
    and discards its uploads.
    """

    def __init__(self, pool: ConnectionPool) -> None:
        self._pool = pool
        self.process_id = os.getpid()
        self.stores: dict[bytes, Store] = {}
        self.checks: dict[bytes, bytes] = {}
        # A vote adds those of ``stores``.
        self.writes: dict[bytes, Write] = {}
        # The stored details of ``writes`` that are not among ``stores``.
        self.details_by_oid: dict[bytes, bytes] = {}
        # The files that ``close`` deletes.
        self.temporary_paths: list[str] = []
        # Gives the database's state after this commit. None leaves it unread.
        self.update_state: StateUpdate | None = self._end_copy
        self.allows_dangling_references = False
        self.undone_tids: set[int] = set()
        # What the server cannot validate. They run after each grant, whose locks keep them true.
        self.grant_checks: list[Callable[[], None]] = []
        # Whether the writes replace any current revision.
        self.overwrites = False
        # Under the import marker the servers allocate nothing. Details then take OIDs from here on.
        self.min_details_oid: int | None = None
        self.merged_oids: set[bytes] = set()
        # What a repeated vote has merged, after tpc_vote returned ``merged_oids``.
        self.late_merged_oids: set[bytes] = set()
        self._stored_bytes = 0
        self._has_voted = False
        self._may_merge = True
        # The same transaction's next vote, in another database.
        self._next_commit: PendingCommit | None = None
        self._resources: TransactionResources | None = None
        self._details = CommitDetails()
        # The OID that ends the reference list of each record, and the writes of the details.
        self._details_oids: dict[bytes, bytes] = {}
        self._details_writes: dict[bytes, Write] = {}
        self._checked_tids: dict[bytes, int] = {}
        self._builder: WriteBuilder | None = None
        self._connection: AgentConnection | None = None
        self._commit_id = b""
        self._is_finishing = False
        # The result of a finish that an earlier database's ``tpc_finish`` has made.
        self._early_outcome: int | POSError | None = None

    def add_store(self, oid: bytes, store: Store) -> None:
        """Raise ``AgentError`` if that exceeds a limit of a commit."""
        replaced = self.stores.get(oid)
        record_bytes = len(store.record or b"")
        stored_bytes = self._stored_bytes + record_bytes - len(replaced and replaced.record or b"")
        check_commit_limits(len(self.stores) + (replaced is None), record_bytes, stored_bytes)
        self._stored_bytes = stored_bytes
        self.stores[oid] = store

    def find_record(self, oid: bytes) -> bytes | None:
        """Return the record that this commit stores for ``oid``, after any merge."""
        if oid in self.merged_oids:
            return decode_record(self.writes[oid].stored_bytes or b"", 0)[0]
        return self.stores[oid].record if oid in self.stores else None

    def vote(self, builder: WriteBuilder, details: CommitDetails, may_merge_later: bool) -> None:
        if self._builder is None:
            self._record_vote_order()
            self._resources = TransactionResources()
        self._has_voted = False
        self._may_merge = True
        self._builder = builder
        self._details = details
        for oid, store in self.stores.items():
            self.writes[oid] = builder.create_write(oid, store)
        self._checked_tids = {
            oid: builder.find_read_tid(oid, serial) for oid, serial in self.checks.items()
        }
        self._assign_details()
        self._write_state()
        self._vote_until_granted()
        self._has_voted = True
        self._may_merge = may_merge_later

    def _assign_details(self) -> None:
        # ZODB's tests of storages expect the first object after the root to get OID 1.
        has_none = self._details.is_internal() or self._details == _ROOT_CREATION
        own_details = None if has_none else encode_stored_details(self._details)
        details_by_oid = self.details_by_oid | {
            oid: details
            for oid, store in self.stores.items()
            # A list with any OID counts as complete, so an unknown one must stay empty.
            if self.writes[oid].referenced_oids is not None
            and (details := own_details if store.details is None else store.details) is not None
        }
        distinct = dict.fromkeys(filter(None, details_by_oid.values()))
        first_oid = self._allocate_oids(len(distinct)) if distinct else 0
        blob_oids = {details: p64(oid) for oid, details in enumerate(distinct, first_oid)}
        self._details_oids = {oid: blob_oids.get(each, oid) for oid, each in details_by_oid.items()}
        self._details_writes = {
            oid: Write(0, details, [], is_details=True) for details, oid in blob_oids.items()
        }

    def _allocate_oids(self, count: int) -> int:
        """Return the first of ``count`` OIDs that the commit does not write, check or reference."""
        if self.min_details_oid is not None:
            # The vote claims them.
            return max(self.min_details_oid, self._pool.call(AgentConnection.get_oid_limit))
        allocate_oids = methodcaller("allocate_oids", count)
        highest_oid = u64(max(self.stores, default=z64))
        first_oid: int = self._pool.call(allocate_oids)
        if first_oid < BLOB_OID_DISTANCE and self._has_chosen_oid(first_oid, count):
            skip_chosen_oids(self._pool, max(first_oid, highest_oid))
            first_oid = self._pool.call(allocate_oids)
        while self._uses_any_oid(first_oid, count):
            # Only the vote would claim the chosen OIDs.
            self._pool.call(lambda connection: connection.claim_oids(highest_oid))
            first_oid = self._pool.call(allocate_oids)
        return first_oid

    def _has_chosen_oid(self, first_oid: int, count: int) -> bool:
        """Return whether the caller has bypassed ``new_oid``, by OIDs that were just allocated."""
        assert self._builder is not None
        return self._uses_any_oid(first_oid, count) or (
            self._builder.snapshot == NO_SNAPSHOT
            and any(
                self.writes[oid].read_tid == 0 and not 0 < u64(oid) < first_oid
                for oid in self.stores
            )
        )

    def _uses_any_oid(self, first_oid: int, count: int) -> bool:
        oids = {p64(oid) for oid in range(first_oid, first_oid + count)}
        return any(oid in self.writes or oid in self.checks for oid in oids) or any(
            not oids.isdisjoint(write.referenced_oids or ()) for write in self.writes.values()
        )

    def _link_details(self) -> dict[bytes, Write]:
        """Return the writes to send."""
        writes = self.writes | self._details_writes
        for oid, details_oid in self._details_oids.items():
            read_tid, stored_bytes, referenced_oids, blob_path, _ = writes[oid]
            if referenced_oids is not None:
                linked_oids = [*referenced_oids, details_oid, details_oid]
                writes[oid] = Write(read_tid, stored_bytes, linked_oids, blob_path)
        return writes

    def _end_copy(self, state: DatabaseState) -> DatabaseState:
        is_mounted = state.is_mounted or self._pool.endpoint.is_mounted
        return state._replace(is_copying=False, is_mounted=is_mounted)

    def _write_state(self) -> None:
        """The first commit creates the state, so that it conflicts with the start of a copy."""
        if self.update_state is None or (self.update_state == self._end_copy and not self.stores):
            return
        revisions = RevisionReader(self._pool)
        stored_bytes, start_tid, _ = revisions.load_version(STATE_OID, MAX_TID)
        is_new = stored_bytes is None and revisions.load_version(z64, MAX_TID)[0] is None
        state = DatabaseState() if is_new else decode_state(stored_bytes, start_tid)
        new_state = self.update_state(state)
        self.writes.pop(STATE_OID, None)
        if stored_bytes is None or new_state != state or self.overwrites:
            self.writes[STATE_OID] = Write(start_tid, encode_state(new_state), [])

    def finish(self) -> int:
        """Return the commit's TID. No error that it raises is transient.

        A vote that was lost with an agent or a primary is repeated.
        """
        if isinstance(self._early_outcome, POSError):
            raise self._early_outcome
        if self._early_outcome is not None:
            return self._early_outcome
        if self._builder is None or not self._commit_id:
            raise StorageTransactionError("tpc_finish needs a successful tpc_vote")
        self._is_finishing = True
        try:
            for _ in range(_MAX_FINISHES):
                if tid := self._try_finish():
                    return tid
                self._repeat_votes()
            raise UnavailableError(f"The vote was lost {_MAX_FINISHES} times")
        except POSError as error:
            self._is_finishing = False
            if isinstance(error, CommitOutcomeUnknownError):
                raise
            raise FinishFailedError(
                f"The commit was not saved after its vote ({type(error).__name__}: {error})."
                " Other resources of the transaction may have committed; check them before a retry"
            ) from error

    def close(self) -> None:
        """Abort an unfinished vote. It is idempotent, so it can be repeated after an exception."""
        connection = self._connection
        self._abort_vote()
        is_abort_lost = self._has_voted and connection is not None and connection.is_broken
        if (self._is_finishing or is_abort_lost) and self.process_id == os.getpid():
            # An interrupted finish may be in flight. It must not take effect after the next
            # snapshot, from which the application learns whether it was saved.
            may_be_saved = self._is_finishing and self._commit_id and self.writes
            with contextlib.suppress(CommitOutcomeUnknownError):
                is_saved = may_be_saved and resolve_commit(self._pool, self._commit_id)
                if not is_saved and self._resources and self._resources.logged_locks_id:
                    release_logged_locks(self._pool.endpoint, self._resources.logged_locks_id)
            self._is_finishing = False
        self.delete_temporary_files()

    def delete_temporary_files(self) -> None:
        while self.temporary_paths and self.process_id == os.getpid():
            with contextlib.suppress(FileNotFoundError):
                os.remove(self.temporary_paths.pop())

    def _record_vote_order(self) -> None:
        transaction = find_caller(Transaction, "commit")
        if transaction is not None:
            reference = _last_voted_commits.get(transaction)
            previous_commit = reference() if reference else None
            if previous_commit is not None:
                previous_commit._next_commit = self
            _last_voted_commits[transaction] = weakref.ref(self)

    def _list_later_commits(self) -> list["PendingCommit"]:
        """Return the transaction's later commits that hold a vote, in the order of their votes."""
        commit = self._next_commit
        if commit is None:
            return []
        return ([commit] if commit._connection else []) + commit._list_later_commits()

    def _repeat_votes(self) -> None:
        """Vote again, and repeat the later votes that this releases, before any finish."""
        commits = [self, *self._list_later_commits()]
        for commit in commits:
            if commit is self or (commit._connection is None and commit._early_outcome is None):
                commit._repeat_vote()

    def _repeat_vote(self) -> None:
        """Another vote may hold its locks for longer than the agent waits for them."""
        deadline = time.monotonic() + _MAX_VOTE_SECONDS
        with contextlib.ExitStack() as renewals:
            for commit in self, *self._list_later_commits():
                renewals.enter_context(commit._renew_logged_locks(deadline))
            while True:
                try:
                    self._vote_until_granted()
                    return
                except UnavailableError:
                    if time.monotonic() >= deadline or not self._is_cluster_available():
                        raise

    def _renew_logged_locks(self, deadline: float) -> contextlib.AbstractContextManager[None]:
        """While the commit has its connection, only a new agent shows that its vote is lost."""
        if not (self._resources and self._resources.logged_locks_id and self._commit_id):
            return contextlib.nullcontext()
        holder_agent_id = self._connection.agent_id if self._connection else None
        return renew_logged_locks(self._pool.endpoint, self._commit_id, deadline, holder_agent_id)

    def _is_cluster_available(self) -> bool:
        with contextlib.suppress(UnavailableError):
            self._pool.call(AgentConnection.get_last_tid, timeout=0)
            return True
        return False

    def _release_later_votes(self) -> None:
        """End the locks for which the holder of this database's locks may be waiting.

        While no resource can have committed, an abort keeps the transaction atomic. Otherwise it
        could lose commits that are certain to succeed, so those are finished.
        """
        commits = self._list_later_commits()
        assert self._resources is not None
        if not self._resources.may_have_committed():
            for commit in commits:
                commit._abort_vote()
            return
        for commit in commits:
            try:
                commit._early_outcome = commit.finish()
            except POSError as error:
                commit._early_outcome = error
                commit._abort_vote()

    def _abort_vote(self) -> None:
        connection = self._connection
        if connection is not None:
            connection.abort()
            self._release_connection()

    def _release_connection(self) -> None:
        connection, self._connection = self._connection, None
        if connection is not None:
            if connection.upload_indexes:
                connection.abort()
            self._pool.return_connection(connection)

    def _release_connection_without_uploads(self) -> None:
        if self._connection is not None and not self._connection.upload_indexes:
            self._release_connection()

    def _vote_until_granted(self) -> None:
        builder, may_merge = self._builder, self._may_merge
        assert builder is not None
        self._commit_id = b""
        self._release_connection()
        for vote_index in range(_MAX_VOTES):
            may_reserve = may_merge and (vote_index > 0 or len(self.writes) >= _LARGE_COMMIT_WRITES)
            try:
                commit_id = self._pool.retry_while_disconnected(
                    functools.partial(self._send_vote, builder, may_reserve)
                )
                for check_grant in self.grant_checks:
                    check_grant()
                self._commit_id = commit_id
                return
            except VoteConflict as conflict:
                if not may_reserve:
                    self._release_connection_without_uploads()
                self._resolve_conflicts(builder, conflict, may_merge)
            except DanglingReference as error:
                self._release_connection_without_uploads()
                if self.allows_dangling_references:  # A pack is collecting the target.
                    raise ConflictError(str(error)) from error
                builder.check_new_references(self.writes)
                self.allows_dangling_references = True
                self.grant_checks.append(self._check_references)
        raise ConflictError(f"The objects changed again in each of {_MAX_VOTES} votes")

    def _check_references(self) -> None:
        """A target may have been deleted before the grant of a vote that allows dangling ones."""
        assert self._builder is not None
        PinnedSnapshot(self._pool.endpoint).close()  # Later loads include every saved commit.
        self._builder.check_new_references(self.writes)

    def _send_vote(self, builder: WriteBuilder, may_reserve: bool) -> bytes:
        if self._connection is None or self._connection.is_broken:
            self._release_connection()
            self._connection = self._pool.take_connection()
        assert self._resources is not None
        options = VoteOptions(
            self.allows_dangling_references,
            may_reserve,
            self.undone_tids,
            self._resources.logged_locks_id,
            builder.start_time,
            is_repetition=self._is_finishing,
        )
        return self._connection.vote(
            self._details,
            self._link_details(),
            self._checked_tids,
            builder.snapshot,
            options,
            self._release_later_votes if self._list_later_commits() else None,
        )

    def _resolve_conflicts(
        self, builder: WriteBuilder, conflict: VoteConflict, may_merge: bool
    ) -> None:
        oids = conflict.current_tids
        if not self._details_writes.keys().isdisjoint(oids):
            self._assign_details()  # A commit has stored that OID without allocating it.
        for oid in oids if self.overwrites else self._find_conflicting_oids(builder, conflict):
            if oid == STATE_OID and self.update_state is not None:
                self._write_state()
            elif not self.overwrites:
                self._resolve_conflict(builder, oid, may_merge)
            elif oid in self.writes:
                self._overwrite_version(oid, oids[oid])

    def _overwrite_version(self, oid: bytes, current_tid: int) -> None:
        self.writes[oid] = self.writes[oid]._replace(read_tid=current_tid)
        # The conflict does not tell whether that version is a deletion.
        self.undone_tids.update(filter(None, [current_tid]))

    def _find_conflicting_oids(
        self, builder: WriteBuilder, conflict: VoteConflict
    ) -> Iterator[bytes]:
        """Yield the OIDs of ``conflict``, and then those that its size limit may have omitted."""
        yield from conflict.current_tids
        if len(conflict.current_tids) >= MAX_CONFLICT_OIDS:
            written_tids = {oid: write.read_tid for oid, write in self.writes.items()}
            for oid, read_tid in (self._checked_tids | written_tids).items():
                current = builder.find_current(oid) if read_tid else None
                if current is not None and current.start_tid != read_tid:
                    yield oid

    def _resolve_conflict(self, builder: WriteBuilder, oid: bytes, may_merge: bool) -> None:
        # A current revision with the serial that was read is an imported one, under another TID.
        current = builder.find_current(oid)
        if oid in self.checks:
            if current is None or current.serial != self.checks[oid]:
                serials = current.serial if current else z64, self.checks[oid]
                raise ReadConflictError(oid=oid, serials=serials)
            self._checked_tids[oid] = current.start_tid
        store = self.stores.get(oid)
        if store is None:
            if oid in self.writes:
                raise ConflictError(oid=oid)
            return  # A checked object, or the target of a reference.
        if current is not None and current.serial == store.read_serial:
            if store.record is None and current.start_tid == self.writes[oid].read_tid:
                raise ConflictError("Another commit has linked the deleted object", oid=oid)
            self.writes[oid] = self.writes[oid]._replace(read_tid=current.start_tid)
        elif may_merge:
            self.writes[oid] = builder.merge_write(oid, store, current)
            (self.late_merged_oids if self._has_voted else self.merged_oids).add(oid)
        else:
            raise ConflictError(oid=oid)

    def _try_finish(self) -> int:
        """Return the commit's TID, or 0 if it was not saved and never will be."""
        assert self._connection is not None
        try:
            if self.grant_checks or self._list_later_commits():
                tid = self._connection.finish_if_held()
            else:
                tid = self._connection.finish()
        except (ConnectionError, UnavailableError):
            may_be_saved = bool(self.writes) and self._connection.is_broken
            self._release_connection()
            return resolve_commit(self._pool, self._commit_id) if may_be_saved else 0
        except (VoteConflict, DanglingReference):
            tid = 0  # The agent repeated the vote after a failover.
        self._release_connection()
        return tid


def commit_stores(commit: PendingCommit, builder: WriteBuilder, details: CommitDetails) -> int:
    """Vote and finish outside ZODB's transactions, and return the commit's TID."""
    with contextlib.closing(commit):
        commit.vote(builder, details, may_merge_later=True)
        return commit.finish()


def commit_state(pool: ConnectionPool, update_state: StateUpdate) -> DatabaseState:
    """Change only the database's state, and return the new one."""
    commit = PendingCommit(pool)
    commit.update_state = update_state
    commit_stores(commit, WriteBuilder(pool), CommitDetails(STATE_LABEL))
    return RevisionReader(pool).load_state()


def resolve_commit(pool: ConnectionPool, commit_id: bytes) -> int:
    """Return the commit's TID, or 0 if it was not saved and never will be."""
    deadline = time.monotonic() + pool.endpoint.timeout
    while True:
        try:
            return pool.call(lambda connection: connection.resolve_commit(commit_id))
        except POSError as error:
            if not isinstance(error, UnavailableError) or time.monotonic() >= deadline:
                raise CommitOutcomeUnknownError(commit_id) from error
