"""Keeps the logged locks of a lost vote during a slow repetition, and releases them in an abort."""

import contextlib
import threading
import time
from collections.abc import Iterator

from ZODB.POSException import POSError

from tidemark_zodb.agent import MAX_CLAIMED_OID, NO_SNAPSHOT, VoteConflict, VoteOptions
from tidemark_zodb.metadata import CommitDetails
from tidemark_zodb.pool import Endpoint

_RENEWAL_INTERVAL_SECONDS = 1


@contextlib.contextmanager
def renew_logged_locks(
    endpoint: Endpoint, commit_id: bytes, deadline: float, holder_agent_id: int | None
) -> Iterator[None]:
    """Query the outcome of ``commit_id`` in a thread, at most until ``deadline``.

    Each query restarts the timeout of that vote's locks. A failed one only lets them expire. A
    query would end a vote that is still held, so the agent ``holder_agent_id`` gets none.
    """
    has_ended = threading.Event()

    def send_queries() -> None:
        while not has_ended.wait(_RENEWAL_INTERVAL_SECONDS) and time.monotonic() < deadline:
            with (
                contextlib.suppress(POSError, OSError),
                contextlib.closing(endpoint.open_connection()) as connection,
            ):
                if connection.agent_id != holder_agent_id:
                    connection.resolve_commit(commit_id)

    try:
        with contextlib.suppress(RuntimeError):  # The process cannot start a thread.
            threading.Thread(target=send_queries, name="tidemark-lock-renewal", daemon=True).start()
        yield
    finally:
        has_ended.set()


def release_logged_locks(endpoint: Endpoint, logged_locks_id: int) -> None:
    """Take over the locks with a vote that writes nothing, and abort it. Otherwise they expire.

    The vote checks an object that no writer locks, since an empty vote never leaves the agent.
    """
    with (
        contextlib.suppress(POSError, ConnectionError, VoteConflict),
        contextlib.closing(endpoint.open_connection()) as connection,
    ):
        options = VoteOptions(logged_locks_id=logged_locks_id)
        connection.vote(CommitDetails(), {}, {MAX_CLAIMED_OID: 0}, NO_SNAPSHOT, options)
        connection.abort()
