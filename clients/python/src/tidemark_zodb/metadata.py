"""Converts between a transaction's user, description and extension, and what a commit records.

The label is the start of the description. The metadata has all three, and is empty if the label
says everything::

    00 'T' 'M' 'Z'  user_length:4  description_length:4  user  description  extension_pickle
"""

import struct
from typing import NamedTuple

from ZODB.Connection import TransactionMetaData

_MAGIC = b"\0TMZ"
_HEADER = struct.Struct(">4sII")
_MAX_LABEL_CHARACTERS = 128


class CommitDetails(NamedTuple):
    """Both fields are empty for a commit whose record is no longer retained."""

    label: str = ""
    metadata: bytes = b""


def encode_details(transaction: TransactionMetaData) -> CommitDetails:
    user, description = transaction.user, transaction.description
    extension = transaction.extension_bytes
    label = description.decode(errors="replace")[:_MAX_LABEL_CHARACTERS]
    if not user and not extension and label.encode() == description:
        return CommitDetails(label)
    header = _HEADER.pack(_MAGIC, len(user), len(description))
    return CommitDetails(label, header + user + description + extension)


def decode_details(details: CommitDetails) -> TransactionMetaData:
    """Return the transaction's fields. The metadata of a client other than ZODB is ignored."""
    label, metadata = details
    if not metadata.startswith(_MAGIC):
        return TransactionMetaData(description=label)
    _, user_length, description_length = _HEADER.unpack_from(metadata)
    user_end = _HEADER.size + user_length
    description_end = user_end + description_length
    return TransactionMetaData(
        metadata[_HEADER.size : user_end],
        metadata[user_end:description_end],
        metadata[description_end:],
    )
