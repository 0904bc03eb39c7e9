"""Keeps the logged locks of a lost vote while its repetition uploads blobs or waits for heap."""

import contextlib
import threading
import time
from collections.abc import Iterator
from operator import methodcaller

from ZODB.POSException import POSError

from tidemark_zodb.pool import ConnectionPool, Endpoint

_RENEWAL_INTERVAL_SECONDS = 1


@contextlib.contextmanager
def renew_logged_locks(
    endpoint: Endpoint, lost_commit_id: bytes, deadline: float
) -> Iterator[None]:
    """Query the outcome of ``lost_commit_id`` in a thread, at most until ``deadline``.

    Each query restarts the timeout of that vote's locks. A failed one only lets them expire.
    """
    has_ended = threading.Event()

    def send_queries() -> None:
        with contextlib.closing(ConnectionPool(endpoint)) as pool:
            while not has_ended.wait(_RENEWAL_INTERVAL_SECONDS) and time.monotonic() < deadline:
                with contextlib.suppress(POSError, OSError):
                    pool.call(methodcaller("resolve_commit", lost_commit_id), timeout=0)

    try:
        with contextlib.suppress(RuntimeError):  # The process cannot start a thread.
            threading.Thread(target=send_queries, name="tidemark-lock-renewal", daemon=True).start()
        yield
    finally:
        has_ended.set()
