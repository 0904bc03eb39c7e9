"""Keeps a missing file from becoming the content of a blob.

``Blob.open`` uses paths without calling the storage. It creates a deleted working copy again as an
empty file, and keeps a working copy whose initialization failed. A commit would save either.
"""

import contextlib
import errno
import functools
import os

from ZODB.blob import Blob, BlobFile
from ZODB.Connection import TmpStore
from ZODB.utils import oid_repr

from tidemark_zodb.callers import find_caller

_open_blob = Blob.open
_invalidate_blob = Blob._p_invalidate


def patch_blob_class() -> None:
    Blob.open = _open_complete_file
    Blob._p_invalidate = _invalidate_with_missing_file


def check_savepoint_has_no_blob(oid: bytes) -> None:
    """Refuse the committed file of ``oid`` as a substitute for the missing file of a savepoint."""
    savepoints = find_caller(TmpStore, "loadBlob")
    if savepoints is not None and oid in savepoints.index:
        raise FileNotFoundError(
            errno.ENOENT,
            f"The savepoint's file of blob {oid_repr(oid)} was deleted; abort the transaction",
            savepoints.temporaryDirectory(),
        )


@functools.wraps(_open_blob)
def _open_complete_file(self: Blob, mode: str = "r") -> BlobFile:
    if mode not in ("a", "r+"):
        return _open_blob(self, mode)
    if self._p_blob_uncommitted is None:
        return _create_working_copy(self, mode)
    with open(self._p_blob_uncommitted, "rb") as existing_file:
        file = _open_blob(self, mode)
        if not os.path.sameopenfile(existing_file.fileno(), file.fileno()):
            file.close()
            os.remove(file.name)
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), file.name)
    return file


def _create_working_copy(blob: Blob, mode: str) -> BlobFile:
    if blob._p_blob_committed and blob._p_jar is not None:
        # The agent verifies the file, and downloads it again if it is damaged or missing.
        blob._p_blob_committed = blob._p_jar._storage.loadBlob(blob._p_oid, blob._p_serial)
    try:
        return _open_blob(blob, mode)
    except BaseException:
        _discard_working_copy(blob)
        raise


@functools.wraps(_invalidate_blob)
def _invalidate_with_missing_file(self: Blob) -> None:
    # An error would end the abort before it has invalidated the other changed objects.
    _discard_working_copy(self)
    _invalidate_blob(self)


def _discard_working_copy(blob: Blob) -> None:
    if blob._p_blob_uncommitted is not None:
        with contextlib.suppress(FileNotFoundError):
            os.remove(blob._uncommitted())
