"""Converts between a transaction's user, description and extension, and what a commit records.

The label is the start of the description. The metadata has all three, and is empty if the label
says everything. A copied transaction also keeps its serial and status, before them::

    00 'T' 'M' 'R'  serial:8  status:1
    00 'T' 'M' 'Z'  user_length:4  description_length:4  user  description  extension_pickle

The change log expires, and no backup has it. So a commit also stores these bytes as a blob, whose
OID ends the reference list of each of its records, twice. If the three fields are empty, the
record's own OID takes that place. The targets of a record's pickles are listed once each.
"""

import struct
from typing import NamedTuple

from ZODB.BaseStorage import TransactionRecord
from ZODB.Connection import TransactionMetaData

from tidemark_zodb.serials import to_serial
from tidemark_zodb.state import IMPORT_LABEL

_MAGIC = b"\0TMZ"
_HEADER = struct.Struct(">4sII")
_COPY_MAGIC = b"\0TMR"
_COPY_HEADER = struct.Struct(">4s8sc")
_MAX_LABEL_CHARACTERS = 128

# Tidemark's own commits have such a label. A transaction with one always has metadata.
_INTERNAL_LABEL_PREFIX = "tidemark"
_COLLECTION_LABEL = "tidemark gc"
REFERENCES_LABEL = "tidemark references"
STATE_LABEL = "tidemark-zodb state"
_INTERNAL_LABELS = frozenset(
    {
        "tidemark access",
        "tidemark blob chunks",
        _COLLECTION_LABEL,
        REFERENCES_LABEL,
        STATE_LABEL,
        IMPORT_LABEL,
    }
)


class CommitDetails(NamedTuple):
    label: str = ""
    metadata: bytes = b""

    def is_collection(self) -> bool:
        return self.label == _COLLECTION_LABEL and not self.metadata.startswith(b"\0TM")

    def is_import(self) -> bool:
        """Return whether ``tidemark import`` has made it."""
        return self.label == "tidemark import" and not self.metadata

    def is_internal(self) -> bool:
        """Return whether it is no transaction of the application."""
        return self.label in _INTERNAL_LABELS and not self.metadata.startswith(b"\0TM")


def encode_details(transaction: TransactionMetaData) -> CommitDetails:
    details = _encode_fields(transaction)
    is_only_label = (
        not transaction.user
        and not transaction.extension_bytes
        and details.label.encode() == transaction.description
        and not details.label.startswith(_INTERNAL_LABEL_PREFIX)
    )
    return CommitDetails(details.label) if is_only_label else details


def encode_copied_details(
    transaction: TransactionMetaData, serial: bytes, status: str
) -> CommitDetails:
    label, metadata = _encode_fields(transaction)
    return CommitDetails(label, _COPY_HEADER.pack(_COPY_MAGIC, serial, status.encode()) + metadata)


def encode_stored_details(details: CommitDetails) -> bytes:
    """Return the bytes of the blob for ``details``, or none if the three fields are empty."""
    label, metadata = details.label.encode(), details.metadata
    metadata = metadata or _HEADER.pack(_MAGIC, 0, len(label)) + label
    header_bytes = _HEADER.size + (_COPY_HEADER.size if is_copied(metadata) else 0)
    return metadata if len(metadata) > header_bytes else b""


def is_copied(metadata: bytes) -> bool:
    return metadata.startswith(_COPY_MAGIC)


def split_details_link(referenced_oids: list[bytes]) -> tuple[list[bytes], list[bytes]]:
    """Return the targets of a stored reference list, and its link to details, if any."""
    if len(referenced_oids) >= 2 and referenced_oids[-1] == referenced_oids[-2]:
        return referenced_oids[:-2], referenced_oids[-2:]
    return referenced_oids, []


def _encode_fields(transaction: TransactionMetaData) -> CommitDetails:
    # The constructor encodes text, but a program may assign it afterwards.
    user, description = (
        field.encode() if isinstance(field, str) else field
        for field in (transaction.user, transaction.description)
    )
    label = description.decode(errors="replace")[:_MAX_LABEL_CHARACTERS]
    header = _HEADER.pack(_MAGIC, len(user), len(description))
    extension = getattr(transaction, "extension_bytes", None)
    if extension is None:  # The transactions of a MappingStorage lack it.
        extension = TransactionMetaData(extension=transaction.extension).extension_bytes
    return CommitDetails(label, header + user + description + extension)


def create_expired_transaction(serial: bytes) -> TransactionRecord:
    """Return fields that no reader takes for those of an anonymous commit."""
    return TransactionRecord(serial, " ", b"", b"(not retained)", {"tidemark_expired": True})


def decode_details(details: CommitDetails, tid: int) -> TransactionRecord:
    """Return the fields of commit ``tid``. The metadata of a client other than ZODB is ignored."""
    label, metadata = details
    serial, status = to_serial(tid), b" "
    if is_copied(metadata):
        _, copied_serial, status = _COPY_HEADER.unpack_from(metadata)
        serial = min(copied_serial, serial)  # As for its records, if the source's clock was ahead.
        metadata = metadata[_COPY_HEADER.size :]
    if not metadata.startswith(_MAGIC):
        return TransactionRecord(serial, status.decode(), b"", label, b"")
    _, user_length, description_length = _HEADER.unpack_from(metadata)
    user_end = _HEADER.size + user_length
    description_end = user_end + description_length
    return TransactionRecord(
        serial,
        status.decode(),
        metadata[_HEADER.size : user_end],
        metadata[user_end:description_end],
        metadata[description_end:],
    )
