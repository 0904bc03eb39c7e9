"""Reads every object of one snapshot."""

import contextlib
import itertools
from collections.abc import Callable, Iterable, Iterator
from operator import methodcaller
from typing import TypeVar

from ZODB.utils import u64

from tidemark_zodb.agent import AgentConnection, Version, get_snapshot_tid, move_snapshot
from tidemark_zodb.errors import UnavailableError
from tidemark_zodb.pool import ConnectionPool, Endpoint
from tidemark_zodb.revisions import Revision, RevisionReader
from tidemark_zodb.serials import MAX_TID
from tidemark_zodb.state import MARKER_OID

_PREFETCH_OBJECTS = 4096

_Result = TypeVar("_Result")


class _SnapshotPool(ConnectionPool):
    """Shows each new connection the token that was issued, if the snapshot has moved below it.

    Only a TID that the cluster has issued tells a later agent that the history continues.
    """

    issued_token: bytes | None = None
    _last_connection: AgentConnection | None = None

    def _run_request(self, request: Callable[[AgentConnection], _Result]) -> _Result:
        def run_in_history(connection: AgentConnection) -> _Result:
            if connection is not self._last_connection and self.issued_token is not None:
                connection.load(MARKER_OID, self.issued_token)
                self._last_connection = connection
            return request(connection)

        return super()._run_request(run_in_history)


class PinnedSnapshot:
    """The latest snapshot, on a connection of its own that pins it until ``close``."""

    def __init__(self, endpoint: Endpoint) -> None:
        self.pool = _SnapshotPool(endpoint)
        self.token, _ = self.pool.call(lambda connection: connection.begin(latest=True))

    @property
    def tid(self) -> int:
        return get_snapshot_tid(self.token)

    @property
    def revisions(self) -> RevisionReader:
        return RevisionReader(self.pool, self.token)

    def move_to(self, tid: int) -> None:
        """Pin ``tid`` instead, from the next request on."""
        self.pool.issued_token = self.pool.issued_token or self.token
        self.token = move_snapshot(self.token, tid)

    def move_to_latest(self) -> None:
        """Pin the latest snapshot instead, or raise if a restore has ended this one's history."""

        def begin_in_history(connection: AgentConnection) -> bytes:
            token, _ = connection.begin(latest=True)
            connection.load(MARKER_OID, self.token)
            connection.pin(token)
            return token

        self.token = self.pool.issued_token = self.pool.call(begin_in_history)

    def scan_oids(self, first_oid: int = 0) -> Iterator[bytes]:
        """Yield the OID of every object, deleted ones included, and maybe later ones, in order."""
        while oids := self.pool.call(methodcaller("list_oids", first_oid, self.token)):
            yield from oids
            first_oid = u64(oids[-1]) + 1

    def load_versions(self, oids: Iterable[bytes]) -> Iterator[tuple[bytes, Version]]:
        for oid in self._iterate_prefetched(oids, self.tid):
            yield oid, self.pool.call(methodcaller("load", oid, self.token))

    def find_revisions(self, oids: Iterable[bytes], tid: int) -> list[Revision | None]:
        """Return the revision at ``tid`` of each of ``oids``, or None for an absent object."""
        revisions = self.revisions
        return [revisions.find_at(oid, tid) for oid in self._iterate_prefetched(oids, tid)]

    def _iterate_prefetched(self, oids: Iterable[bytes], tid: int) -> Iterator[bytes]:
        remaining_oids = iter(oids)
        while batch := list(itertools.islice(remaining_oids, _PREFETCH_OBJECTS)):
            prefetch_objects(self.pool, batch, tid)
            yield from batch

    def close(self) -> None:
        self.pool.close()


def prefetch_objects(pool: ConnectionPool, oids: list[bytes], tid: int = MAX_TID) -> None:
    with contextlib.suppress(UnavailableError):  # The load that needs an object reports it.
        pool.call(lambda connection: connection.prefetch(oids, tid), timeout=0)
