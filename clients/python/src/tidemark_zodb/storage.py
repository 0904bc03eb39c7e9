"""The ZODB storage. It holds no cache: the agent's is the only one."""

import contextlib
import itertools
import os
import weakref
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, NoReturn

from transaction.interfaces import TransientError
from ZODB.Connection import Connection, TransactionMetaData
from ZODB.interfaces import (
    IMultiCommitStorage,
    IMVCCAfterCompletionStorage,
    IStorageWrapper,
    ReadVerifyingStorage,
)
from ZODB.POSException import (
    ConflictError,
    POSKeyError,
    ReadOnlyError,
    StorageTransactionError,
    Unsupported,
)
from ZODB.serialize import ObjectWriter
from ZODB.TimeStamp import TimeStamp
from ZODB.utils import maxtid, p64, u64, z64
from zope.interface import implementer

from tidemark_zodb.agent import NO_SNAPSHOT, AgentConnection
from tidemark_zodb.callers import find_caller
from tidemark_zodb.commit import PendingCommit, resolve_commit
from tidemark_zodb.conflicts import WriteBuilder
from tidemark_zodb.errors import UnavailableError
from tidemark_zodb.export_errors import defer_error_in_export
from tidemark_zodb.historical import HistoricalInstance
from tidemark_zodb.metadata import encode_details
from tidemark_zodb.oids import OidAllocator
from tidemark_zodb.pool import ConnectionPool, Endpoint
from tidemark_zodb.records import decode_record
from tidemark_zodb.revisions import RevisionReader
from tidemark_zodb.serials import MAX_TID, to_serial, to_tid
from tidemark_zodb.snapshots import SnapshotTracker
from tidemark_zodb.wrapper_checks import (
    PROBE_OID,
    ProbeStored,
    ProbeTransaction,
    check_connection_is_wrapped,
    check_record_is_pickle,
    check_snapshots_are_exposed,
    find_probe_record,
)
from tidemark_zodb.wrappers import Wrapping


@implementer(IMVCCAfterCompletionStorage, IMultiCommitStorage, ReadVerifyingStorage)
class TidemarkStorage:
    """A storage behind the ``tidemark agent`` at ``socket_path``.

    ZODB gives each of its connections an instance, which reads one snapshot per transaction. A
    transaction starts with one request, which checks the agent's lease, takes the snapshot and
    returns what changed before it. No thread delivers invalidations, so none can race a load.
    The storage that the application constructs is thread-safe, and reads current revisions.

    ``timeout`` is how many seconds a call waits for an absent agent. With ``server_sync``, each
    snapshot includes every commit saved before it, at the cost of a round through the cluster.
    """

    def __init__(
        self,
        socket_path: str | os.PathLike[str],
        read_only: bool = False,
        timeout: float = 10.0,
        server_sync: bool = False,
    ) -> None:
        self.socket_path = str(Path(socket_path).absolute())
        self._read_only = read_only
        self._is_wrapper_read_only: Callable[[], bool] = lambda: False
        self._server_sync = server_sync
        self._pool = ConnectionPool(Endpoint(self.socket_path, timeout))
        self._snapshots = SnapshotTracker(self._pool, server_sync)
        self._oids = OidAllocator(self._pool)
        self._wrapping = Wrapping()
        self._reads_snapshots = False
        self._is_explicit_begin = True
        self._checks_pickles = False
        # The server orders concurrent commits, so there is no commit lock to be left held.
        self._commits: weakref.WeakKeyDictionary[TransactionMetaData, PendingCommit] = (
            weakref.WeakKeyDictionary()
        )

    def new_instance(self) -> "TidemarkStorage":
        endpoint = self._pool.endpoint
        instance = type(self)(
            self.socket_path, self._read_only, endpoint.timeout, self._server_sync
        )
        instance._pool.endpoint = endpoint
        instance._wrapping = self._wrapping.derive_for_instance()
        instance._reads_snapshots = True
        # A wrapper that forwards this call does not see the instance's commits.
        connection = find_caller(Connection, "__init__")
        if connection is not None:
            instance._is_wrapper_read_only = connection.db().storage.isReadOnly
        return instance

    def before_instance(self, before: bytes) -> HistoricalInstance:
        # Wrappers forward this call, so the instance has to come from the outermost one.
        connection = find_caller(Connection, "__init__")
        storage = self if connection is None else connection.db().storage
        return HistoricalInstance(storage.new_instance(), before)

    def registerDB(self, wrapper: IStorageWrapper) -> None:
        self._wrapping = self._wrapping.add_wrapper(wrapper)

    def close(self) -> None:
        self._abort_commits()
        self._pool.close_connections()

    release = close

    # Snapshots.

    def sync(self, force: bool = True) -> None:
        self._is_explicit_begin = force
        if force and self._server_sync and not self._reads_snapshots:
            self._pool.call(lambda connection: connection.begin(latest=True))
            self._pool.release_snapshots()

    def poll_invalidations(self) -> list[bytes] | None:
        """Start a transaction. Return the changed OIDs, or None to drop every object in memory."""
        self._reads_snapshots = True
        self._abort_commits()
        connection = find_caller(Connection, "newTransaction")
        if connection is not None and not self._snapshots.was_polled:
            check_connection_is_wrapped(connection, self._load_stored_root)
            # That check is complete only if the wrappers can store its probe.
            self._checks_pickles = connection._storage is self and self.isReadOnly()
        return self._snapshots.advance(self._is_explicit_begin, connection)

    def _load_stored_root(self) -> bytes | None:
        revision = RevisionReader(self._pool).find_at(z64, MAX_TID)
        return None if revision is None else revision.record

    def _require_snapshot(self) -> bytes:
        return self._snapshots.require_snapshot() if self._reads_snapshots else NO_SNAPSHOT

    def afterCompletion(self) -> None:
        self._abort_commits()
        self._pool.release_snapshots()

    # Reads.

    @property
    def _revisions(self) -> RevisionReader:
        return RevisionReader(self._pool, self._require_snapshot())

    def load(self, oid: bytes, version: str = "") -> tuple[bytes, bytes]:
        try:
            return self._load_record(oid)
        except BaseException as error:
            return self._handle_failed_load(oid, error)

    def _handle_failed_load(self, oid: bytes, error: BaseException) -> tuple[bytes, bytes]:
        """Raise ``error``, unless a persistent class is reloading itself in its invalidation.

        A class cannot be a ghost. An error would leave the other objects valid, and make a saved
        commit raise. The class therefore keeps its state, and the transaction fails instead.
        """
        stale_class: Any = find_caller(type, "_p_invalidate")
        if (
            not isinstance(error, TransientError)
            or stale_class is None
            or stale_class._p_oid != oid
        ):
            defer_error_in_export(error)
            raise error
        self._snapshots.fail_transaction()
        record = self._wrapping.stored.transform(ObjectWriter(stale_class).serialize(stale_class))
        return self._wrapping.applied.untransform(record), stale_class._p_serial

    def _load_record(self, oid: bytes) -> tuple[bytes, bytes]:
        if oid == PROBE_OID and (probe_record := find_probe_record()) is not None:
            record, serial = probe_record, z64
        elif self._reads_snapshots:
            stored_bytes, start_tid, _ = self._snapshots.load(oid)
            if stored_bytes is None:
                raise POSKeyError(oid)
            record, serial = decode_record(stored_bytes, start_tid)
        else:
            record, serial, _ = self._revisions.load_current(oid)
        record = self._wrapping.applied.untransform(record)
        if self._checks_pickles:
            check_record_is_pickle(oid, record)
        return record, serial

    def loadBefore(self, oid: bytes, tid: bytes) -> tuple[bytes, bytes, bytes | None] | None:
        try:
            if tid == maxtid and (self._reads_snapshots or oid == PROBE_OID):
                # ZODB.utils.load_current, which wrappers use as their load, must read the snapshot.
                return *self._load_record(oid), None
            found = self._revisions.load_with_end(oid, to_tid(p64(max(u64(tid) - 1, 0))))
        except BaseException as error:
            return *self._handle_failed_load(oid, error), None
        if found is None:
            return None
        record, serial, end_serial = found
        return self._wrapping.applied.untransform(record), serial, end_serial

    def loadSerial(self, oid: bytes, serial: bytes) -> bytes:
        revision = self._revisions.find_by_serial(oid, serial)
        if revision is None:
            raise POSKeyError(oid)
        return self._wrapping.applied.untransform(revision.record)

    def getTid(self, oid: bytes) -> bytes:
        return self._revisions.load_current(oid).serial

    def history(self, oid: bytes, size: int = 1) -> list[dict[str, object]]:
        """Return the retained revisions, newest first."""
        revisions = self._revisions
        revisions.load_current(oid)  # Raises for an absent object.
        entries = []
        for revision in itertools.islice(revisions.iterate_history(oid), size):
            transaction = revisions.find_transaction(revision.start_tid)
            entries.append(
                {
                    **transaction.extension,
                    "tid": revision.serial,
                    "time": TimeStamp(revision.serial).timeTime(),
                    "size": len(revision.record),
                    "user_name": transaction.user,
                    "description": transaction.description,
                }
            )
        return entries

    def find_transaction(self, serial: bytes) -> TransactionMetaData:
        """Return the user, description and extension of a commit; empty if none is retained."""
        return self._revisions.find_transaction(to_tid(serial))

    def prefetch(self, oids: Iterable[bytes]) -> None:
        oid_list = list(oids)
        with contextlib.suppress(UnavailableError):  # The load that needs an object reports it.
            self._pool.call(lambda connection: connection.prefetch(oid_list), timeout=0)

    def lastTransaction(self) -> bytes:
        """Return a serial at or after the last commit that the agent knows, or zero if none."""
        # ZODB's adapter for storages without snapshots calls this first.
        check_snapshots_are_exposed(self._wrapping.wrapper)
        has_root = RevisionReader(self._pool).find_at(z64, MAX_TID) is not None
        if not has_root and self.get_oid_limit() == 1:
            return to_serial(0)
        return to_serial(self._pool.call(AgentConnection.get_last_tid))

    def scan_oids(self, first_oid: int = 0) -> Iterator[bytes]:
        """Yield the OID of every object, deleted ones included, and maybe later ones, in order."""
        return self._snapshots.scan_oids(first_oid)

    def is_deleted(self, oid: bytes) -> bool:
        """Return whether the snapshot includes a deletion of ``oid``."""
        stored_bytes, start_tid, _ = self._snapshots.load(oid)
        return stored_bytes is None and start_tid > 0

    def get_oid_limit(self) -> int:
        """Return the lowest OID above all that have been issued."""
        return self._pool.call(AgentConnection.get_oid_limit)

    # Commits.

    def new_oid(self) -> bytes:
        self._check_writable()
        return self._oids.allocate_oid(self._snapshots.snapshot)

    def tpc_begin(self, transaction: TransactionMetaData, tid: bytes | None = None) -> None:
        if not isinstance(transaction, ProbeTransaction):
            self._check_writable()
        if tid is not None:
            raise Unsupported("The server assigns transaction IDs")
        if transaction in self._commits:
            raise StorageTransactionError("Duplicate tpc_begin calls for the same transaction")
        self._snapshots.record_commit_start()
        self._commits[transaction] = PendingCommit(self._pool, transaction)

    def store(
        self,
        oid: bytes,
        serial: bytes | None,
        data: bytes,
        version: str,
        transaction: TransactionMetaData,
    ) -> None:
        if oid != PROBE_OID:
            self._check_writable()
        commit = self._get_commit(transaction)
        record = self._wrapping.applied.transform(data)
        if oid == PROBE_OID:
            raise ProbeStored(record)
        read_serial = serial or z64
        if self._snapshots.is_superseded(oid):
            raise ConflictError(oid=oid)
        if read_serial != z64:
            self._snapshots.record_store(oid)
        commit.add_store(oid, read_serial, record)

    def checkCurrentSerialInTransaction(
        self, oid: bytes, serial: bytes, transaction: TransactionMetaData
    ) -> None:
        self._get_commit(transaction).checks[oid] = serial

    def tpc_vote(self, transaction: TransactionMetaData) -> list[bytes]:
        commit = self._get_commit(transaction)
        builder = WriteBuilder(self._pool, self._require_snapshot(), self._wrapping.stored)
        # Only an invalidation can report a merge after the vote.
        commit.vote(
            builder, encode_details(transaction), may_merge_later=self._snapshots.was_polled
        )
        return list(commit.merged_oids)

    def tpc_finish(
        self, transaction: TransactionMetaData, func: Callable[[bytes], object] = lambda _: None
    ) -> bytes:
        commit = self._get_commit(transaction)
        tid = commit.finish()
        if commit.stores:
            self._snapshots.record_commit(tid, commit.merged_oids, commit.late_merged_oids)
        del self._commits[transaction]
        serial = to_serial(tid)
        func(serial)
        return serial

    def resolve_commit(self, commit_id: bytes) -> bytes | None:
        """Return the serial of a commit whose outcome was unknown, or None if it was not saved."""
        tid = resolve_commit(self._pool, commit_id)
        return to_serial(tid) if tid else None

    def tpc_abort(self, transaction: TransactionMetaData) -> None:
        commit = self._commits.get(transaction)
        if commit is not None:
            commit.close()
            del self._commits[transaction]

    def _abort_commits(self) -> None:
        """Release the vote of a commit whose ``tpc_abort`` was interrupted."""
        if self._commits:
            for transaction in list(self._commits):
                self.tpc_abort(transaction)

    def _get_commit(self, transaction: TransactionMetaData) -> PendingCommit:
        commit = self._commits.get(transaction)
        if commit is None:
            raise StorageTransactionError("The transaction is not committing; call tpc_begin")
        if commit.process_id != os.getpid():
            raise StorageTransactionError(
                f"Process {commit.process_id} began this commit before a fork; abort it here"
            )
        return commit

    def _check_writable(self) -> None:
        if self.isReadOnly():
            raise ReadOnlyError()

    # Description, and what Tidemark does not do.

    def getName(self) -> str:
        return f"tidemark:{self.socket_path}"

    def sortKey(self) -> str:
        """Name the database, so that all hosts vote on several databases in the same order."""
        endpoint = self._pool.endpoint
        if endpoint.database_id is None:
            self._pool.call(lambda _: None)
        # A copy that was restored from a backup has the same database ID.
        return f"tidemark:{endpoint.database_id}:{endpoint.cluster_id}"

    def isReadOnly(self) -> bool:
        return self._read_only or self._is_wrapper_read_only()

    def getSize(self) -> int:
        """Return 0, which stands for an unknown size; ``tidemark status`` reports disk use."""
        return 0

    __len__ = getSize

    def __bool__(self) -> bool:
        return True

    def supportsUndo(self) -> bool:
        return False

    def undo(self, transaction_id: bytes, transaction: TransactionMetaData) -> NoReturn:
        self._check_writable()
        raise Unsupported("Tidemark does not support undo")

    def pack(self, pack_time: float, referencesf: object) -> NoReturn:
        self._check_writable()
        raise Unsupported("Tidemark reclaims old revisions by itself, and collects no garbage")
