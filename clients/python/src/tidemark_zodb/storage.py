"""The ZODB storage. It holds no cache: the agent's is the only one."""

import contextlib
import itertools
import os
import tempfile
import time
import weakref
from collections.abc import Callable, Generator, Iterable
from pathlib import Path
from types import SimpleNamespace
from typing import IO, Any

from transaction.interfaces import TransientError
from ZODB import interfaces
from ZODB.blob import BlobFile, is_blob_record
from ZODB.Connection import Connection, TransactionMetaData
from ZODB.POSException import (
    ConflictError,
    POSKeyError,
    ReadOnlyError,
    StorageTransactionError,
    Unsupported,
)
from ZODB.serialize import ObjectWriter
from ZODB.TimeStamp import TimeStamp
from ZODB.UndoLogCompatible import UndoLogCompatible
from ZODB.utils import maxtid, z64
from zope.interface import implementer

from tidemark_zodb.agent import NO_SNAPSHOT, AgentConnection
from tidemark_zodb.blobs import ActiveBlobs, consume_file, load_blob_path
from tidemark_zodb.callers import find_caller, is_followed_by_begin
from tidemark_zodb.commit import PendingCommit, resolve_commit
from tidemark_zodb.conflicts import Store, WriteBuilder
from tidemark_zodb.export_errors import defer_error_in_export
from tidemark_zodb.historical import HistoricalInstance
from tidemark_zodb.iteration import CurrentRecords, IteratedRange, Transaction, open_iterator
from tidemark_zodb.metadata import encode_details
from tidemark_zodb.mounts import has_unrecorded_mount, record_mount
from tidemark_zodb.oids import OidAllocator
from tidemark_zodb.packing import ReferenceFinder, pack_database
from tidemark_zodb.pool import ConnectionPool, Endpoint
from tidemark_zodb.records import decode_record
from tidemark_zodb.restoring import (
    CopiedCommit,
    copy_transactions,
    load_copy_state,
    prepare_copy_loop,
)
from tidemark_zodb.revisions import Revision, RevisionReader, to_revision
from tidemark_zodb.scans import prefetch_objects
from tidemark_zodb.serials import MAX_TID, to_serial
from tidemark_zodb.snapshots import SnapshotTracker
from tidemark_zodb.undo import Undo, UndoEntry, list_undo_entries
from tidemark_zodb.working_copies import check_savepoint_has_no_blob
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


@implementer(
    interfaces.IMVCCAfterCompletionStorage,
    interfaces.IMultiCommitStorage,
    interfaces.ReadVerifyingStorage,
    interfaces.IBlobStorageRestoreable,
    interfaces.IStorageUndoable,
    interfaces.IStorageIteration,
    interfaces.IStorageCurrentRecordIteration,
    interfaces.IExternalGC,
)
class TidemarkStorage:
    """A storage behind the ``tidemark agent`` at ``socket_path``.

    ZODB gives each of its connections an instance, which reads one snapshot per transaction. A
    transaction starts with at most one request, which checks the agent's lease, takes the snapshot
    and returns what changed before it. No thread delivers invalidations, so none can race a load.
    The storage that the application constructs is thread-safe, and reads current revisions.

    ``timeout`` is how many seconds a call waits for an absent agent. With ``server_sync``, each
    snapshot includes every commit saved before it, at the cost of a round through the cluster.
    ``pack_gc`` says whether a pack deletes unreachable objects. By default it does, unless the
    database was ever opened beside others, or has only copied transactions.
    """

    def __init__(
        self,
        socket_path: str | os.PathLike[str],
        read_only: bool = False,
        timeout: float = 10.0,
        server_sync: bool = False,
        pack_gc: bool | None = None,
    ) -> None:
        self.socket_path = str(Path(socket_path).absolute())
        self.timeout = timeout
        self._read_only = read_only
        self._is_wrapper_read_only: Callable[[], bool] = lambda: False
        self._server_sync = server_sync
        self._pack_gc = pack_gc
        self._pool = ConnectionPool(Endpoint(self.socket_path, timeout))
        self._snapshots = SnapshotTracker(self._pool, server_sync)
        self._shared_records = self._snapshots.shared_records
        self._oids = OidAllocator(self._pool)
        self._wrapping = Wrapping()
        self._reads_snapshots = False
        self._is_explicit_begin = True
        self._start_time: float | None = None
        self._connection: Connection | None = None
        self._checks_pickles = False
        # The wrapper whose blob methods this instance's connection does not call.
        self._bypassed_blob_wrapper: object = None
        self._active_blobs = ActiveBlobs()
        self._current_records = CurrentRecords()
        self._has_opened_iterator = False
        self._iterated_range = IteratedRange()
        # The last copied transaction that this storage has reported. A copy continues after it.
        self._copied_serial: bytes = z64
        # The server orders concurrent commits, so there is no commit lock to be left held.
        self._commits: weakref.WeakKeyDictionary[TransactionMetaData, PendingCommit] = (
            weakref.WeakKeyDictionary()
        )
        self._undos: weakref.WeakKeyDictionary[TransactionMetaData, Undo] = (
            weakref.WeakKeyDictionary()
        )

    def new_instance(self) -> "TidemarkStorage":
        endpoint = self._pool.endpoint
        instance = type(self)(
            self.socket_path, self._read_only, endpoint.timeout, self._server_sync, self._pack_gc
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

    def registerDB(self, wrapper: interfaces.IStorageWrapper) -> None:
        self._wrapping = self._wrapping.add_wrapper(wrapper)

    def close(self) -> None:
        self._abort_commits()
        self._current_records.close()
        self._shared_records.close()
        self._connection = None
        self._pool.close()

    release = close

    # Snapshots.

    def sync(self, force: bool = True) -> None:
        self._is_explicit_begin = force
        if force and self._server_sync and not self._reads_snapshots:
            self._pool.call(lambda connection: connection.begin(latest=True))
            self._pool.release_snapshots()

    def poll_invalidations(self) -> list[bytes] | None:
        """Start a transaction. Return the changed OIDs, or None to drop every object in memory."""
        self._start_time = time.monotonic()
        connection = self._connection
        if (
            connection is not None
            and not self._active_blobs.oids
            and not has_unrecorded_mount(self._pool.endpoint, connection)
            and self._snapshots.keep_snapshot()
        ):
            return []
        self._reads_snapshots = True
        self._abort_commits()
        connection = find_caller(Connection, "newTransaction")
        if connection is not None and not self._snapshots.was_polled:
            check_connection_is_wrapped(connection, self._load_stored_root)
            # That check is complete only if the wrappers can store its probe.
            self._checks_pickles = connection._storage is self and self.isReadOnly()
            load_blob = getattr(connection.db().storage, "loadBlob", self.loadBlob)
            owner = getattr(load_blob, "__self__", load_blob)
            if connection._storage is self and not isinstance(owner, TidemarkStorage):
                self._bypassed_blob_wrapper = owner
        if connection is not None:
            self._connection = connection
            record_mount(self._pool, connection)
            self._active_blobs.deactivate_blobs(connection)
        return self._snapshots.advance(self._is_explicit_begin, connection)

    def _load_stored_root(self) -> bytes | None:
        revision = RevisionReader(self._pool).find_at(z64, MAX_TID)
        return None if revision is None else revision.record

    def _require_snapshot(self) -> bytes:
        return self._snapshots.require_snapshot() if self._reads_snapshots else NO_SNAPSHOT

    def afterCompletion(self) -> None:
        if not self._snapshots.is_clean:
            self._abort_commits()
        if self._connection is None or not is_followed_by_begin(self._connection):
            self._snapshots.release_snapshot()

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
        if found := self._shared_records.find_record(oid):
            record, serial = found
        elif oid == PROBE_OID and (probe_record := find_probe_record()) is not None:
            record, serial = probe_record, z64
        elif self._commits and (uncommitted := self._find_uncommitted(oid)):
            record, serial = uncommitted.record or b"", uncommitted.read_serial
        elif self._reads_snapshots:
            stored_bytes, start_tid, _ = self._snapshots.load(oid)
            if stored_bytes is None:
                raise POSKeyError(oid)
            record, serial = decode_record(stored_bytes, start_tid)
        else:
            record, serial = self._revisions.load_current(oid)[:2]
        record = self._wrapping.applied.untransform(record)
        if self._checks_pickles:
            check_record_is_pickle(oid, record)
        return record, serial

    def _find_uncommitted(self, oid: bytes) -> Store | None:
        """Return what the connection's running commit stores, for a reload of that object."""
        for commit in self._commits.values() if self._connection is not None else ():
            if (record := commit.find_record(oid)) is not None:
                self._snapshots.record_reload(oid)
                return commit.stores[oid]._replace(record=record)
        return None

    def loadBefore(self, oid: bytes, tid: bytes) -> tuple[bytes, bytes, bytes | None] | None:
        try:
            if tid == maxtid and (self._reads_snapshots or oid == PROBE_OID):
                # ZODB.utils.load_current, which wrappers use as their load, must read the snapshot.
                return *self._load_record(oid), None
            found = self._revisions.load_before(oid, tid)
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
        """Return the retained revisions, newest first. A deletion has the size 0."""
        revisions = self._revisions
        entries = []
        for entry in itertools.islice(revisions.iterate_history(oid), size):
            transaction = revisions.find_transaction(oid, entry, before_import=True)
            entries.append(
                {
                    **transaction.extension,
                    "tid": entry.serial,
                    "time": TimeStamp(entry.serial).timeTime(),
                    "size": len(entry.record) if isinstance(entry, Revision) else 0,
                    "user_name": transaction.user,
                    "description": transaction.description,
                }
            )
        if not entries:
            revisions.load_current(oid)  # Raises for an absent object.
        return entries

    def prefetch(self, oids: Iterable[bytes]) -> None:
        prefetch_objects(self._pool, list(oids))

    def lastTransaction(self) -> bytes:
        """Return a serial at or after the last commit that the agent knows, or zero if none.

        Until a copy's first ordinary commit, it is that of the last copied transaction.
        """
        # ZODB's adapter for storages without snapshots calls this first.
        check_snapshots_are_exposed(self._wrapping.wrapper)
        revisions = RevisionReader(self._pool)
        state, _ = load_copy_state(revisions)
        self._copied_serial = state.copied_serial
        if state.is_copying:
            return state.copied_serial
        if (
            not revisions.find_at(z64, MAX_TID)
            and self._pool.call(AgentConnection.get_oid_limit) == 1
        ):
            return to_serial(0)
        return to_serial(self._pool.call(AgentConnection.get_last_tid))

    def iterator(
        self, start: bytes | None = None, stop: bytes | None = None
    ) -> Generator[Transaction, None, None]:
        """Yield the oldest retained state, grouped by serial, and then each later transaction."""
        self._has_opened_iterator = True
        return open_iterator(
            self._pool.endpoint, start, stop, self._iterated_range, self._wrapping.stored
        )

    def record_iternext(
        self, next: bytes | None = None
    ) -> tuple[bytes, bytes, bytes, bytes | None]:
        found = self._current_records.find_next(self._pool, next or z64)
        if found is None:
            raise ValueError(f"No object has an OID from {(next or z64).hex()} on")
        oid, revision, next_oid = found
        return oid, revision.serial, revision.record, next_oid

    # Blobs.

    def loadBlob(self, oid: bytes, serial: bytes) -> str:
        self._check_blobs_are_wrapped()
        check_savepoint_has_no_blob(oid)
        uncommitted = self._find_uncommitted(oid)
        if uncommitted and uncommitted.blob_path and uncommitted.read_serial == serial:
            return uncommitted.blob_path
        revision = None
        if self._reads_snapshots:
            self._active_blobs.add_oid(oid)
            revision = to_revision(self._snapshots.load(oid))
        if revision is None or revision.serial != serial:
            revisions = self._revisions
            # A copy takes POSKeyError for a record without a file, so a pack must not cause it.
            revision = (
                revisions.find_including_packed(oid, serial)
                if self._has_opened_iterator
                else revisions.find_by_serial(oid, serial)
            )
        return load_blob_path(self._pool, self._require_snapshot(), oid, revision)

    def openCommittedBlobFile(self, oid: bytes, serial: bytes, blob: object = None) -> IO[bytes]:
        path = self.loadBlob(oid, serial)
        return open(path, "rb") if blob is None else BlobFile(path, "r", blob)

    def temporaryDirectory(self) -> str:
        """Return the directory of uncommitted blobs, which no deletion of a cache may affect."""
        return tempfile.gettempdir()

    @property
    def fshelper(self) -> SimpleNamespace:
        """What ``ZODB.blob.copyTransactionsFromTo`` needs of its destination."""
        return SimpleNamespace(temp_dir=self.temporaryDirectory())

    def is_blob_record(self, record: bytes | None) -> bool:
        return bool(record and is_blob_record(self._wrapping.stored.untransform(record)))

    def _check_blobs_are_wrapped(self) -> None:
        if self._bypassed_blob_wrapper is not None:
            raise Unsupported(
                f"The wrapper {type(self._bypassed_blob_wrapper).__name__} overrides loadBlob, but"
                " connections would bypass it; define new_instance in every wrapper"
            )

    # Commits.

    def new_oid(self) -> bytes:
        self._check_writable()
        return self._oids.allocate_oid(self._snapshots.snapshot)

    def tpc_begin(
        self, transaction: TransactionMetaData, tid: bytes | None = None, status: str = " "
    ) -> None:
        """A ``tid`` copies a transaction, which is possible until the first ordinary commit."""
        if not isinstance(transaction, ProbeTransaction):
            self._check_writable()
        if transaction in self._commits:
            raise StorageTransactionError("Duplicate tpc_begin calls for the same transaction")
        if tid is not None:
            prepare_copy_loop(self._pool)
        self._snapshots.record_commit_start()
        self._commits[transaction] = (
            PendingCommit(self._pool)
            if tid is None
            else CopiedCommit(self._pool, transaction, tid, status, self._copied_serial)
        )

    def store(
        self,
        oid: bytes,
        serial: bytes | None,
        data: bytes,
        version: str,
        transaction: TransactionMetaData,
    ) -> None:
        if oid == PROBE_OID:
            self._get_commit(transaction)
            raise ProbeStored(self._wrapping.applied.transform(data), transaction)
        self._add_store(oid, serial, data, None, transaction)

    def storeBlob(
        self,
        oid: bytes,
        oldserial: bytes | None,
        data: bytes,
        blobfilename: str,
        version: str,
        transaction: TransactionMetaData,
    ) -> None:
        self._check_blobs_are_wrapped()
        self._add_store(oid, oldserial, data, blobfilename, transaction)

    def deleteObject(self, oid: bytes, serial: bytes, transaction: TransactionMetaData) -> None:
        self._check_writable()
        self._get_commit(transaction)
        # zc.zodbdgc skips an object after this error, but an error of the vote ends its run.
        if serial != z64 and not RevisionReader(self._pool).load_version(oid, MAX_TID)[1]:
            raise POSKeyError(oid)
        self._add_store(oid, serial, None, None, transaction)

    def restore(
        self,
        oid: bytes,
        serial: bytes,
        data: bytes | None,
        version: str,
        prev_txn: bytes | None,
        transaction: TransactionMetaData,
    ) -> None:
        self._check_is_copied(transaction)
        self._add_store(oid, None, data, None, transaction)

    def restoreBlob(
        self,
        oid: bytes,
        serial: bytes,
        data: bytes,
        blobfilename: str,
        prev_txn: bytes | None,
        transaction: TransactionMetaData,
    ) -> None:
        self._check_is_copied(transaction)
        self._add_store(oid, None, data, blobfilename, transaction)

    def copyTransactionsFrom(self, other: interfaces.IStorageIteration) -> None:
        self._check_writable()
        self._copied_serial = copy_transactions(
            other, self._pool, self._wrapping.stored, self._copied_serial
        )

    def _check_is_copied(self, transaction: TransactionMetaData) -> None:
        self._check_writable()
        if not isinstance(self._get_commit(transaction), CopiedCommit):
            raise StorageTransactionError("restore needs the transaction's ID in tpc_begin")

    def _add_store(
        self,
        oid: bytes,
        serial: bytes | None,
        data: bytes | None,
        blob_path: str | None,
        transaction: TransactionMetaData,
    ) -> None:
        self._check_writable()
        commit = self._get_commit(transaction)
        if blob_path is not None:
            blob_path = consume_file(blob_path, self.temporaryDirectory())
            commit.temporary_paths.append(blob_path)
        record = None if data is None else self._wrapping.applied.transform(data)
        read_serial = serial if isinstance(serial, bytes) and serial else z64
        if self._snapshots.is_superseded(oid):
            raise ConflictError(oid=oid)
        if read_serial != z64:
            self._snapshots.record_store(oid)
        commit.add_store(oid, Store(read_serial, record, blob_path=blob_path))

    def checkCurrentSerialInTransaction(
        self, oid: bytes, serial: bytes, transaction: TransactionMetaData
    ) -> None:
        self._get_commit(transaction).checks[oid] = serial

    def tpc_vote(self, transaction: TransactionMetaData) -> list[bytes]:
        commit = self._get_commit(transaction)
        undo = self._undos.get(transaction)
        with contextlib.nullcontext() if undo is None else undo.check_vote():
            # Only an invalidation can report a merge after the vote.
            commit.vote(
                self._create_builder(), encode_details(transaction), self._snapshots.was_polled
            )
        return list(commit.merged_oids)

    def _create_builder(self) -> WriteBuilder:
        return WriteBuilder(
            self._pool, self._require_snapshot(), self._wrapping.stored, self._start_time
        )

    def tpc_finish(
        self, transaction: TransactionMetaData, func: Callable[[bytes], object] = lambda _: None
    ) -> bytes:
        commit = self._get_commit(transaction)
        tid = commit.finish()
        # A connection does not hold what an undo has written.
        if self._undos.pop(transaction, None) is None and commit.stores:
            self._snapshots.record_commit(tid, commit.merged_oids, commit.late_merged_oids)
        del self._commits[transaction]
        commit.delete_temporary_files()
        serial = to_serial(tid)
        if isinstance(commit, CopiedCommit):
            serial = self._copied_serial = commit.serial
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
            if undo := self._undos.pop(transaction, None):
                undo.close()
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

    # Undo and pack.

    def supportsUndo(self) -> bool:
        return True

    def undoLog(
        self, first: int = 0, last: int = -20, filter: Callable[[UndoEntry], bool] | None = None
    ) -> list[UndoEntry]:
        return list_undo_entries(self._pool.endpoint, first, last, filter)

    undoInfo = UndoLogCompatible.undoInfo

    def undo(
        self, transaction_id: bytes, transaction: TransactionMetaData
    ) -> tuple[bytes, list[bytes]]:
        """Return no serial, which only ``tpc_finish`` knows, and the OIDs that the undo writes."""
        self._check_writable()
        commit = self._get_commit(transaction)
        if transaction not in self._undos:
            self._undos[transaction] = Undo(self._pool.endpoint, commit, self._create_builder())
        return z64, self._undos[transaction].undo_transaction(transaction_id)

    def pack(
        self, pack_time: float | None, referencesf: ReferenceFinder, gc: bool | None = None
    ) -> None:
        self._check_writable()
        pack_database(
            self._pool.endpoint, pack_time, referencesf, self._pack_gc if gc is None else gc
        )

    # Description.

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
        """Return the bytes that the current objects take on one server, blobs included."""
        return self._pool.call(AgentConnection.get_sizes)[1]

    def __len__(self) -> int:
        return self._pool.call(AgentConnection.get_sizes)[0]

    def __bool__(self) -> bool:
        return True
