"""The ZODB storage. It holds no cache: the agent's is the only one."""

import contextlib
import os
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from typing import NoReturn

from ZODB.ConflictResolution import ConflictResolvingStorage
from ZODB.Connection import TransactionMetaData
from ZODB.interfaces import IMultiCommitStorage, IMVCCAfterCompletionStorage, ReadVerifyingStorage
from ZODB.POSException import (
    POSKeyError,
    ReadConflictError,
    ReadOnlyError,
    StorageTransactionError,
    Unsupported,
)
from ZODB.TimeStamp import TimeStamp
from ZODB.utils import maxtid, p64, u64, z64
from zope.interface import implementer

from tidemark_zodb.agent import AT_SNAPSHOT, AgentConnection
from tidemark_zodb.commit import PendingCommit
from tidemark_zodb.errors import CommitOutcomeUnknownError, UnavailableError
from tidemark_zodb.serials import MAX_TID, to_serial, to_tid

_OID_BLOCK_SIZE = 64


@implementer(IMVCCAfterCompletionStorage, IMultiCommitStorage, ReadVerifyingStorage)
class TidemarkStorage(ConflictResolvingStorage):
    """A storage behind the ``tidemark agent`` at ``socket_path``.

    ZODB gives each of its connections an instance, and each instance has its own socket. A
    transaction starts with one request, which checks the agent's lease, takes the snapshot and
    returns what changed before it. No thread delivers invalidations, so none can race a load.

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
        self.socket_path = os.fspath(socket_path)
        self._read_only = read_only
        self._timeout = timeout
        self._server_sync = server_sync
        self._lock = threading.RLock()
        self._commit_lock = threading.Lock()
        self._commit: PendingCommit | None = None
        self._connection: AgentConnection | None = None
        self._snapshot_connection: AgentConnection | None = None
        self._must_begin = True
        self._objects_may_be_stale = False
        self._free_oids: Iterator[int] = iter(())
        self._issued_oid_limit = 1

    def new_instance(self) -> "TidemarkStorage":
        instance = type(self)(self.socket_path, self._read_only, self._timeout, self._server_sync)
        instance._crs_transform_record_data = self._crs_transform_record_data
        instance._crs_untransform_record_data = self._crs_untransform_record_data
        return instance

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()

    release = close

    def _connect(self) -> AgentConnection:
        with self._lock:
            if self._connection is None or not self._connection.is_open:
                self._connection = AgentConnection(self.socket_path, self._timeout)
                self._free_oids = iter(())
                self._issued_oid_limit = 1
            return self._connection

    # Snapshots.

    def sync(self, force: bool = True) -> None:
        self._must_begin = force

    def poll_invalidations(self) -> list[bytes] | None:
        """Start a transaction. Return the changed OIDs, or None to drop every object in memory."""
        self._snapshot_connection = None
        self._objects_may_be_stale = True
        try:
            changed_oids = self._begin()
        except UnavailableError:
            # ZODB also polls after a commit, which must not appear to fail. With all objects
            # dropped, the first access begins the transaction or raises.
            if self._must_begin:
                raise
            changed_oids = None
        self._objects_may_be_stale = False
        return changed_oids

    def _begin(self) -> list[bytes] | None:
        connection = self._connect()
        try:
            changed_oids = connection.begin(self._server_sync)
        except UnavailableError:
            if connection.is_open:
                raise
            connection = self._connect()
            changed_oids = connection.begin(self._server_sync)
        self._snapshot_connection = connection
        return changed_oids

    def afterCompletion(self) -> None:
        if self._snapshot_connection is not None:
            self._snapshot_connection.release()

    # Reads.

    def load(self, oid: bytes, version: str = "") -> tuple[bytes, bytes]:
        if self._snapshot_connection is None:
            if self._objects_may_be_stale:
                raise UnavailableError("The transaction failed to begin; begin another")
            self._begin()
        assert self._snapshot_connection is not None
        data, start_tid, _ = self._snapshot_connection.load(oid, AT_SNAPSHOT)
        if data is None:
            raise POSKeyError(oid)
        return data, to_serial(start_tid)

    def loadBefore(self, oid: bytes, tid: bytes) -> tuple[bytes, bytes, bytes | None] | None:
        before = to_tid(p64(max(u64(tid) - 1, 0)))
        data, start_tid, end_tid = self._connect().load(oid, before)
        if data is not None:
            return data, to_serial(start_tid), None if end_tid == MAX_TID else to_serial(end_tid)
        if end_tid == MAX_TID:
            raise POSKeyError(oid)
        return None

    def loadSerial(self, oid: bytes, serial: bytes) -> bytes:
        data, start_tid, _ = self._connect().load(oid, to_tid(serial))
        if data is None or to_serial(start_tid) != serial:
            raise POSKeyError(oid)
        return data

    def getTid(self, oid: bytes) -> bytes:
        data, start_tid, _ = self._connect().load(oid, MAX_TID)
        if data is None:
            raise POSKeyError(oid)
        return to_serial(start_tid)

    def history(self, oid: bytes, size: int = 1) -> list[dict[str, object]]:
        """Return the retained revisions, newest first. Tidemark stores no user or description."""
        revisions: list[dict[str, object]] = []
        before: bytes = maxtid
        with contextlib.suppress(ReadConflictError):
            while len(revisions) < size and (revision := self.loadBefore(oid, before)):
                data, before, _ = revision
                revisions.append(
                    {
                        "tid": before,
                        "time": TimeStamp(before).timeTime(),
                        "size": len(data),
                        "user_name": b"",
                        "description": b"",
                    }
                )
        return revisions

    def prefetch(self, oids: Iterable[bytes]) -> None:
        self._connect().prefetch(oids)

    def lastTransaction(self) -> bytes:
        """Return a serial at or after the last commit that the agent knows, or zero if none."""
        connection = self._connect()
        is_empty = connection.load(z64, MAX_TID)[1] == 0 and self.get_oid_limit() == 1
        return to_serial(0 if is_empty else connection.get_last_tid())

    def get_oid_limit(self) -> int:
        """Return the lowest OID that has not been issued."""
        return self._connect().claim_oids(0)

    # Commits.

    def new_oid(self) -> bytes:
        self._check_writable()
        with self._lock:
            oid = next(self._free_oids, None)
            if oid is None:
                oid = self._connect().allocate_oids(_OID_BLOCK_SIZE)
                self._issued_oid_limit = oid + _OID_BLOCK_SIZE
                self._free_oids = iter(range(oid + 1, self._issued_oid_limit))
        return oid.to_bytes(8, "big")

    def tpc_begin(self, transaction: TransactionMetaData, tid: bytes | None = None) -> None:
        self._check_writable()
        if tid is not None:
            raise Unsupported("The server assigns transaction IDs")
        if self._commit is not None and self._commit.transaction is transaction:
            raise StorageTransactionError("Duplicate tpc_begin calls for the same transaction")
        self._commit_lock.acquire()
        self._commit = PendingCommit(transaction)

    def store(
        self,
        oid: bytes,
        serial: bytes | None,
        data: bytes,
        version: str,
        transaction: TransactionMetaData,
    ) -> None:
        self._check_writable()
        self._get_commit(transaction).stores[oid] = serial or z64, data

    def checkCurrentSerialInTransaction(
        self, oid: bytes, serial: bytes, transaction: TransactionMetaData
    ) -> None:
        self._get_commit(transaction).checks[oid] = serial

    def tpc_vote(self, transaction: TransactionMetaData) -> list[bytes]:
        commit = self._get_commit(transaction)
        connection = self._snapshot_connection or self._connect()
        # A caller may choose the OIDs of new objects, as a copy from another storage does.
        created_oids = (oid for oid, (serial, _) in commit.stores.items() if serial == z64)
        highest_oid = u64(max(created_oids, default=z64))
        if highest_oid >= self._issued_oid_limit:
            self._issued_oid_limit = max(connection.claim_oids(highest_oid), highest_oid + 1)
        label = transaction.description.decode(errors="replace")
        return commit.vote(connection, label, self.tryToResolveConflict)

    def tpc_finish(
        self, transaction: TransactionMetaData, func: Callable[[bytes], object] = lambda _: None
    ) -> bytes:
        connection = self._get_commit(transaction).voted_on
        if connection is None:
            raise StorageTransactionError("tpc_finish needs a successful tpc_vote")
        try:
            serial = self._finish(connection)
            func(serial)
            return serial
        finally:
            self._end_commit()

    def _finish(self, connection: AgentConnection) -> bytes:
        try:
            return to_serial(connection.finish())
        except CommitOutcomeUnknownError as unknown:
            if connection.is_open:
                raise
            serial = self.resolve_commit(unknown.commit_id)
            if serial is None:
                raise UnavailableError("The agent stopped; the commit was not saved") from None
            return serial

    def resolve_commit(self, commit_id: bytes) -> bytes | None:
        """Return the serial of a commit whose outcome was unknown, or None if it was not saved."""
        deadline = time.monotonic() + self._timeout
        while True:
            try:
                tid = self._connect().resolve_commit(commit_id)
                return to_serial(tid) if tid else None
            except UnavailableError as error:
                if time.monotonic() >= deadline:
                    raise CommitOutcomeUnknownError(commit_id) from error

    def tpc_abort(self, transaction: TransactionMetaData) -> None:
        if self._commit is not None and self._commit.transaction is transaction:
            if self._commit.voted_on is not None:
                self._commit.voted_on.abort()
            self._end_commit()

    def _get_commit(self, transaction: TransactionMetaData) -> PendingCommit:
        if self._commit is None or self._commit.transaction is not transaction:
            raise StorageTransactionError("The transaction is not the one that is committing")
        return self._commit

    def _end_commit(self) -> None:
        self._commit = None
        self._commit_lock.release()

    def _check_writable(self) -> None:
        if self._read_only:
            raise ReadOnlyError()

    # Description, and what Tidemark does not do.

    def getName(self) -> str:
        return f"tidemark:{self.socket_path}"

    sortKey = getName

    def isReadOnly(self) -> bool:
        return self._read_only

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
