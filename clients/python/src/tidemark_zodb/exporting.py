"""Copies one snapshot into a new FileStorage, with its OIDs and serials."""

import contextlib
import itertools
import os
from collections.abc import Iterator

from ZODB.FileStorage import FileStorage
from ZODB.POSException import POSKeyError
from ZODB.utils import u64, z64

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
        deleted_oid = _find_last_deletion(snapshot, max((key[8:] for key in keys), default=z64))
        with contextlib.closing(FileStorage(partial_path, create=True)) as target:
            for serial, group in itertools.groupby(records, key=lambda record: record[2]):
                transaction = snapshot.find_transaction(serial)
                target.tpc_begin(transaction, serial)
                for oid, data, _ in group:
                    target.store(oid, z64, data, "", transaction)
                if deleted_oid is not None and serial == keys[-1][:8]:
                    # A FileStorage issues the OIDs above its highest record.
                    target.restore(deleted_oid, serial, None, "", None, transaction)
                target.tpc_vote(transaction)
                target.tpc_finish(transaction)
    os.rename(partial_path, path)
    os.replace(partial_path + ".index", path + ".index")
    for suffix in ".lock", ".tmp":
        with contextlib.suppress(FileNotFoundError):
            os.remove(partial_path + suffix)
    return len(keys)


def _find_last_deletion(snapshot: TidemarkStorage, highest_live_oid: bytes) -> bytes | None:
    """Return the highest deleted OID above ``highest_live_oid``, if there is one."""
    oids = list(snapshot.scan_oids(u64(highest_live_oid) + 1))
    return next(filter(snapshot.is_deleted, reversed(oids)), None)


def _read_records(
    snapshot: TidemarkStorage, oids: Iterator[bytes]
) -> Iterator[tuple[bytes, bytes, bytes]]:
    """Yield the OID, data and serial of each of ``oids`` that exists."""
    while batch := list(itertools.islice(oids, _PREFETCH_OBJECTS)):
        snapshot.prefetch(batch)
        for oid in batch:
            with contextlib.suppress(POSKeyError):
                yield oid, *snapshot.load(oid)
