"""Lists the application's commits in one history."""

from collections.abc import Iterator
from operator import methodcaller

from tidemark_zodb.agent import Commit
from tidemark_zodb.pool import ConnectionPool
from tidemark_zodb.revisions import RevisionReader
from tidemark_zodb.serials import MAX_TID, to_tid
from tidemark_zodb.state import MARKER_OID, STATE_OID


def find_base_tid(pool: ConnectionPool, snapshot: bytes) -> int:
    """Return the oldest TID that the horizon, the last pack and the last import have left."""
    revisions = RevisionReader(pool, snapshot)
    return max(
        pool.call(lambda connection: connection.get_horizon_tid()),
        to_tid(revisions.load_state().pack_serial),
        revisions.load_version(MARKER_OID, MAX_TID)[1],
    )


def iterate_commits(
    pool: ConnectionPool, snapshot: bytes, after_tid: int, last_tid: int, newest_first: bool = False
) -> Iterator[Commit]:
    """Yield those in ``(after_tid, last_tid]``, without Tidemark's own commits and objects."""
    while after_tid < last_tid and (
        page := pool.call(methodcaller("list_commits", after_tid, last_tid, newest_first, snapshot))
    ):
        for commit in page:
            oids = [oid for oid in commit.oids if oid < STATE_OID]
            if not commit.details.is_internal() and (oids or commit.details.metadata):
                yield commit._replace(oids=oids)
        if newest_first:
            last_tid = page[-1].tid - 1
        else:
            after_tid = page[-1].tid
