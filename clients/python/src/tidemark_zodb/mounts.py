"""Records that a database is open beside others, whose references to it a pack cannot see."""

import contextlib

from ZODB.Connection import Connection
from ZODB.POSException import POSError

from tidemark_zodb.commit import commit_state
from tidemark_zodb.pool import ConnectionPool
from tidemark_zodb.revisions import RevisionReader


def record_mount(pool: ConnectionPool, connection: Connection, is_read_only: bool) -> None:
    """It never raises. If the state cannot be written now, this process's next commit writes it."""
    if pool.endpoint.is_mounted or len(connection.db().databases) == 1:
        return
    pool.endpoint.is_mounted = True
    with contextlib.suppress(POSError):
        if not is_read_only and not RevisionReader(pool).load_state().is_mounted:
            commit_state(pool, lambda state: state._replace(is_mounted=True))
