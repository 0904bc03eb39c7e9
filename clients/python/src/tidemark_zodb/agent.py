"""The requests of the agent's protocol, which docs/agent.md describes."""

import io
import os
import struct
import time
import uuid
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from typing import BinaryIO, Final, NamedTuple

from ZODB.POSException import ConflictError, ReadConflictError

from tidemark_zodb.errors import AgentError, CommitOutcomeUnknownError, UnavailableError
from tidemark_zodb.metadata import CommitDetails
from tidemark_zodb.tid_floor import get_tid_floor
from tidemark_zodb.transport import Transport

# A snapshot token names a history and a TID in it. It is valid on every connection.
NO_SNAPSHOT: Final = bytes(40)
HISTORY_BYTES: Final = 32

MAX_OBJECT_BYTES: Final = 64 << 20
MAX_OID: Final = (2**40 - 1).to_bytes(8, "big")
MAX_CLAIMED_OID: Final = (2**40 - 1 - 2**38).to_bytes(8, "big")

MAX_CONFLICT_OIDS: Final = 4096

_GREETING = b"TMAG\0\0\0\4"
_MIN_REVISION = 1
# The retry of a smaller transaction gets no reservation.
_MIN_RETRY_OBJECTS = 8
(
    _BEGIN,
    _RELEASE,
    _LOAD,
    _PREFETCH,
    _ALLOCATE,
    _OID_LIMIT,
    _VOTE,
    _FINISH,
    _ABORT,
    _RESOLVE,
    _LAST_TID,
    _LOAD_AT,
    _LIST_OIDS,
    _FINISH_IF_HELD,
    _FIND_COMMIT,
    _CLAIM,
    _UPLOAD_BLOB,
    _LOAD_BLOB,
    _LIST_COMMITS,
    _HORIZON,
    _SIZES,
    _PACK,
    _LOAD_REFERENCES,
    _PIN,
    _PACK_BLOBS,
    _LOAD_DETAILS,
    _TID_BEFORE,
    _LOGGED_VOTE,
    _ATTEMPT_AGE,
) = (bytes([code]) for code in range(29))
_OK, _CONFLICT, _UNAVAILABLE, _SNAPSHOT_TOO_OLD, _OUTCOME_UNKNOWN, _ERROR, _DANGLING = range(7)
_OBJECT_DELETED = 7

_COUNT = struct.Struct(">I")
_TID = struct.Struct(">q")
_VERSION = struct.Struct(">qq?")
_OID_AND_TID = struct.Struct(">8sq")
_WRITE = struct.Struct(">8sqB")
_DELETION, _RECORD, _BLOB_RECORD, _DETAILS = range(4)
_UPLOAD_PART_BYTES = 1 << 20
_EXPIRED_COMMIT = _COUNT.pack(0) + b"\0TME"

_MAX_COMMIT_BYTES = 256 << 20
_MAX_COMMIT_OBJECTS = 1_000_000
_MAX_METADATA_BYTES = 256 << 10

# The stored bytes (None if the object is absent), the start TID and the end TID.
Version = tuple[bytes | None, int, int]


class Write(NamedTuple):
    read_tid: int
    stored_bytes: bytes | None  # None deletes the object.
    referenced_oids: list[bytes] | None = None  # None if they are unknown.
    blob_path: str | None = None  # Its blob's OID replaces the last 8 of ``stored_bytes``.
    is_details: bool = False  # It creates the blob of a transaction's details.


class VoteOptions(NamedTuple):
    allows_dangling_references: bool = False
    # A reservation keeps other writers waiting until this connection's next vote or ``abort``.
    reserves_after_conflict: bool = False
    # The commits that it undoes. With any, it may store deleted objects.
    undone_tids: Collection[int] = ()
    # Unless 0, the locks outlast a lost vote for 15 s, and a vote with the same ID takes them over.
    logged_locks_id: int = 0
    # When the transaction began, by ``time.monotonic``. The agent recognizes a prompt retry by it.
    start_time: float | None = None
    # Whether it repeats a lost vote. With logged locks, it then passes commits that fill the heap.
    is_repetition: bool = False


class Commit(NamedTuple):
    tid: int
    details: CommitDetails
    oids: list[bytes]


class VoteConflict(Exception):
    """The server refused a vote. ``current_tids`` maps each conflicting OID to its last TID."""

    def __init__(self, current_tids: dict[bytes, int]) -> None:
        super().__init__(current_tids)
        self.current_tids = current_tids


class DanglingReference(Exception):
    """The server refused a vote that adds a reference to an absent object."""


class AgentConnection(Transport):
    """A connection to the agent, which holds at most one pinned snapshot and one vote for it."""

    def __init__(self, socket_path: str) -> None:
        super().__init__(socket_path)
        self._tid_floor = get_tid_floor(socket_path)
        try:
            greeting = self._call(b"")
            revision = int.from_bytes(greeting[48:52], "big")
            if not greeting.startswith(_GREETING) or revision < _MIN_REVISION:
                raise AgentError(
                    f"{socket_path} is not a Tidemark agent of protocol version 4, revision 1;"
                    " run the same release of the agent and of tidemark-zodb"
                )
        except BaseException:
            self.close()
            raise
        self.database_id = uuid.UUID(bytes=greeting[8:24])
        self.cluster_id = uuid.UUID(bytes=greeting[24:40])
        self.agent_id: int = _TID.unpack_from(greeting, 40)[0]
        # The files that the agent has for this connection's next commit.
        self.upload_indexes: dict[str, int] = {}

    def begin(
        self, latest: bool, previous_snapshot: bytes = NO_SNAPSHOT, own_commit_tid: int = 0
    ) -> tuple[bytes, list[bytes] | None]:
        """Return a new snapshot, and the OIDs changed since the previous one or None for any."""
        fields = bytes([latest]) + previous_snapshot + _TID.pack(own_commit_tid)
        body = self._call(_BEGIN + fields + self._pack_tid_floor())
        self._tid_floor.record_tid(_TID.unpack_from(body, HISTORY_BYTES)[0])
        return body[:40], None if body[40] else _split_oids(body[41:])

    def pin(self, snapshot: bytes) -> None:
        self.send_notification(_PIN + snapshot)

    def release(self) -> None:
        self.send_notification(_RELEASE)

    def load(self, oid: bytes, snapshot: bytes) -> Version:
        return _parse_version(self._call(_LOAD + _pack_oid(oid) + snapshot))

    def load_at(self, oid: bytes, tid: int, snapshot: bytes) -> Version:
        fields = _pack_oid(oid) + _TID.pack(tid) + snapshot
        return _parse_version(self._call(_LOAD_AT + fields + self._pack_tid_floor()))

    def prefetch(self, oids: Iterable[bytes], tid: int) -> None:
        packed = b"".join(map(_pack_oid, oids))[: 8 * _MAX_COMMIT_OBJECTS]
        self.send_notification(_PREFETCH + _TID.pack(tid) + _COUNT.pack(len(packed) // 8) + packed)

    def allocate_oids(self, count: int) -> int:
        return self._call_for_integer(_ALLOCATE + _COUNT.pack(count))

    def get_oid_limit(self) -> int:
        return self._call_for_integer(_OID_LIMIT)

    def claim_oids(self, highest_oid: int) -> None:
        self._call(_CLAIM + _TID.pack(highest_oid))

    def load_references(self, oid: bytes, snapshot: bytes) -> list[bytes] | None:
        """Return the stored reference list, or None if it is incomplete."""
        body = self._call(_LOAD_REFERENCES + _pack_oid(oid) + snapshot)
        return _split_oids(body[1:]) if body[0] else None

    def load_details(
        self, oid: bytes, start_tid: int, last_tid: int, snapshot: bytes
    ) -> tuple[int, bytes] | None:
        """Return the TID and the bytes of the details that a version links, if it links any.

        ``last_tid`` is a readable TID from which the search for the version goes back.
        """
        fields = _pack_oid(oid) + _TID.pack(start_tid) + _TID.pack(last_tid)
        body = self._call(_LOAD_DETAILS + fields + snapshot)
        return (_TID.unpack_from(body)[0], body[_TID.size :]) if body else None

    def load_blob(self, blob_oid: bytes, snapshot: bytes) -> str | None:
        """Return the blob's file, "" while its download continues, or None if it is absent."""
        body = self._call(_LOAD_BLOB + blob_oid + snapshot + self._pack_tid_floor())
        return os.fsdecode(body[1:]) if body[0] else None

    def list_commits(
        self, after_tid: int, last_tid: int, newest_first: bool, snapshot: bytes
    ) -> list[Commit]:
        """Return the first of the commits in ``(after_tid, last_tid]``; none at the end."""
        fields = _TID.pack(after_tid) + _TID.pack(last_tid) + bytes([newest_first])
        body = io.BytesIO(self._call(_LIST_COMMITS + fields + snapshot))
        commits = []
        while packed_tid := body.read(_TID.size):
            details = CommitDetails(_read_counted(body).decode(), _read_counted(body))
            oids = _split_oids(_read_counted(body, 8))
            _read_counted(body, 8)  # The linked OIDs, which only prove that a reference exists.
            commits.append(Commit(_TID.unpack(packed_tid)[0], details, oids))
        return commits

    def get_horizon_tid(self) -> int:
        return self._call_for_integer(_HORIZON)

    def find_tid_before(self, age_seconds: float) -> int | None:
        """Return a TID of that age by the cluster's running time, or 0; None on release 0.4."""
        body = self._call(_TID_BEFORE + _TID.pack(int(age_seconds * 1000)))
        return _TID.unpack(body)[0] if body else None

    def get_sizes(self) -> tuple[int, int]:
        """Return the number of records, and the bytes of all current objects."""
        record_count, size_bytes = struct.unpack(">qq", self._call(_SIZES + self._pack_tid_floor()))
        return record_count, size_bytes

    def collect_garbage(self, tid: int, blobs_only: bool) -> bool:
        """Return whether the collection has ended. If not, it continues; call this again."""
        return bool(self._call_for_tid((_PACK_BLOBS if blobs_only else _PACK) + _TID.pack(tid)))

    def list_oids(self, first_oid: int, snapshot: bytes) -> list[bytes]:
        """Return the next OIDs that may exist in ``snapshot``, in order; none at the end."""
        return _split_oids(self._call(_LIST_OIDS + first_oid.to_bytes(8, "big") + snapshot))

    def find_commit(self, tid: int, snapshot: bytes) -> CommitDetails | None:
        """Return None if no such commit is retained."""
        body = self._call(_FIND_COMMIT + _TID.pack(tid) + snapshot + self._pack_tid_floor())
        if body == _EXPIRED_COMMIT:
            return None
        label_end = _COUNT.size + _COUNT.unpack_from(body)[0]
        return CommitDetails(body[_COUNT.size : label_end].decode(), body[label_end:])

    def get_last_tid(self) -> int:
        return self._call_for_tid(_LAST_TID + self._pack_tid_floor())

    def vote(
        self,
        details: CommitDetails,
        writes: Mapping[bytes, Write],
        checks: Mapping[bytes, int],
        snapshot: bytes,
        options: VoteOptions,
        on_slow_reply: Callable[[], None] | None = None,
    ) -> bytes:
        """Vote on ``writes`` and ``checks`` (read TID by OID), and return the commit ID."""
        sizes = [len(write.stored_bytes or b"") for write in writes.values()]
        check_commit_limits(len(writes) + len(checks), max(sizes, default=0), sum(sizes))
        label, metadata = details.label.encode(), details.metadata
        _check_limit("bytes of user, description and extension", len(metadata), _MAX_METADATA_BYTES)
        locks_id = options.logged_locks_id
        logged_fields = _TID.pack(locks_id) + bytes([options.is_repetition])
        parts = [_LOGGED_VOTE + logged_fields if locks_id else _VOTE]
        parts += [_COUNT.pack(len(label)), label, _COUNT.pack(len(metadata)), metadata]
        parts.append(_COUNT.pack(len(writes)))
        for oid, (read_tid, stored_bytes, referenced_oids, blob_path, is_details) in writes.items():
            if blob_path is not None:
                upload_index = _COUNT.pack(self._upload_blob(blob_path))
                parts += _WRITE.pack(oid, read_tid, _BLOB_RECORD), upload_index
            else:
                kind = _DELETION if stored_bytes is None else _DETAILS if is_details else _RECORD
                parts.append(_WRITE.pack(oid, read_tid, kind))
            if referenced_oids and max(referenced_oids) > MAX_OID:
                # No such object can exist, and a reference list cannot name it.
                if not options.allows_dangling_references:
                    raise DanglingReference(f"OID {max(referenced_oids).hex()} is above 2^40")
                referenced_oids = [target for target in referenced_oids if target <= MAX_OID]
            if stored_bytes is not None:
                parts += _COUNT.pack(len(stored_bytes)), stored_bytes
                parts.append(bytes([referenced_oids is not None]))
                parts += _COUNT.pack(len(referenced_oids or ())), *(referenced_oids or ())
        parts.append(_COUNT.pack(len(checks)))
        parts += (_OID_AND_TID.pack(oid, read_tid) for oid, read_tid in checks.items())
        parts += snapshot, bytes(options[:2])
        parts += _COUNT.pack(len(options.undone_tids)), *map(_TID.pack, options.undone_tids)
        if options.start_time is not None and len(writes) + len(checks) >= _MIN_RETRY_OBJECTS:
            age_millis = min(int(1000 * (time.monotonic() - options.start_time)), 2**31 - 1)
            self.send_notification(_ATTEMPT_AGE + _COUNT.pack(age_millis))
        return self._call(b"".join(parts), on_slow_reply)

    def _upload_blob(self, path: str) -> int:
        if path not in self.upload_indexes:
            with open(path, "rb") as file:
                size_bytes = os.fstat(file.fileno()).st_size
                status, body = self.send_request(
                    _UPLOAD_BLOB + _TID.pack(size_bytes),
                    further_parts=_read_parts(file, size_bytes),
                )
            if status != _OK:
                raise _create_error(status, body)
            self.upload_indexes[path] = int.from_bytes(body, "big")
        return self.upload_indexes[path]

    def finish(self) -> int:
        self.upload_indexes = {}
        return self._call_for_tid(_FINISH)

    def finish_if_held(self) -> int:
        """Like ``finish``, but raise ``UnavailableError`` instead of repeating a lost vote."""
        self.upload_indexes = {}
        return self._call_for_tid(_FINISH_IF_HELD)

    def abort(self) -> None:
        self.upload_indexes = {}
        self.send_notification(_ABORT)

    def resolve_commit(self, commit_id: bytes) -> int:
        """Return the commit's TID, or 0 if it was not saved."""
        if len(commit_id) != 24:
            raise ValueError(f"commit_id has {len(commit_id)} bytes; expected 24")
        return self._call_for_tid(_RESOLVE + commit_id)

    def _pack_tid_floor(self) -> bytes:
        return _TID.pack(self._tid_floor.get_tid())

    def _call_for_tid(self, request: bytes) -> int:
        tid = self._call_for_integer(request)
        self._tid_floor.record_tid(tid)
        return tid

    def _call_for_integer(self, request: bytes) -> int:
        return int.from_bytes(self._call(request), "big")

    def _call(self, request: bytes, on_slow_reply: Callable[[], None] | None = None) -> bytes:
        status, body = self.send_request(request, True, on_slow_reply)
        if status == _OK:
            return body
        raise _create_error(status, body)


def get_snapshot_tid(snapshot: bytes) -> int:
    return int.from_bytes(snapshot[HISTORY_BYTES:], "big")


def get_agent_id(snapshot: bytes) -> int:
    return int.from_bytes(snapshot[16:24], "big", signed=True)


def move_snapshot(snapshot: bytes, tid: int) -> bytes:
    """Return the snapshot at ``tid`` of the same history."""
    return snapshot[:HISTORY_BYTES] + _TID.pack(tid)


def check_commit_limits(object_count: int, max_object_bytes: int, total_bytes: int) -> None:
    _check_limit("objects in a commit", object_count, _MAX_COMMIT_OBJECTS)
    _check_limit("bytes in an object", max_object_bytes, MAX_OBJECT_BYTES)
    _check_limit("bytes in a commit", total_bytes, _MAX_COMMIT_BYTES)


def _read_parts(file: BinaryIO, size_bytes: int) -> Iterator[bytes]:
    while size_bytes > 0:
        if not (part := file.read(min(size_bytes, _UPLOAD_PART_BYTES))):
            raise AgentError(f"{file.name} became {size_bytes} bytes shorter during its upload")
        size_bytes -= len(part)
        yield part


def _read_counted(body: BinaryIO, item_bytes: int = 1) -> bytes:
    return body.read(item_bytes * _COUNT.unpack(body.read(_COUNT.size))[0])


def _pack_oid(oid: bytes) -> bytes:
    if len(oid) != 8:
        raise ValueError(f"The OID {oid!r} has {len(oid)} bytes; expected 8")
    return oid


def _split_oids(packed: bytes) -> list[bytes]:
    return [packed[start : start + 8] for start in range(0, len(packed), 8)]


def _parse_version(body: bytes) -> Version:
    start_tid, end_tid, exists = _VERSION.unpack_from(body)
    return body[_VERSION.size :] if exists else None, start_tid, end_tid


def _check_limit(subject: str, value: int, limit: int) -> None:
    if value > limit:
        raise AgentError(f"{value} {subject} exceed the limit of {limit}")


def _create_error(status: int, body: bytes) -> Exception:
    if status == _CONFLICT:
        return VoteConflict(dict(_OID_AND_TID.iter_unpack(body)))
    if status == _OUTCOME_UNKNOWN:
        return CommitOutcomeUnknownError(body)
    error_types = {
        _UNAVAILABLE: UnavailableError,
        _SNAPSHOT_TOO_OLD: ReadConflictError,
        _DANGLING: DanglingReference,
        _OBJECT_DELETED: ConflictError,
    }
    error: Exception = error_types.get(status, AgentError)(body.decode())
    return error
