"""Undoes transactions by ZODB's rules, which also accept equal records and merge conflicts."""

import contextlib
import itertools
from collections.abc import Callable, Iterator
from operator import methodcaller

from ZODB.POSException import ConflictError, DanglingReferenceError, ReadConflictError, UndoError
from ZODB.TimeStamp import TimeStamp
from ZODB.utils import oid_repr, z64

from tidemark_zodb.agent import Commit
from tidemark_zodb.commit import PendingCommit
from tidemark_zodb.commit_log import find_base_tid, iterate_commits
from tidemark_zodb.conflicts import Store, WriteBuilder
from tidemark_zodb.metadata import decode_details
from tidemark_zodb.pool import Endpoint
from tidemark_zodb.revisions import Revision, to_revision
from tidemark_zodb.scans import PinnedSnapshot
from tidemark_zodb.serials import MAX_TID, to_serial, to_tid

UndoEntry = dict[str, object]


def list_undo_entries(
    endpoint: Endpoint, first: int, last: int, accepts: Callable[[UndoEntry], bool] | None
) -> list[UndoEntry]:
    """Return what ``IStorageUndoable.undoLog`` does."""
    with contextlib.closing(PinnedSnapshot(endpoint)) as snapshot:
        base_tid = find_base_tid(snapshot.pool, snapshot.token)
        commits = iterate_commits(snapshot.pool, snapshot.token, base_tid, snapshot.tid, True)
        entries = filter(accepts, map(_create_entry, commits))
        return list(itertools.islice(entries, first, first - last if last < 0 else last))


def _create_entry(commit: Commit) -> UndoEntry:
    transaction = decode_details(commit.details, commit.tid)
    return {
        **transaction.extension,
        "id": to_serial(commit.tid),
        "time": TimeStamp(transaction.tid).timeTime(),
        "user_name": transaction.user,
        "description": transaction.description,
    }


class Undo:
    """Adds the stores that undo transactions to one commit."""

    def __init__(self, endpoint: Endpoint, commit: PendingCommit, builder: WriteBuilder) -> None:
        self._endpoint = endpoint
        self._commit = commit
        self._builder = builder
        # Later commits are searched for references to deleted objects from here on.
        self._searched_tid = MAX_TID
        # All undone transactions share it, because each new one takes a connection and a barrier.
        self._snapshot: PinnedSnapshot | None = None
        self._base_tid = 0
        commit.grant_checks.append(self._check_deletions)

    def undo_transaction(self, transaction_id: bytes) -> list[bytes]:
        """Return the OIDs that the undo writes. A refusal adds nothing to the commit."""
        tid = to_tid(transaction_id) if len(transaction_id) == 8 else 0
        snapshot = self._pin_snapshot(tid)
        commit = None
        if self._base_tid < tid <= snapshot.tid:
            commit = next(iterate_commits(snapshot.pool, snapshot.token, tid - 1, tid), None)
        if commit is None or to_serial(tid) != transaction_id:
            raise UndoError(f"No retained transaction has the ID {transaction_id!r}")
        try:
            stores = dict(self._create_stores(snapshot, commit))
        except ReadConflictError as error:
            raise UndoError(f"The history no longer has the transaction: {error}") from error
        for oid, store in stores.items():
            self._commit.add_store(oid, store)
            if store.record is None and store.read_serial == z64:
                del self._commit.stores[oid]  # An earlier undo in this commit had restored it.
        self._commit.undone_tids.add(tid)
        self._searched_tid = min(self._searched_tid, tid)
        return list(stores)

    def close(self) -> None:
        """Release the snapshot. It is idempotent."""
        snapshot, self._snapshot = self._snapshot, None
        if snapshot is not None:
            snapshot.close()

    def _pin_snapshot(self, tid: int) -> PinnedSnapshot:
        """Return a snapshot that includes ``tid``, if that commit is saved."""
        if self._snapshot is None or self._snapshot.tid < tid:
            self.close()
            snapshot = PinnedSnapshot(self._endpoint)
            self._base_tid = find_base_tid(snapshot.pool, snapshot.token)
            self._snapshot = snapshot
        return self._snapshot

    def _create_stores(
        self, snapshot: PinnedSnapshot, commit: Commit
    ) -> Iterator[tuple[bytes, Store]]:
        # One TID after the other: a prefetch joins a running load of its OID at any TID.
        written = snapshot.find_revisions(commit.oids, commit.tid)
        replaced = snapshot.find_revisions(commit.oids, commit.tid - 1)
        for oid, undone, previous in zip(commit.oids, written, replaced, strict=True):
            if undone is None and previous is None:
                continue  # It is part of a blob.
            store = self._commit.stores.get(oid)
            if store is None:
                version = snapshot.revisions.load_version(oid, MAX_TID)
                current = to_revision(version)
                store = Store(current.serial if current else z64, None, read_tid=version[1])
                store = _replace_content(store, current)
            if store == _replace_content(store, undone):
                yield oid, _replace_content(store, previous)
            else:
                yield oid, store._replace(record=self._merge(oid, store, undone, previous))

    def _merge(
        self, oid: bytes, current: Store, undone: Revision | None, previous: Revision | None
    ) -> bytes:
        if current.record is not None and undone and previous and not undone.blob_oid:
            with contextlib.suppress(ConflictError):
                return self._builder.merge_records(oid, undone, current.record, previous.record)
        raise UndoError("A later transaction has changed the object", oid)

    @contextlib.contextmanager
    def check_vote(self) -> Iterator[None]:
        """Surround the vote. Most of the search precedes it, so that it holds its locks briefly."""
        self.close()
        self._check_deletions()
        try:
            yield
        except (ConflictError, DanglingReferenceError) as error:
            raise UndoError(f"A later transaction or a pack prevents the undo: {error}") from error

    def _check_deletions(self) -> None:
        """Refuse to delete an object to which a later transaction has left a reference."""
        stores = self._commit.stores
        deleted_oids = {oid for oid, store in stores.items() if store.record is None}
        if not deleted_oids:
            return
        # A merge keeps a second reference from one object.
        for oid, write in self._commit.writes.items():
            _check_references(oid, write.referenced_oids or [], deleted_oids)
        with contextlib.closing(PinnedSnapshot(self._endpoint)) as snapshot:
            # The stored reference lists may be wrong or absent, so it parses every changed record.
            commits = iterate_commits(
                snapshot.pool, snapshot.token, self._searched_tid, snapshot.tid
            )
            oids = {oid for commit in commits for oid in commit.oids}.difference(stores)
            for oid, version in snapshot.load_versions(sorted(oids)):
                if latest := to_revision(version):
                    referenced_oids = self._builder.find_references(latest.record)
                    if referenced_oids is None:
                        request = methodcaller("load_references", oid, snapshot.token)
                        referenced_oids = snapshot.pool.call(request)
                    if referenced_oids is None:
                        raise UndoError(
                            "A later transaction has written a record whose references are unknown,"
                            " and the undo would delete objects; undo through the storage wrapper"
                            " that wrote it",
                            oid,
                        )
                    _check_references(oid, referenced_oids, deleted_oids)
            self._searched_tid = snapshot.tid


def _check_references(oid: bytes, referenced_oids: list[bytes], deleted_oids: set[bytes]) -> None:
    for target in deleted_oids.intersection(referenced_oids):
        raise UndoError(
            "A later transaction has linked the object, which the undo would delete,"
            f" from {oid_repr(oid)}",
            target,
        )


def _replace_content(store: Store, revision: Revision | None) -> Store:
    """The records of all blobs are equal, so a blob's content is its OID."""
    if revision is None:
        return store._replace(record=None, blob_oid=None)
    return store._replace(record=revision.record, blob_oid=revision.blob_oid)
