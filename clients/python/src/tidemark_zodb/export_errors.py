"""Makes a failed load fail ``Connection.exportFile``.

``exportFile`` takes every exception from ``load`` for a dangling reference, skips the object and
its descendants, and writes a well-formed file. It hashes the next OID of its queue outside that
handler.
"""

from ZODB.Connection import Connection
from ZODB.POSException import POSKeyError

from tidemark_zodb.callers import find_calling_frame


class _FailingOid:
    def __init__(self, error: BaseException) -> None:
        self._error = error

    def __hash__(self) -> int:
        raise self._error


def defer_error_in_export(error: BaseException) -> None:
    """Make a calling ``exportFile`` raise ``error``, unless that reports an absent object."""
    if not isinstance(error, POSKeyError) and (
        frame := find_calling_frame(Connection, "exportFile")
    ):
        frame.f_locals["oids"].insert(0, _FailingOid(error))
