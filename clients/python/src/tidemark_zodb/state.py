"""What the storage records about a whole database, in an object outside ZODB's OIDs."""

import struct
from typing import Final, NamedTuple

from ZODB.POSException import StorageError
from ZODB.utils import p64, z64

from tidemark_zodb.serials import to_serial

STATE_OID: Final = p64(2**40 - 2)

# While this object exists, the servers refuse every other load and every commit that ignores it.
MARKER_OID: Final = p64(2**40 - 1)

# The marker of a split transaction: this prefix, its serial, and the state before it.
SPLIT_MARKER_PREFIX: Final = b"transaction "

# Only a commit with this label may store the marker.
IMPORT_LABEL: Final = "tidemark-zodb import"

_VERSION = 1
_FORMAT = struct.Struct(">B?8sq8s8s??")


class DatabaseState(NamedTuple):
    # From the first copied transaction until the first ordinary commit.
    is_copying: bool = False
    # The serial that the last copied transaction had in its source.
    copied_serial: bytes = z64
    # Up to this TID, the serials of revisions differ from those of their commits.
    copy_end_tid: int = 0
    # The copy's latest blobs take OIDs from here on, as oids.py describes. Zero without a blob.
    first_blob_oid: bytes = z64
    # Revisions that were replaced at or before this serial are not offered.
    pack_serial: bytes = z64
    # Whether a pack has compared every stored reference list with its record.
    has_verified_references: bool = False
    # False only if it is known that it was never opened beside other databases, whose references
    # to it are invisible. The servers read this field and ``is_copying`` (ZodbState.java).
    is_mounted: bool = False


def encode_state(state: DatabaseState) -> bytes:
    return _FORMAT.pack(_VERSION, *state)


def decode_state(stored_bytes: bytes | None, start_tid: int) -> DatabaseState:
    if stored_bytes is None:
        # Release 0.3 and the exports of 0.4 have no state, so a mount would be unknown.
        return DatabaseState(is_mounted=True)
    if stored_bytes[0] != _VERSION:
        raise StorageError(
            f"The database's state has version {stored_bytes[0]}, and this release reads"
            f" {_VERSION}; upgrade tidemark-zodb"
        )
    state = DatabaseState(*_FORMAT.unpack(stored_bytes)[1:])
    # An imported file's last serial may lie in the future.
    state = state._replace(pack_serial=min(state.pack_serial, to_serial(start_tid)))
    return state._replace(copy_end_tid=start_tid) if state.is_copying else state
