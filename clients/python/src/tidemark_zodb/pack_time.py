"""Converts the time of a pack to a TID, so that no clock that is ahead shortens the kept history.

ZODB computes the time of ``pack(days=)`` from the caller's clock, so the storage takes every time
as an age by that clock, and checks it against the servers' wall clock and their running time.
"""

import contextlib
import logging
import time

from tidemark_zodb.agent import AgentConnection
from tidemark_zodb.commit import PendingCommit, commit_stores
from tidemark_zodb.conflicts import WriteBuilder
from tidemark_zodb.metadata import STATE_LABEL, CommitDetails
from tidemark_zodb.pool import ConnectionPool
from tidemark_zodb.scans import PinnedSnapshot

# ZODB's tests of storages pack to the present with a clock that gains a second for each reading.
_PRESENT_AGE_SECONDS = 10

# The servers' samples of their running time err by 7%, and omit each restart.
_RUNNING_TIME_FACTOR = 0.9
_RUNNING_TIME_TOLERANCE_SECONDS = 600

_logger = logging.getLogger(__name__)


def find_pack_tid(pool: ConnectionPool, pack_seconds: float) -> int:
    age_seconds = time.time() - pack_seconds
    offset_seconds = 0 if age_seconds < _PRESENT_AGE_SECONDS else _measure_clock_offset(pool)
    if offset_seconds > 1:
        _logger.warning(
            "This host's clock is %.0f s ahead of the servers', so the pack's time is moved back",
            offset_seconds,
        )
    pack_tid = int((pack_seconds - offset_seconds) * 1_000_000)
    return _limit_by_running_time(pool, pack_tid, age_seconds)


def _measure_clock_offset(pool: ConnectionPool) -> float:
    """Return at least the seconds by which this host is ahead of a new TID, or 0 if it is not."""
    commit = PendingCommit(pool)
    commit.update_state, commit.overwrites = lambda state: state, True
    before_seconds = time.time()
    server_seconds = commit_stores(commit, WriteBuilder(pool), CommitDetails(STATE_LABEL)) / 1e6
    return time.time() - server_seconds if before_seconds > server_seconds else 0


def _limit_by_running_time(pool: ConnectionPool, pack_tid: int, age_seconds: float) -> int:
    """Lower ``pack_tid`` if it includes a commit that is clearly younger than ``age_seconds``.

    That is the case after the servers' clock has jumped too, as on a single host.
    """

    def find_tid_before(seconds: float) -> int | None:
        return pool.call(lambda connection: connection.find_tid_before(seconds))

    min_age_seconds = age_seconds * _RUNNING_TIME_FACTOR - _RUNNING_TIME_TOLERANCE_SECONDS
    if min_age_seconds <= 0 or (max_tid := find_tid_before(min_age_seconds)) is None:
        return pack_tid
    with contextlib.closing(PinnedSnapshot(pool.endpoint)) as snapshot:
        horizon_tid = pool.call(AgentConnection.get_horizon_tid)
        tids = max(max_tid, horizon_tid), min(pack_tid, snapshot.tid)
        if tids[0] >= tids[1] or not snapshot.pool.call(
            lambda connection: connection.list_commits(*tids, False, snapshot.token)
        ):
            return pack_tid
    _logger.warning(
        "The pack's time lies %.0f s back, but the cluster has run for less since then. A clock has"
        " jumped or the cluster was down, so the pack keeps that much of its running time",
        age_seconds,
    )
    return max(horizon_tid, find_tid_before(age_seconds) or 0)
