"""New OIDs for one storage instance."""

import os
import time
from collections.abc import Iterator
from typing import NamedTuple

from ZODB.utils import p64

from tidemark_zodb.agent import HISTORY_BYTES, NO_SNAPSHOT
from tidemark_zodb.pool import ConnectionPool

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
            oid = self._pool.call(lambda connection: connection.allocate_oids(count))
            expiry_seconds = now_seconds + _BLOCK_LIFETIME_SECONDS
            self._block = _Block(owner, expiry_seconds, iter(range(oid + 1, oid + count)))
            self._allocated_count += count
        packed_oid: bytes = p64(oid)
        return packed_oid
