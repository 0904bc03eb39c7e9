"""New OIDs for one storage instance."""

import os
from collections.abc import Iterator

from ZODB.utils import p64

from tidemark_zodb.agent import HISTORY_BYTES, NO_SNAPSHOT
from tidemark_zodb.pool import ConnectionPool

_MAX_BLOCK_SIZE = 64

# A block is at most this fraction of the transaction's earlier OIDs, since its rest is discarded.
_BLOCK_SIZE_DIVISOR = 8


class OidAllocator:
    """Keeps a block of OIDs, valid in one process, history and transaction. Thread-safe."""

    def __init__(self, pool: ConnectionPool) -> None:
        self._pool = pool
        self._block: tuple[tuple[int, bytes] | None, Iterator[int]] = None, iter(())
        self._allocated_count = 0

    def discard_block(self) -> None:
        """Start a transaction. Only the agent learns which OIDs others have claimed meanwhile."""
        self._block = None, iter(())
        self._allocated_count = 0

    def allocate_oid(self, snapshot: bytes) -> bytes:
        owner = os.getpid(), snapshot[:HISTORY_BYTES]
        block_owner, free_oids = self._block
        oid = next(free_oids, None) if block_owner == owner else None
        if oid is None:
            # Without a snapshot, nothing would reveal a restore.
            max_count = 1 if snapshot == NO_SNAPSHOT else _MAX_BLOCK_SIZE
            count = max(1, min(max_count, self._allocated_count // _BLOCK_SIZE_DIVISOR))
            oid = self._pool.call(lambda connection: connection.allocate_oids(count))
            self._block = owner, iter(range(oid + 1, oid + count))
            self._allocated_count += count
        packed_oid: bytes = p64(oid)
        return packed_oid
