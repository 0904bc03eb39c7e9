"""Converts between ZODB's records and the bytes that Tidemark stores.

A record is stored as it is, and its serial is that of the commit. An imported record keeps its
serial, and so its ``_p_mtime``, in a header that no pickle can start with::

    00 'T' 'M' 'Z'  serial:8  record

The record of a blob also names the object that has its bytes. A serial of ``maxtid`` stands for
that of the commit::

    00 'T' 'M' 'Z'  ff*8  serial:8  record  blob_oid:8
"""

import io
import re
from collections.abc import Callable
from typing import Any, NamedTuple

from ZODB._compat import PersistentUnpickler
from ZODB.serialize import referencesf
from ZODB.utils import maxtid
from zodbpickle.pickle import UnpicklingError

from tidemark_zodb.serials import to_serial

_MAGIC = b"\0TMZ"
_HEADER_BYTES = len(_MAGIC) + 8
_BLOB_MAGIC = _MAGIC + b"\xff" * 8

# PROTO, and MARK or GLOBAL in the protocols of Python 2.
_PICKLE_START = re.compile(rb"\x80[\x02-\x05]|\(|c[\w.-]+\n[\w.]+\n")

# What parsing raises for bytes that are not a pickle. A signal handler may raise them too.
PARSE_ERRORS = (
    UnpicklingError,
    AssertionError,
    AttributeError,
    EOFError,
    LookupError,
    MemoryError,
    OverflowError,
    TypeError,
    ValueError,
)


def _return_unchanged(record: bytes) -> bytes:
    return record


class RecordTransform(NamedTuple):
    """A storage wrapper's conversion of pickles to records, and its inverse."""

    transform: Callable[[bytes], bytes] = _return_unchanged
    untransform: Callable[[bytes], bytes] = _return_unchanged


IDENTITY = RecordTransform()


def encode_record(
    record: bytes, imported_serial: bytes | None = None, blob_oid: bytes | None = None
) -> bytes:
    if blob_oid is not None:
        return _BLOB_MAGIC + (imported_serial or maxtid) + record + blob_oid
    if imported_serial is None and not record.startswith(_MAGIC):
        return record
    return _MAGIC + (imported_serial or maxtid) + record


def decode_record(stored_bytes: bytes, start_tid: int) -> tuple[bytes, bytes]:
    """Return the record and its serial, which is below the serial of every later revision."""
    if stored_bytes[:4] != _MAGIC:
        return stored_bytes, to_serial(start_tid)
    if stored_bytes.startswith(_BLOB_MAGIC):
        fields = stored_bytes[len(_BLOB_MAGIC) : -8]
        return fields[8:], min(fields[:8], to_serial(start_tid))
    imported_serial = stored_bytes[len(_MAGIC) : _HEADER_BYTES]
    return stored_bytes[_HEADER_BYTES:], min(imported_serial, to_serial(start_tid))


def find_blob_oid(stored_bytes: bytes) -> bytes | None:
    return stored_bytes[-8:] if stored_bytes.startswith(_BLOB_MAGIC) else None


def starts_like_pickle(record: bytes) -> bool:
    return _PICKLE_START.match(record) is not None


def parse_references(
    parse: Callable[[bytes], list[bytes]], pickles: bytes
) -> list[bytes] | Exception:
    """Return the result of ``parse``, or its error if a second call fails too.

    An error that does not repeat is a signal handler's, and propagates.
    """
    try:
        return parse(pickles)
    except PARSE_ERRORS as first_error:
        try:
            parse(pickles)
        except PARSE_ERRORS as second_error:
            if type(second_error) is type(first_error):
                return first_error
        raise


def find_references(pickles: bytes) -> list[bytes] | None:
    """Return the strong references within the database, or None if ``pickles`` cannot be parsed.

    Weak and cross-database references are omitted, as in ZODB's own garbage collection.
    """
    if not starts_like_pickle(pickles):
        return None
    oids = parse_references(lambda data: list(dict.fromkeys(referencesf(data))), pickles)
    if isinstance(oids, Exception):
        return None
    return oids if all(len(oid) == 8 for oid in oids) else None


def find_weak_references(pickles: bytes) -> list[bytes]:
    """Return the weak references within the database. ``pickles`` must be parsable."""
    references: list[Any] = []
    unpickler = PersistentUnpickler(None, references.append, io.BytesIO(pickles))
    unpickler.noload()  # The class.
    unpickler.noload()  # The state.
    oids = []
    for reference in references:
        match reference:
            case ["w", [oid]] | [oid]:
                oids.append(oid.encode("ascii") if isinstance(oid, str) else oid)
    return oids
