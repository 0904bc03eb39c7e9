"""Refuses a stack of storage wrappers behind which ZODB would read or store the wrong bytes.

A wrapper need not call ``registerDB``, so these checks observe what the whole stack does.
"""

import pickle
from collections.abc import Callable

from persistent.mapping import PersistentMapping
from ZODB.Connection import Connection, TransactionMetaData
from ZODB.DB import DB
from ZODB.DemoStorage import DemoStorage
from ZODB.interfaces import IMVCCStorage, IStorage, IStorageWrapper
from ZODB.mvccadapter import MVCCAdapterInstance
from ZODB.POSException import Unsupported
from ZODB.utils import z64

from tidemark_zodb.callers import find_caller

# Above every valid OID. The probe record never reaches the agent.
PROBE_OID = b"tidemark"

# Compressible, because a compressing wrapper leaves other records unchanged.
_PROBE_PICKLES = pickle.dumps(PersistentMapping, 3) + pickle.dumps({"data": {0: "0" * 4096}}, 3)


class ProbeTransaction(TransactionMetaData):  # type: ignore[misc,unused-ignore]
    """Saves nothing, so a read-only storage accepts it."""


class ProbeStored(Exception):
    """Ends the probe's commit when its record reaches the storage."""

    def __init__(self, record: bytes) -> None:
        super().__init__()
        self.record = record


def check_snapshots_are_exposed(registered_wrapper: IStorageWrapper | None) -> None:
    """Refuse a wrapper behind which ZODB would wait for invalidations that never come."""
    # A DemoStorage requires that its base does not change.
    is_adapted = (
        find_caller(MVCCAdapterInstance, "poll_invalidations") is not None
        and find_caller(DemoStorage, "lastTransaction") is None
    )
    if is_adapted or not (
        registered_wrapper is None or IMVCCStorage.providedBy(registered_wrapper)
    ):
        raise Unsupported(
            "A wrapper, such as <blobstorage>, hides TidemarkStorage's IMVCCStorage interface, so"
            " ZODB would miss other processes' commits; every wrapper must provide the interfaces"
            " of the storage"
        )


def check_connection_is_wrapped(
    connection: Connection, set_probe_record: Callable[[bytes | None], None]
) -> None:
    """Refuse a new database unless ``connection`` reads what all of its wrappers would store."""
    database = find_caller(DB, "__init__")
    if database is None:
        return
    refusal = Unsupported(
        f"Connections would bypass the wrapper {type(database.storage).__name__} or one below it;"
        " each wrapper that transforms records must call registerDB on its base, and either all"
        " wrappers or none must define new_instance"
    )
    try:
        record = _store_probe(database.storage)
        if record is None and database.storage.isReadOnly():
            return
        set_probe_record(record)
        pickles, _ = connection._storage.load(PROBE_OID)
    except Exception as error:
        raise refusal from error
    finally:
        set_probe_record(None)
    if pickles != _PROBE_PICKLES:
        raise refusal


def _store_probe(storage: IStorage) -> bytes | None:
    """Return the record that the wrappers of ``storage`` produce, or None if they drop it."""
    transaction = ProbeTransaction(description="tidemark-zodb wrapper probe")
    is_begun = False
    try:
        storage.tpc_begin(transaction)
        is_begun = True
        storage.store(PROBE_OID, z64, _PROBE_PICKLES, "", transaction)
        storage.tpc_vote(transaction)  # A wrapper may buffer its stores.
    except ProbeStored as probe:
        return probe.record
    except Exception:
        if not storage.isReadOnly():  # A read-only wrapper may refuse the probe itself.
            raise
    finally:
        if is_begun:
            storage.tpc_abort(transaction)
    return None
