"""Copies one snapshot into a new FileStorage, with its OIDs and serials."""

import contextlib
import logging
import os
import shutil

from ZODB.BaseStorage import DataRecord
from ZODB.FileStorage import FileStorage
from ZODB.POSException import Unsupported
from ZODB.utils import oid_repr, readable_tid_repr, z64

from tidemark_zodb.blobs import load_blob_path
from tidemark_zodb.iteration import Transaction, find_unused_oid, iterate_state, list_state
from tidemark_zodb.pool import Endpoint
from tidemark_zodb.scans import PinnedSnapshot
from tidemark_zodb.storage import TidemarkStorage

_MAX_FIELD_BYTES = 65_535

_logger = logging.getLogger(__name__)


def export_file_storage(
    storage: TidemarkStorage, path: str, blob_directory: str | None = None
) -> int:
    """Write one snapshot to a new FileStorage at ``path``, and return its record count."""
    for new_path in filter(None, (path, blob_directory)):
        if os.path.lexists(new_path):
            raise FileExistsError(f"{new_path} already exists")
    partial_path = path + ".partial"
    partial_blob_directory = blob_directory and blob_directory.rstrip("/") + ".partial"
    with (
        contextlib.closing(
            PinnedSnapshot(Endpoint(storage.socket_path, storage.timeout))
        ) as snapshot,
        contextlib.closing(
            FileStorage(partial_path, create=True, blob_dir=partial_blob_directory)
        ) as target,
    ):
        keys, highest_oid = list_state(snapshot, z64, snapshot.tid)
        unused_oid = find_unused_oid(snapshot, highest_oid, snapshot.tid)
        for transaction in iterate_state(snapshot, keys, " ", unused_oid):
            _shorten_fields(transaction)
            target.tpc_begin(transaction, transaction.tid)
            for record in transaction:
                _write_record(snapshot, target, transaction, record)
            target.tpc_vote(transaction)
            target.tpc_finish(transaction)
    if blob_directory and partial_blob_directory:
        os.rename(partial_blob_directory, blob_directory)
    os.rename(partial_path, path)
    os.replace(partial_path + ".index", path + ".index")
    for suffix in ".lock", ".tmp":
        with contextlib.suppress(FileNotFoundError):
            os.remove(partial_path + suffix)
    return len(keys)


def _shorten_fields(transaction: Transaction) -> None:
    """A commit may record more than a FileStorage can."""
    for name in "user", "description", "extension_bytes":
        value = getattr(transaction, name)
        if len(value) > _MAX_FIELD_BYTES:
            # A part of a pickle is useless, and a part of a character cannot be decoded.
            text = (
                ""
                if name == "extension_bytes"
                else value[:_MAX_FIELD_BYTES].decode(errors="ignore")
            )
            setattr(transaction, name, text.encode())
            _logger.warning(
                "The export has %s of the %s bytes of %s in transaction %s; a FileStorage holds %s",
                len(text.encode()),
                len(value),
                name,
                readable_tid_repr(transaction.tid),
                _MAX_FIELD_BYTES,
            )


def _write_record(
    snapshot: PinnedSnapshot, target: FileStorage, transaction: Transaction, record: DataRecord
) -> None:
    revision = snapshot.revisions.find_at(record.oid, snapshot.tid)
    if revision is None or revision.blob_oid is None:
        target.restore(record.oid, record.tid, record.data, "", None, transaction)
    elif target.blob_dir is None:
        raise Unsupported(f"Object {oid_repr(record.oid)} is a blob; pass --blob-directory")
    else:
        copy_path = shutil.copyfile(
            load_blob_path(snapshot.pool, snapshot.token, record.oid, revision),
            os.path.join(target.temporaryDirectory(), "export"),
        )
        target.restoreBlob(record.oid, record.tid, record.data, copy_path, None, transaction)
