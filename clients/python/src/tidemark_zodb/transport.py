"""Framed requests and replies on one socket to ``tidemark agent``."""

import contextlib
import os
import socket
import struct
import threading
import weakref
from collections.abc import Callable, Iterable

from tidemark_zodb.errors import UnavailableError

_HEADER = struct.Struct(">IB")
_RECEIVE_BYTES = 1 << 16
_MAX_ADDRESS_BYTES = 107

# The agent answers within 40 s, so a longer silence means that it is stopped.
_REPLY_TIMEOUT_SECONDS = 60

_SLOW_REPLY_SECONDS = 1

_open_transports: "weakref.WeakSet[Transport]" = weakref.WeakSet()


class Transport:
    """A socket that one thread uses at a time, in the process that opened it.

    It uses only methods of ``socket.socket`` and sets its own timeout, so it works with a default
    socket timeout and with cooperative sockets. A missing agent raises ``ConnectionError``.
    """

    def __init__(self, socket_path: str) -> None:
        self._process_id = os.getpid()
        self._thread_id = threading.get_native_id()
        # Set from before a request until after its reply. If an exception leaves it set, the
        # stream's position is unknown.
        self.is_broken = False
        self._socket = socket.socket(socket.AF_UNIX)
        _open_transports.add(self)
        try:
            self._socket.settimeout(_REPLY_TIMEOUT_SECONDS)
            _connect_socket(self._socket, socket_path)
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        self.is_broken = True
        if self._process_id == os.getpid():
            # The agent must see the end even if a child process still has the descriptor.
            with contextlib.suppress(OSError):
                self._socket.shutdown(socket.SHUT_RDWR)
        self._socket.close()

    def send_notification(self, request: bytes) -> None:
        """Send a request that has no reply. Its failure only closes the transport."""
        try:
            self.send_request(request, has_reply=False)
        except (ConnectionError, UnavailableError):
            self.close()

    def send_request(
        self,
        request: bytes,
        has_reply: bool = True,
        on_slow_reply: Callable[[], None] | None = None,
        further_parts: Iterable[bytes] = (),
    ) -> tuple[int, bytes]:
        """Return the reply's status and body. ``on_slow_reply`` runs after 1 s without a reply."""
        if self.is_broken or self._process_id != os.getpid():
            self.is_broken = True
            raise ConnectionError("The connection was closed, interrupted or inherited by fork")
        self.is_broken = True
        self._move_socket_to_current_thread()
        try:
            if request:
                self._socket.sendall(request)
            for part in further_parts:
                self._socket.sendall(part)
            if on_slow_reply is not None and not self._wait_for_reply(_SLOW_REPLY_SECONDS):
                on_slow_reply()
            reply = self._receive_reply() if has_reply else (0, b"")
        except TimeoutError as error:
            _raise_unless_socket_timeout(error)
            message = f"The agent did not answer within {_REPLY_TIMEOUT_SECONDS} s"
            raise UnavailableError(message) from error
        self.is_broken = False
        return reply

    def _move_socket_to_current_thread(self) -> None:
        """A cooperative socket can wait only in the native thread that created it."""
        thread_id = threading.get_native_id()
        if thread_id != self._thread_id:
            previous_socket, self._socket = self._socket, self._socket.dup()
            self._thread_id = thread_id
            previous_socket.close()

    def _wait_for_reply(self, timeout_seconds: float) -> bool:
        """Return whether the socket became readable within ``timeout_seconds``."""
        self._socket.settimeout(timeout_seconds)
        try:
            self._socket.recv(1, socket.MSG_PEEK)
        except TimeoutError as error:
            _raise_unless_socket_timeout(error)
            return False
        finally:
            self._socket.settimeout(_REPLY_TIMEOUT_SECONDS)
        return True

    def _receive_reply(self) -> tuple[int, bytes]:
        first_chunk = self._receive_chunk()
        while len(first_chunk) < _HEADER.size:
            first_chunk += self._receive_chunk()
        length, status = _HEADER.unpack_from(first_chunk)
        if len(first_chunk) == _HEADER.size + length:
            return status, first_chunk[_HEADER.size :]
        chunks = [first_chunk[_HEADER.size :]]
        missing_bytes = length - len(chunks[0])
        while missing_bytes > 0:
            chunks.append(self._receive_chunk())
            missing_bytes -= len(chunks[-1])
        return status, b"".join(chunks)

    def _receive_chunk(self) -> bytes:
        chunk = self._socket.recv(_RECEIVE_BYTES)
        if not chunk:
            raise ConnectionError("The agent closed the connection")
        return chunk


def _raise_unless_socket_timeout(error: TimeoutError) -> None:
    if error.args != ("timed out",):
        raise error  # From the application's signal handler.


def _connect_socket(unconnected: socket.socket, socket_path: str) -> None:
    try:
        if len(os.fsencode(socket_path)) <= _MAX_ADDRESS_BYTES:
            unconnected.connect(socket_path)
            return
        # A relative path that fits into a socket address may not fit once it is absolute.
        descriptor = os.open(socket_path, os.O_PATH)
        try:
            unconnected.connect(f"/proc/self/fd/{descriptor}")
        finally:
            os.close(descriptor)
    except OSError as error:
        if error.errno is None:
            raise  # From the application's signal handler.
        raise ConnectionError(error.strerror) from error


def _close_inherited_transports() -> None:
    """Let a vote or snapshot end with the parent. ``send_request`` covers forks that skip hooks."""
    for transport in list(_open_transports):
        transport.close()


os.register_at_fork(after_in_child=_close_inherited_transports)
