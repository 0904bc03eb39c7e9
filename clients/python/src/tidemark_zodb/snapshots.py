"""The snapshot of one ZODB connection, and the invalidations on the way to the next."""

import uuid
from time import clock_gettime

from ZODB.Connection import Connection
from ZODB.POSException import POSError

from tidemark_zodb.agent import NO_SNAPSHOT, AgentConnection, Version, get_agent_id
from tidemark_zodb.errors import UnavailableError
from tidemark_zodb.pool import ConnectionPool
from tidemark_zodb.shared_records import CLOCK, SharedRecords


class SnapshotTracker:
    """One thread uses it at a time.

    The agent remembers nothing between two snapshots, so this state survives a reconnection and a
    fork. An exception may interrupt any line, here or in ZODB: the position advances only after
    the invalidations are recorded, and those stay recorded until the connection has applied them.
    """

    def __init__(self, pool: ConnectionPool, server_sync: bool) -> None:
        self._pool = pool
        self._server_sync = server_sync
        self.snapshot = NO_SNAPSHOT
        self.shared_records = SharedRecords(pool.endpoint.socket_path)
        # Whether the transaction has started completely, and no commit has begun since.
        self.is_clean = False
        self._is_pinned = False
        self.was_polled = False
        self._is_advancing = False
        self._invalidations: set[bytes] = set()
        self._must_invalidate_all = False
        # ZODB already holds what this commit wrote.
        self._own_commit_tid = 0
        # ZODB may hold a state of these objects that was never saved.
        self._unsaved_oids: set[bytes] = set()
        # The same, for objects that ZODB believes to be current.
        self._superseded_oids: set[bytes] = set()
        # What was loaded since tpc_begin; None outside a commit.
        self._oids_loaded_in_commit: set[bytes] | None = None

    def keep_snapshot(self) -> bool:
        """Start a transaction without waiting for the agent, if nothing has changed."""
        if self._server_sync or not self.shared_records.is_snapshot_current():
            return False
        if not self._is_pinned:
            self._is_pinned = self._pool.pin_snapshot(self.snapshot)
        return self._is_pinned

    def release_snapshot(self) -> None:
        self._is_pinned = False
        self._pool.release_snapshots()

    def _mark_dirty(self) -> None:
        self.shared_records.revoke_grant()
        self.is_clean = False

    def advance(self, wait_for_agent: bool, connection: Connection | None) -> list[bytes] | None:
        """Take a new snapshot for ``connection``. Return the invalidated OIDs, or None for all.

        It does not fail: an error would make a saved commit raise, or leave an explicit
        transaction manager inside a transaction. With every object invalidated, the first access
        takes the snapshot or raises.
        """
        self._mark_dirty()
        self._is_advancing = True
        self.was_polled = True
        request_time = clock_gettime(CLOCK)
        try:
            snapshot, changed_oids = self._begin(None if wait_for_agent else 0)
        except POSError:
            snapshot, changed_oids = NO_SNAPSHOT, None
        if changed_oids is None:
            self._must_invalidate_all = True
        else:
            self._invalidations.update(self._unsaved_oids, self._superseded_oids, changed_oids)
        self.snapshot = snapshot
        self._own_commit_tid = 0
        self._unsaved_oids.clear()
        self._superseded_oids.clear()
        self._oids_loaded_in_commit = None
        self._is_advancing = False
        oids = self._apply_invalidations(connection)
        if snapshot != NO_SNAPSHOT and not self._is_advancing:
            self.is_clean = True
            self.shared_records.record_grant(snapshot, get_agent_id(snapshot), request_time)
        return oids

    def _apply_invalidations(self, connection: Connection | None) -> list[bytes] | None:
        """Invalidate here, because ZODB does not confirm that it has applied the result."""
        oids = None if self._must_invalidate_all else list(self._invalidations)
        if connection is not None:
            # The cache empties its argument.
            if oids is None:
                connection._cache.invalidate(connection._cache.cache_data.copy())
            elif connection.before is None:
                connection._cache.invalidate(oids.copy())
        if not self._is_advancing:
            self._must_invalidate_all = False
            self._invalidations.clear()
        return oids

    def fail_transaction(self) -> None:
        """Refuse loads and votes until the next transaction, which drops every object."""
        self._mark_dirty()
        self._must_invalidate_all = True
        self._is_advancing = True

    def load(self, oid: bytes) -> Version:
        snapshot = self.require_snapshot()
        if self._oids_loaded_in_commit is not None:
            self._oids_loaded_in_commit.add(oid)
        # The load may replace an object of that commit with its older revision.
        self._own_commit_tid = 0

        def load_version(connection: AgentConnection) -> Version:
            request_time = clock_gettime(CLOCK)
            version = connection.load(oid, snapshot)
            if self.is_clean:
                self.shared_records.record_grant(snapshot, connection.agent_id, request_time)
            return version

        return self._pool.call(load_version)

    def require_snapshot(self) -> bytes:
        if self._is_advancing:
            raise UnavailableError(
                "The transaction's start failed or was interrupted; begin another"
            )
        if self.snapshot == NO_SNAPSHOT:
            self.snapshot, _ = self._begin(None)
        return self.snapshot

    def is_superseded(self, oid: bytes) -> bool:
        return oid in self._superseded_oids

    def record_commit_start(self) -> None:
        self._mark_dirty()
        if self.was_polled:
            self._oids_loaded_in_commit = set()

    def record_store(self, oid: bytes) -> None:
        self._mark_dirty()
        if self.was_polled:
            self._unsaved_oids.add(oid)

    def record_reload(self, oid: bytes) -> None:
        """Note that ZODB has loaded what the running commit stores, which a merge may replace."""
        self.record_store(oid)
        if self._oids_loaded_in_commit is not None:
            self._oids_loaded_in_commit.add(oid)

    def record_commit(self, tid: int, merged_oids: set[bytes], superseded_oids: set[bytes]) -> None:
        """Note a saved commit. It merged ``merged_oids`` in its vote, ``superseded_oids`` later."""
        self._mark_dirty()
        # ZODB gives the commit's serial also to a stored object that it has reloaded.
        reloaded_oids = self._unsaved_oids.intersection(self._oids_loaded_in_commit or ())
        self._superseded_oids.update(superseded_oids, reloaded_oids)
        self._own_commit_tid = tid
        self._unsaved_oids &= merged_oids
        self._oids_loaded_in_commit = None

    def _begin(self, timeout: float | None) -> tuple[bytes, list[bytes] | None]:
        arguments = self._server_sync, self.snapshot, self._own_commit_tid
        snapshot, changed_oids = self._pool.call(
            lambda connection: connection.begin(*arguments), timeout
        )
        self._is_pinned = True
        # The agent follows a restore without closing its connections, whose greetings are older.
        self._pool.endpoint.cluster_id = uuid.UUID(bytes=snapshot[:16])
        return snapshot, changed_oids
