"""Opens a FileStorage for an import, and proves that its transactions fill the whole file.

A read-only FileStorage stops silently at the first incomplete transaction.
"""

import contextlib
import os
from collections.abc import Iterator

from ZODB.FileStorage.FileStorage import FileStorage, FileStorageFormatError
from ZODB.fsIndex import fsIndex
from ZODB.POSException import StorageError


@contextlib.contextmanager
def open_complete_file(path: str) -> Iterator[FileStorage]:
    """Yield ``path`` read-only, or raise ``StorageError`` if a part of it is missing."""
    try:
        source = FileStorage(path, read_only=True)
    except FileStorageFormatError as error:
        raise StorageError(f"{path} does not start with the header of a FileStorage") from error
    with contextlib.closing(source):
        check_file_end(source)
        if not source._used_index:
            _check_ignored_index(path, source.getSize())
        yield source


def check_file_end(source: FileStorage) -> None:
    """Raise ``StorageError`` unless the transactions that ``source`` has read end with its file."""
    file_size = os.path.getsize(source.getName())
    if source.getSize() != file_size:
        raise StorageError(
            f"{source.getName()} has {file_size} bytes, but the complete transactions that were"
            f" read end at byte {source.getSize()}: it is truncated, damaged or being written."
            " Stop its writer and copy it again. If a crash left an unfinished commit, open the"
            " file once with ZODB, which removes everything after that byte"
        )


def _check_ignored_index(path: str, file_size: int) -> None:
    """Only the saved index reveals a truncation exactly between two transactions."""
    try:
        indexed_size = fsIndex.load(f"{path}.index")["pos"]
    except Exception:  # As for ZODB, an absent or unreadable index says nothing about the file.
        return
    if indexed_size > file_size:
        raise StorageError(
            f"{path} has {file_size} bytes, but {path}.index describes {indexed_size}: the file is"
            " truncated. Copy it again, or delete the index if it belongs to another file"
        )
