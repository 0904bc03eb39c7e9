"""``pack``: gives up the history before a time, and collects what was unreachable then."""

import contextlib
import functools
import logging
from collections.abc import Callable, Iterator
from operator import methodcaller
from typing import NamedTuple

from ZODB.POSException import ConflictError, ReadConflictError, StorageError
from ZODB.utils import oid_repr, z64

from tidemark_zodb.agent import MAX_OID, Write
from tidemark_zodb.batches import split_batches
from tidemark_zodb.commit import PendingCommit, commit_state, commit_stores
from tidemark_zodb.conflicts import WriteBuilder
from tidemark_zodb.errors import AgentError
from tidemark_zodb.metadata import (
    REFERENCES_LABEL,
    CommitDetails,
    decode_details,
    encode_copied_details,
    encode_stored_details,
    split_details_link,
)
from tidemark_zodb.pack_time import find_pack_tid
from tidemark_zodb.pool import ConnectionPool, Endpoint
from tidemark_zodb.records import encode_record, parse_references
from tidemark_zodb.revisions import Revision, to_revision
from tidemark_zodb.scans import PinnedSnapshot
from tidemark_zodb.serials import to_serial
from tidemark_zodb.state import DatabaseState

_MAX_SNAPSHOTS = 10
_MAX_VERIFICATIONS = 10
_MAX_CACHED_COMMITS = 256

ReferenceFinder = Callable[[bytes], list[bytes]]

_logger = logging.getLogger(__name__)


class _Correction(NamedTuple):
    oid: bytes
    write: Write
    # The stored details to link, if the reference list has no link yet.
    details: bytes | None

    def count_bytes(self) -> int:
        return len(self.write.stored_bytes or b"") + len(self.details or b"")


def pack_database(
    endpoint: Endpoint,
    pack_seconds: float | None,
    find_references: ReferenceFinder,
    gc: bool | None,
) -> None:
    """Without ``pack_seconds`` it packs to the last commit.

    ``gc`` None collects unless the database may have been mounted, or a copy may continue. Without
    a collection it deletes only the blobs that no record refers to.
    """
    for remaining_count in reversed(range(_MAX_SNAPSHOTS)):
        try:
            with contextlib.closing(PinnedSnapshot(endpoint)) as snapshot:
                _pack_history(snapshot, pack_seconds, find_references, gc)
            return
        except ReadConflictError:
            # An expired snapshot cannot prove that its history continues, so all checks restart.
            if remaining_count == 0:
                raise


def _pack_history(
    snapshot: PinnedSnapshot,
    pack_seconds: float | None,
    find_references: ReferenceFinder,
    gc: bool | None,
) -> None:
    """Each step first moves ``snapshot``, since the checks do not hold for a restored cluster."""
    endpoint = snapshot.pool.endpoint
    state = snapshot.revisions.load_state()
    pack_tid = snapshot.tid
    if pack_seconds is not None:
        pack_tid = min(int(pack_seconds * 1_000_000), pack_tid)
    if pack_tid <= 0 or next(snapshot.scan_oids(), None) is None:
        return
    if gc is None and (state.is_mounted or endpoint.is_mounted):
        _logger.warning(
            "The pack collects no garbage: the database was opened beside others, or comes from a"
            " release that did not record that. Their references to it are invisible. Set pack-gc"
            " to true if there are none, and otherwise to false"
        )
        gc = False
    if gc is None and state.is_copying:
        _logger.warning(
            "The pack collects no garbage: the database has only copied transactions, and their"
            " source may link it again. Pack after the first commit, or set pack-gc to true"
        )
        gc = False

    def record_pack_time(state: DatabaseState) -> DatabaseState:
        snapshot.move_to_latest()
        return state._replace(pack_serial=max(state.pack_serial, to_serial(pack_tid)))

    with contextlib.closing(ConnectionPool(endpoint)) as pool:
        if pack_seconds is not None:
            pack_tid = min(pack_tid, find_pack_tid(pool, pack_seconds))
            if pack_tid <= 0:
                return
        if gc is not False and not state.has_verified_references:
            _verify_references(pool, snapshot, find_references, state.copied_serial)
        # From here on, no undo or iterator begins below the pack's time.
        state = commit_state(pool, record_pack_time)
        if gc is None and (state.is_mounted or state.is_copying):
            raise StorageError("A mount or a restore has changed the database's state; pack again")
        try:
            has_ended = False
            while not has_ended:
                snapshot.move_to_latest()
                has_ended = snapshot.pool.call(
                    methodcaller("collect_garbage", pack_tid, gc is False)
                )
        except AgentError:
            # The refusal may be for a record without a list, which the next pack then corrects.
            commit_state(pool, lambda state: state._replace(has_verified_references=False))
            raise


def _verify_references(
    pool: ConnectionPool,
    snapshot: PinnedSnapshot,
    find_references: ReferenceFinder,
    copied_serial: bytes,
) -> None:
    """Correct the reference lists, which an import or an older release may have got wrong."""
    for remaining_count in reversed(range(_MAX_VERIFICATIONS)):
        try:
            snapshot.move_to_latest()
            _commit_corrections(pool, _iterate_corrections(snapshot, find_references))
            break
        except ConflictError as error:
            if remaining_count == 0 or isinstance(error, ReadConflictError):
                raise

    def record_verification(state: DatabaseState) -> DatabaseState:
        snapshot.move_to_latest()
        if state.copied_serial != copied_serial:
            raise StorageError("Transactions were copied during the pack; pack after the copy")
        return state._replace(has_verified_references=True)

    commit_state(pool, record_verification)


def _iterate_corrections(
    snapshot: PinnedSnapshot, find_references: ReferenceFinder
) -> Iterator[_Correction]:
    state = snapshot.revisions.load_state(snapshot.tid)
    # The source of a copy may still use every OID below the copy's first blob.
    may_create_blobs = not state.is_copying or state.first_blob_oid != z64
    find_commit = functools.lru_cache(_MAX_CACHED_COMMITS)(snapshot.revisions.find_commit)
    for oid, version in snapshot.load_versions(snapshot.scan_oids()):
        if (revision := to_revision(version)) is None:
            continue
        found = parse_references(find_references, revision.record)
        if isinstance(found, Exception):
            raise StorageError(
                f"The references of object {oid_repr(oid)} are unknown ({found!r}), so nothing was"
                " collected; pack through the storage wrapper that wrote it"
            ) from found
        references = {target for target in found if target <= MAX_OID}
        references.update(filter(None, [revision.blob_oid]))
        stored_references = snapshot.pool.call(methodcaller("load_references", oid, snapshot.token))
        stored_targets, details_link = split_details_link(stored_references or [])
        if stored_references is None or references != set(stored_targets):
            stored_bytes = encode_record(revision.record, revision.serial, revision.blob_oid)
            write = Write(revision.start_tid, stored_bytes, sorted(references) + details_link)
            logged = (
                find_commit(revision.start_tid) if may_create_blobs and not details_link else None
            )
            yield _Correction(oid, write, _encode_logged_details(logged, revision))


def _encode_logged_details(logged: CommitDetails | None, revision: Revision) -> bytes | None:
    """Return the stored details of ``revision``, or None unless ``logged`` is its transaction."""
    if logged is None or logged.is_internal() or logged.is_import():
        return None
    fields = decode_details(logged, revision.start_tid)
    if fields.tid != revision.serial:
        return None
    # The blob gets the TID of the correction, so it has to name the serial.
    return encode_stored_details(encode_copied_details(fields, fields.tid, fields.status))


def _commit_corrections(pool: ConnectionPool, corrections: Iterator[_Correction]) -> None:
    for batch in split_batches(corrections, _Correction.count_bytes):
        commit = PendingCommit(pool)
        commit.allows_dangling_references = True
        commit.update_state = None
        for oid, write, details in batch:
            commit.writes[oid] = write
            if details is not None:
                commit.details_by_oid[oid] = details
        commit_stores(commit, WriteBuilder(pool), CommitDetails(REFERENCES_LABEL))
