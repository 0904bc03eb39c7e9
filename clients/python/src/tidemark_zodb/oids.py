"""New OIDs for one storage instance."""

import os
from collections.abc import Iterator

from ZODB.utils import p64

from tidemark_zodb.agent import HISTORY_BYTES, NO_SNAPSHOT
from tidemark_zodb.pool import ConnectionPool

_BLOCK_SIZE = 64


class OidAllocator:
    """Keeps a block of OIDs, which is valid in one process and one history. Thread-safe."""

    def __init__(self, pool: ConnectionPool) -> None:
        self._pool = pool
        self._block: tuple[tuple[int, bytes] | None, Iterator[int]] = None, iter(())

    def allocate_oid(self, snapshot: bytes) -> bytes:
        owner = os.getpid(), snapshot[:HISTORY_BYTES]
        block_owner, free_oids = self._block
        oid = next(free_oids, None) if block_owner == owner else None
        if oid is None:
            # Without a snapshot, nothing would reveal a restore.
            count = 1 if snapshot == NO_SNAPSHOT else _BLOCK_SIZE
            oid = self._pool.call(lambda connection: connection.allocate_oids(count))
            self._block = owner, iter(range(oid + 1, oid + count))
        packed_oid: bytes = p64(oid)
        return packed_oid
