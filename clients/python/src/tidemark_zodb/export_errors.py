"""Makes a failed load fail ``Connection.exportFile``.

``exportFile`` takes every exception from ``load`` for a dangling reference, skips the object and
its descendants, and writes a well-formed file. It measures each record outside that handler.
"""

import sys
from types import FrameType

from ZODB.ExportImport import ExportImport

_EMPTY_PICKLES = b"N.N."


class _FailedRecord(bytes):
    error: BaseException

    def __len__(self) -> int:
        raise self.error


def defer_error_in_export(error: BaseException) -> bytes | None:
    """Return a record whose length raises ``error``, if ``exportFile`` called the failed load."""
    frame: FrameType | None = sys._getframe(1)
    while frame is not None and frame.f_code.co_name == "load":  # A savepoint adds one.
        frame = frame.f_back
    if frame is None or frame.f_code is not ExportImport.exportFile.__code__:
        return None
    record = _FailedRecord(_EMPTY_PICKLES)
    record.error = error
    return record
