"""Copies one snapshot into a new FileStorage, with its OIDs and serials."""

import contextlib
import itertools
import os
from collections.abc import Iterator

from ZODB.Connection import TransactionMetaData
from ZODB.FileStorage import FileStorage
from ZODB.POSException import POSKeyError
from ZODB.utils import z64

from tidemark_zodb.storage import TidemarkStorage

_PREFETCH_OBJECTS = 4096


def export_file_storage(storage: TidemarkStorage, path: str) -> int:
    """Write one snapshot to a new FileStorage at ``path``, and return its record count."""
    if os.path.lexists(path):
        raise FileExistsError(f"{path} already exists")
    partial_path = path + ".partial"
    with contextlib.closing(TidemarkStorage(storage.socket_path, server_sync=True)) as snapshot:
        snapshot.poll_invalidations()
        # A FileStorage takes each serial from a transaction, and those must be in order.
        keys = sorted(
            serial + oid for oid, _, serial in _read_records(snapshot, snapshot.scan_oids())
        )
        records = _read_records(snapshot, (key[8:] for key in keys))
        with contextlib.closing(FileStorage(partial_path, create=True)) as target:
            for serial, group in itertools.groupby(records, key=lambda record: record[2]):
                transaction = TransactionMetaData(description="tidemark-zodb export")
                target.tpc_begin(transaction, serial)
                for oid, data, _ in group:
                    target.store(oid, z64, data, "", transaction)
                target.tpc_vote(transaction)
                target.tpc_finish(transaction)
    os.rename(partial_path, path)
    os.replace(partial_path + ".index", path + ".index")
    for suffix in ".lock", ".tmp":
        with contextlib.suppress(FileNotFoundError):
            os.remove(partial_path + suffix)
    return len(keys)


def _read_records(
    snapshot: TidemarkStorage, oids: Iterator[bytes]
) -> Iterator[tuple[bytes, bytes, bytes]]:
    """Yield the OID, data and serial of each of ``oids`` that exists."""
    while batch := list(itertools.islice(oids, _PREFETCH_OBJECTS)):
        snapshot.prefetch(batch)
        for oid in batch:
            with contextlib.suppress(POSKeyError):
                yield oid, *snapshot.load(oid)
