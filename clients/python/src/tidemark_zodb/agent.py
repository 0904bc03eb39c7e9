"""One connection to ``tidemark agent``. docs/agent.md describes the protocol."""

import io
import socket
import struct
import threading
import time
from collections.abc import Iterable, Mapping
from typing import Final

from ZODB.POSException import ReadConflictError

from tidemark_zodb.errors import AgentError, CommitOutcomeUnknownError, UnavailableError

AT_SNAPSHOT: Final = -1

_GREETING = b"TMAG\0\0\0\1"
(
    _BEGIN,
    _RELEASE,
    _LOAD,
    _PREFETCH,
    _ALLOCATE,
    _CLAIM,
    _VOTE,
    _FINISH,
    _ABORT,
    _RESOLVE,
    _LAST_TID,
) = (bytes([code]) for code in range(11))
_OK, _CONFLICT, _UNAVAILABLE, _SNAPSHOT_TOO_OLD, _OUTCOME_UNKNOWN, _ERROR = range(6)

_HEADER = struct.Struct(">IB")
_COUNT = struct.Struct(">I")
_VERSION = struct.Struct(">qq?")
_OID_AND_TID = struct.Struct(">8sq")
_WRITE = struct.Struct(">8sq?I")

_MAX_OBJECT_BYTES = 64 << 20
_MAX_COMMIT_BYTES = 256 << 20
_MAX_COMMIT_OBJECTS = 1_000_000
_RECONNECT_SECONDS = 0.05

# The agent answers within 40 s, so a longer silence means that it is stopped. A kernel timeout
# costs nothing per request; Python's own would add a poll call to each.
_SILENCE_TIMEOUT = struct.pack("ll", 60, 0)


class VoteConflict(Exception):
    """The server refused a vote. ``current_tids`` maps each conflicting OID to its last TID."""

    def __init__(self, current_tids: dict[bytes, int]) -> None:
        super().__init__(current_tids)
        self.current_tids = current_tids


class AgentConnection:
    """A thread-safe connection. It never reconnects: its snapshot and vote end with it."""

    def __init__(self, socket_path: str, timeout: float) -> None:
        self._socket = _connect(socket_path, timeout)
        # Unlike socket.makefile, this reader runs no Python code.
        self._replies = io.BufferedReader(io.FileIO(self._socket.fileno(), closefd=False), 1 << 16)
        self._lock = threading.Lock()
        self._commit_id = b""
        self.is_open = True
        if self._call(b"") != _GREETING:
            self.close()
            raise AgentError(f"{socket_path} is not a Tidemark agent of protocol version 1")

    def close(self) -> None:
        self.is_open = False
        self._replies.close()
        self._socket.close()

    def begin(self, latest: bool) -> list[bytes] | None:
        """Take a new snapshot. Return the OIDs changed since the last, or None if any may have."""
        body = self._call(_BEGIN + bytes([latest]))
        return None if body[8] else [body[start : start + 8] for start in range(9, len(body), 8)]

    def release(self) -> None:
        self._notify(_RELEASE)

    def load(self, oid: bytes, tid: int) -> tuple[bytes | None, int, int]:
        """Return the data (None if absent), start TID and end TID of ``oid`` at ``tid``."""
        body = self._call(_LOAD + _OID_AND_TID.pack(oid, tid))
        start_tid, end_tid, exists = _VERSION.unpack_from(body)
        return body[17:] if exists else None, start_tid, end_tid

    def prefetch(self, oids: Iterable[bytes]) -> None:
        packed = b"".join(oids)[: 8 * _MAX_COMMIT_OBJECTS]
        self._notify(_PREFETCH + _COUNT.pack(len(packed) // 8) + packed)

    def allocate_oids(self, count: int) -> int:
        return self._call_for_integer(_ALLOCATE + _COUNT.pack(count))

    def claim_oids(self, highest_oid: int) -> int:
        return self._call_for_integer(_CLAIM + highest_oid.to_bytes(8, "big"))

    def get_last_tid(self) -> int:
        return self._call_for_integer(_LAST_TID)

    def vote(
        self, label: str, writes: Mapping[bytes, tuple[int, bytes]], checks: Mapping[bytes, int]
    ) -> None:
        """Vote on ``writes`` (read TID and data by OID) and ``checks`` (read TID by OID)."""
        sizes = [len(data) for _, data in writes.values()]
        _check_limit("objects in a commit", len(writes) + len(checks), _MAX_COMMIT_OBJECTS)
        _check_limit("bytes in an object", max(sizes, default=0), _MAX_OBJECT_BYTES)
        _check_limit("bytes in a commit", sum(sizes), _MAX_COMMIT_BYTES)
        encoded_label = label[:128].encode()
        parts = [_VOTE, _COUNT.pack(len(encoded_label)), encoded_label, _COUNT.pack(len(writes))]
        for oid, (read_tid, data) in writes.items():
            parts += _WRITE.pack(oid, read_tid, True, len(data)), data
        parts.append(_COUNT.pack(len(checks)))
        parts += (_OID_AND_TID.pack(oid, read_tid) for oid, read_tid in checks.items())
        self._commit_id = self._call(b"".join(parts))

    def finish(self) -> int:
        try:
            return self._call_for_integer(_FINISH)
        except UnavailableError as error:
            if self.is_open:
                raise
            raise CommitOutcomeUnknownError(self._commit_id) from error

    def abort(self) -> None:
        self._notify(_ABORT)

    def resolve_commit(self, commit_id: bytes) -> int:
        """Return the commit's TID, or 0 if it was not saved."""
        if len(commit_id) != 24:
            raise ValueError(f"commit_id has {len(commit_id)} bytes; expected 24")
        return self._call_for_integer(_RESOLVE + commit_id)

    def _notify(self, request: bytes) -> None:
        with self._lock:
            try:
                self._socket.sendall(request)
            except OSError:
                self.close()

    def _call_for_integer(self, request: bytes) -> int:
        return int.from_bytes(self._call(request), "big")

    def _call(self, request: bytes) -> bytes:
        with self._lock:
            try:
                self._socket.sendall(request)
                status, body = self._receive()
            except BaseException as error:
                # After any interruption, an unread reply could be taken for the next one.
                self.close()
                if isinstance(error, OSError | TypeError | struct.error):
                    raise UnavailableError("The connection to the agent broke") from error
                raise
        if status == _OK:
            return body
        raise _create_error(status, body)

    def _receive(self) -> tuple[int, bytes]:
        length, status = _HEADER.unpack(self._replies.read(_HEADER.size))
        body = self._replies.read(length)
        if len(body) != length:
            raise ConnectionError(f"The reply ends after {len(body)} of {length} bytes")
        return status, body


def _connect(socket_path: str, timeout: float) -> socket.socket:
    deadline = time.monotonic() + timeout
    while True:
        connection = socket.socket(socket.AF_UNIX)
        for option in socket.SO_RCVTIMEO, socket.SO_SNDTIMEO:
            connection.setsockopt(socket.SOL_SOCKET, option, _SILENCE_TIMEOUT)
        try:
            connection.connect(socket_path)
            return connection
        except OSError as error:
            connection.close()
            if time.monotonic() >= deadline:
                raise UnavailableError(f"No agent answers on {socket_path}: {error}") from error
            time.sleep(_RECONNECT_SECONDS)


def _check_limit(subject: str, value: int, limit: int) -> None:
    if value > limit:
        raise AgentError(f"{value} {subject} exceed the limit of {limit}")


def _create_error(status: int, body: bytes) -> Exception:
    if status == _CONFLICT:
        return VoteConflict(dict(_OID_AND_TID.iter_unpack(body)))
    if status == _OUTCOME_UNKNOWN:
        return CommitOutcomeUnknownError(body)
    error_types = {_UNAVAILABLE: UnavailableError, _SNAPSHOT_TOO_OLD: ReadConflictError}
    error: Exception = error_types.get(status, AgentError)(body.decode())
    return error
