"""The files of blobs: those of the agent's cache, and those that wait for their commit."""

import os
import tempfile
from operator import methodcaller

from ZODB.blob import rename_or_copy_blob
from ZODB.Connection import Connection
from ZODB.POSException import POSKeyError, ReadConflictError

from tidemark_zodb.pool import ConnectionPool
from tidemark_zodb.revisions import Revision


class ActiveBlobs:
    """The blobs of one connection that hold the path of a file, which the agent may evict.

    Frameworks read ``_p_blob_committed`` without asking the storage. So each transaction activates
    its blobs again, which requests their files.
    """

    def __init__(self) -> None:
        self.oids: set[bytes] = set()

    def add_oid(self, oid: bytes) -> None:
        self.oids.add(oid)

    def deactivate_blobs(self, connection: Connection) -> None:
        for oid in list(self.oids):
            blob = connection._cache.get(oid)
            # ``Blob._p_deactivate`` would load a ghost, at the snapshot that has ended.
            if blob is not None and blob._p_changed is not None:
                blob._p_deactivate()  # It stays active while it has an open file.
            if blob is None or blob._p_changed is None:
                self.oids.discard(oid)


def load_blob_path(
    pool: ConnectionPool, snapshot: bytes, oid: bytes, revision: Revision | None
) -> str:
    """Return the blob file of ``revision`` of ``oid``, once the agent has all of it.

    ZODB's copies take ``POSKeyError`` for a record without a file, so expired bytes raise another.
    """
    if revision is None or revision.blob_oid is None:
        raise POSKeyError(oid)
    request = methodcaller("load_blob", revision.blob_oid, snapshot)
    while (path := pool.call(request)) == "":
        pass  # The agent has waited, and is still downloading.
    if path is None:
        raise ReadConflictError("A pack has removed the bytes of the blob", oid=oid)
    return str(path)


def consume_file(path: str, temporary_directory: str) -> str:
    """Move ``path`` to a new name, which it returns. A repeated vote may have to read it again."""
    descriptor, new_path = tempfile.mkstemp(".upload", dir=temporary_directory)
    os.close(descriptor)
    try:
        rename_or_copy_blob(path, new_path, chmod=False)
    except BaseException:
        os.remove(new_path)
        raise
    return new_path
