"""Refuses a stack of storage wrappers behind which ZODB would read or store the wrong bytes.

A wrapper need not call ``registerDB``, so these checks observe what the whole stack does.
"""

import contextlib
import functools
import pickle
from collections.abc import Callable
from contextvars import ContextVar
from dataclasses import dataclass, field

from persistent.mapping import PersistentMapping
from ZODB.blob import BlobStorage
from ZODB.Connection import Connection, TransactionMetaData
from ZODB.DB import DB
from ZODB.DemoStorage import DemoStorage
from ZODB.interfaces import IBlobStorage, IMVCCStorage, IStorage, IStorageWrapper
from ZODB.mvccadapter import MVCCAdapterInstance
from ZODB.POSException import Unsupported
from ZODB.utils import oid_repr, z64

from tidemark_zodb.callers import find_caller, list_callers_with
from tidemark_zodb.errors import UnavailableError
from tidemark_zodb.records import starts_like_pickle

# Above every valid OID. The probe record never reaches the agent.
PROBE_OID = b"tidemark"

# Compressible, because a compressing wrapper leaves other records unchanged.
_PROBE_PICKLES = pickle.dumps(PersistentMapping, 3) + pickle.dumps({"data": {0: "0" * 4096}}, 3)

_PROBE_TEXT = "tidemark-zodb wrapper probe"


@dataclass
class _Probe:
    """The record that a load of ``PROBE_OID`` returns, and the wrappers that the load passed."""

    record: bytes
    wrappers: list[IStorageWrapper] = field(default_factory=list)


_current_probe: ContextVar[_Probe | None] = ContextVar("probe", default=None)


class ProbeTransaction(TransactionMetaData):  # type: ignore[misc,unused-ignore]
    """Saves nothing, so a read-only storage accepts it."""


class ProbeStored(Exception):
    """Ends the probe's commit when its record reaches the storage."""

    def __init__(self, record: bytes, transaction: TransactionMetaData) -> None:
        super().__init__()
        self.record = record
        fields = transaction.user, transaction.description, transaction.extension_bytes
        # Whether a wrapper has encrypted or removed the user, the description or the extension.
        self.hides_metadata = not all(_PROBE_TEXT in repr(each) for each in fields)


def patch_blob_wrapper() -> None:
    """Give a message to the assertion with which ``BlobStorage`` refuses the storage."""
    initialize_wrapper = BlobStorage.__init__

    @functools.wraps(initialize_wrapper)
    def check_and_initialize(
        self: BlobStorage, base_directory: str, storage: IStorage, layout: str = "automatic"
    ) -> None:
        if IBlobStorage.providedBy(storage) and storage.getName().startswith("tidemark:"):
            raise Unsupported(
                f"{storage.getName()} stores blobs itself; remove <blobstorage> or BlobStorage"
            )
        initialize_wrapper(self, base_directory, storage, layout)

    BlobStorage.__init__ = check_and_initialize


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
            "A wrapper hides TidemarkStorage's IMVCCStorage interface, so"
            " ZODB would miss other processes' commits; every wrapper must provide the interfaces"
            " of the storage"
        )


def find_probe_record() -> bytes | None:
    """Return the record of ``PROBE_OID`` during a check, and note the wrappers that load it."""
    probe = _current_probe.get()
    if probe is None:
        return None
    probe.wrappers = list_callers_with("transform_record_data", below=_load_probe)
    return probe.record


def check_connection_is_wrapped(
    connection: Connection, load_stored_root: Callable[[], bytes | None]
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
        stored = _store_probe(database.storage)
        if stored is not None:
            expected_pickles = {stored.record: _PROBE_PICKLES}
        elif database.storage.isReadOnly():
            expected_pickles = _untransform_samples(database.storage, load_stored_root())
        else:
            raise Unsupported("A wrapper dropped the probe record")
        is_bypassed = any(
            _load_probe(connection._storage, _Probe(record)) != pickles
            for record, pickles in expected_pickles.items()
        )
    except UnavailableError:
        raise
    except Exception as error:
        raise refusal from error
    if is_bypassed:
        raise refusal
    if stored is not None and stored.hides_metadata:
        stored_by_connection = _store_probe(connection._storage)
        if stored_by_connection is not None and not stored_by_connection.hides_metadata:
            raise Unsupported(
                f"The wrapper {type(database.storage).__name__} or one below it transforms a"
                " transaction's user, description or extension, but connections would bypass its"
                " tpc_begin; define new_instance in every wrapper"
            )


def check_record_is_pickle(oid: bytes, record: bytes) -> None:
    """Refuse a record on its way to the unpickler if a wrapper still has to decode it."""
    if not starts_like_pickle(record):
        raise Unsupported(
            f"Object {oid_repr(oid)} is no pickle: the wrapper that stored it is missing, or"
            " connections bypass it because it does not call registerDB on its base"
        )


def _untransform_samples(storage: IStorage, stored_root: bytes | None) -> dict[bytes, bytes]:
    """Return the records that a load through ``storage`` changes, each with its result.

    This needs no commit, which a read-only wrapper may refuse. The samples are ``stored_root`` and
    what the wrappers make of the probe. One that the wrappers reject proves nothing.
    """
    plain_probe = _Probe(_PROBE_PICKLES)
    with contextlib.suppress(Exception):
        _load_probe(storage, plain_probe)
    # A registered wrapper's transformation includes those above it, so every subset is tried.
    records = {_PROBE_PICKLES}
    for wrapper in plain_probe.wrappers:
        with contextlib.suppress(Exception):
            records |= {wrapper.transform_record_data(record) for record in records}
    if stored_root is not None:
        records.add(stored_root)
    pickles_by_record = {}
    for record in records:
        with contextlib.suppress(Exception):
            if (pickles := _load_probe(storage, _Probe(record))) != record:
                pickles_by_record[record] = pickles
    return pickles_by_record


def _load_probe(storage: IStorage, probe: _Probe) -> bytes:
    token = _current_probe.set(probe)
    try:
        pickles: bytes = storage.load(PROBE_OID)[0]
        return pickles
    finally:
        _current_probe.reset(token)


def _store_probe(storage: IStorage) -> ProbeStored | None:
    """Return what the wrappers of ``storage`` produce, or None if they drop the record."""
    transaction = ProbeTransaction(_PROBE_TEXT, _PROBE_TEXT, {"probe": _PROBE_TEXT})
    is_begun = False
    try:
        storage.tpc_begin(transaction)
        is_begun = True
        storage.store(PROBE_OID, z64, _PROBE_PICKLES, "", transaction)
        storage.tpc_vote(transaction)  # A wrapper may buffer its stores.
    except ProbeStored as probe:
        return probe
    except Exception:
        if not storage.isReadOnly():  # A read-only wrapper may refuse the probe itself.
            raise
    finally:
        if is_begun:
            storage.tpc_abort(transaction)
    return None
