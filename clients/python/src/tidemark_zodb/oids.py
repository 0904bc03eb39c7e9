"""New OIDs, and the gaps that keep them apart from OIDs that a source or a program chooses.

Blobs and details take OIDs from the same sequence as records. A copy therefore puts them far above
its source's OIDs. Its own records start above those again, with a second gap, in which a copy of
this database has room for its blobs::

    the source's records   BLOB_OID_DISTANCE   the copy's blobs   RECORD_OID_DISTANCE   own records
"""

import contextlib
import os
import time
from collections.abc import Iterator
from typing import NamedTuple

from ZODB.utils import p64, u64

from tidemark_zodb.agent import HISTORY_BYTES, NO_SNAPSHOT
from tidemark_zodb.errors import AgentError
from tidemark_zodb.pool import ConnectionPool
from tidemark_zodb.revisions import RevisionReader

# The source of a copy may create this many objects before it reaches the copy's blobs.
BLOB_OID_DISTANCE = 2**28

# From a copy's first blob to the first record of its own.
RECORD_OID_DISTANCE = 2**25

# Replaces BLOB_OID_DISTANCE once the source has jumped past the blobs. The servers let a database
# skip 2^29 OIDs at once, which has to cover both, and RECORD_OID_DISTANCE twice.
MOVED_BLOB_OID_DISTANCE = 2**27

_MAX_BLOCK_SIZE = 64

# A block is at most this fraction of the OIDs since the last expiry, which discards its rest.
_BLOCK_SIZE_DIVISOR = 8

# Only the agent learns of claims, so each claim waits until blocks of this age have expired.
_BLOCK_LIFETIME_SECONDS = 0.01


class _Block(NamedTuple):
    owner: tuple[int, bytes] | None
    expiry_seconds: float
    free_oids: Iterator[int]


class OidAllocator:
    """Keeps a block of OIDs, valid briefly, in one process and history. Thread-safe."""

    def __init__(self, pool: ConnectionPool) -> None:
        self._pool = pool
        self._block = _Block(None, 0.0, iter(()))
        self._allocated_count = 0
        self._has_passed_blobs = False

    def allocate_oid(self, snapshot: bytes) -> bytes:
        owner = os.getpid(), snapshot[:HISTORY_BYTES]
        now_seconds = time.clock_gettime(time.CLOCK_BOOTTIME)
        block = self._block
        is_valid = block.owner == owner and now_seconds < block.expiry_seconds
        oid = next(block.free_oids, None) if is_valid else None
        if oid is None:
            if not is_valid:
                self._allocated_count = 0
            # Without a snapshot, nothing would reveal a restore.
            max_count = 1 if snapshot == NO_SNAPSHOT else _MAX_BLOCK_SIZE
            count = max(1, min(max_count, self._allocated_count // _BLOCK_SIZE_DIVISOR))
            oid = self._allocate_block(count)
            expiry_seconds = now_seconds + _BLOCK_LIFETIME_SECONDS
            self._block = _Block(owner, expiry_seconds, iter(range(oid + 1, oid + count)))
            self._allocated_count += count
        packed_oid: bytes = p64(oid)
        return packed_oid

    def _allocate_block(self, count: int) -> int:
        first_oid = self._pool.call(lambda connection: connection.allocate_oids(count))
        if first_oid < BLOB_OID_DISTANCE or self._has_passed_blobs:
            return first_oid
        first_blob_oid = u64(RevisionReader(self._pool).load_state().first_blob_oid)
        if first_blob_oid <= first_oid < first_blob_oid + RECORD_OID_DISTANCE:
            _try_skip_oids(self._pool, first_blob_oid + RECORD_OID_DISTANCE)
            first_oid = self._pool.call(lambda connection: connection.allocate_oids(count))
        self._has_passed_blobs = True
        return first_oid


def skip_chosen_oids(pool: ConnectionPool, highest_oid: int) -> None:
    """Leave the gaps of a copy above ``highest_oid``, for a program that chooses its own OIDs."""
    _try_skip_oids(pool, highest_oid + BLOB_OID_DISTANCE + RECORD_OID_DISTANCE)


def _try_skip_oids(pool: ConnectionPool, next_oid: int) -> None:
    """The servers may refuse the claim. Without the gap, they refuse a later collision."""
    with contextlib.suppress(AgentError):
        pool.call(lambda connection: connection.claim_oids(next_oid - 1))
