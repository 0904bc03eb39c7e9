"""Lists the application's commits in one history."""

import contextlib
from collections.abc import Iterator
from operator import methodcaller

from ZODB.POSException import ReadConflictError

from tidemark_zodb.agent import Commit
from tidemark_zodb.pool import ConnectionPool
from tidemark_zodb.revisions import RevisionReader
from tidemark_zodb.serials import MAX_TID, to_tid
from tidemark_zodb.state import MARKER_OID, STATE_OID


def find_base_tid(pool: ConnectionPool, snapshot: bytes, margin_microseconds: int = 0) -> int:
    """Return the oldest TID that the horizon, the last pack and the last import have left."""
    revisions = RevisionReader(pool, snapshot)
    horizon_tid = pool.call(lambda connection: connection.get_horizon_tid())
    base_tid = max(
        horizon_tid and horizon_tid + margin_microseconds,
        to_tid(revisions.load_state().pack_serial),
    )
    end_tid = revisions.load_version(MARKER_OID, MAX_TID)[1]
    # A split transaction also uses the marker. It ends the history only if that starts inside it.
    with contextlib.suppress(ReadConflictError):
        while end_tid > base_tid:
            earlier_tid = revisions.find_tid_before_split(end_tid - 1)
            if earlier_tid == end_tid - 1 or earlier_tid < base_tid:
                break
            end_tid = revisions.load_version(MARKER_OID, earlier_tid)[1]
    return max(base_tid, end_tid)


def iterate_commits(
    pool: ConnectionPool, snapshot: bytes, after_tid: int, last_tid: int, newest_first: bool = False
) -> Iterator[Commit]:
    """Yield those in ``(after_tid, last_tid]``, without Tidemark's own commits and objects.

    The parts of a split transaction form one commit, if all of them are in that range.
    """
    revisions = RevisionReader(pool, snapshot)
    parts: list[Commit] = []
    for commit in _iterate_logged_commits(pool, snapshot, after_tid, last_tid, newest_first):
        if commit.details.is_internal():
            continue
        if MARKER_OID in commit.oids:
            # Whether the marker exists on the side from which the iteration comes, and after it.
            tids = (commit.tid, commit.tid - 1) if newest_first else (commit.tid - 1, commit.tid)
            was_marked, is_marked = (revisions.find_at(MARKER_OID, tid) for tid in tids)
            if parts or not was_marked:
                parts.append(commit)
            if is_marked or not parts:
                continue
            commit, parts = _join_parts(parts), []
        oids = [oid for oid in commit.oids if oid < STATE_OID]
        if oids or commit.details.metadata:
            yield commit._replace(oids=oids)


def _join_parts(parts: list[Commit]) -> Commit:
    return max(parts, key=lambda part: part.tid)._replace(
        oids=sorted({oid for part in parts for oid in part.oids})
    )


def _iterate_logged_commits(
    pool: ConnectionPool, snapshot: bytes, after_tid: int, last_tid: int, newest_first: bool
) -> Iterator[Commit]:
    while after_tid < last_tid and (
        page := pool.call(methodcaller("list_commits", after_tid, last_tid, newest_first, snapshot))
    ):
        yield from page
        if newest_first:
            last_tid = page[-1].tid - 1
        else:
            after_tid = page[-1].tid
