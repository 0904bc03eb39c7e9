"""The connections of one storage instance, and the retry that hides an agent's restart."""

import time
import uuid
from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeVar

from tidemark_zodb.agent import AgentConnection
from tidemark_zodb.errors import AgentError, UnavailableError

_RECONNECT_SECONDS = 0.05

_Result = TypeVar("_Result")


@dataclass
class Endpoint:
    """The agent's address and the database behind it. All instances of a storage share it."""

    socket_path: str
    timeout: float
    database_id: uuid.UUID | None = None
    cluster_id: uuid.UUID | None = None
    # Whether this process has opened the database beside others.
    is_mounted: bool = False
    # The cluster whose state was last seen to record that.
    mount_cluster_id: uuid.UUID | None = None

    def open_connection(self) -> AgentConnection:
        connection = AgentConnection(self.socket_path)
        if self.database_id not in (None, connection.database_id):
            connection.close()
            raise AgentError(
                f"The agent on {self.socket_path} now serves database {connection.database_id}"
                f" instead of {self.database_id}; open a new storage to use it"
            )
        self.cluster_id = connection.cluster_id
        self.database_id = connection.database_id
        return connection


class ConnectionPool:
    """Lends each caller a connection of its own. Thread-safe.

    It has no lock that an asynchronous exception or a fork could leave held: ``list.pop`` passes
    the ownership, and a connection that is never returned is closed by the garbage collector.
    """

    def __init__(self, endpoint: Endpoint) -> None:
        self.endpoint = endpoint
        self._idle_connections: list[AgentConnection] = []

    def call(
        self, request: Callable[[AgentConnection], _Result], timeout: float | None = None
    ) -> _Result:
        """Run an idempotent ``request``, and repeat it on a new connection if the agent is gone."""
        try:
            return self._run_request(request)
        except ConnectionError:
            return self.retry_while_disconnected(lambda: self._run_request(request), timeout)

    def _run_request(self, request: Callable[[AgentConnection], _Result]) -> _Result:
        connection = self._pop_connection() or self.endpoint.open_connection()
        try:
            return request(connection)
        finally:
            self.return_connection(connection)

    def retry_while_disconnected(
        self, action: Callable[[], _Result], timeout: float | None = None
    ) -> _Result:
        """Repeat ``action`` until ``timeout`` seconds after its first ``ConnectionError``."""
        try:
            return action()
        except ConnectionError:
            self.close()  # They lead to the same agent.
        deadline = time.monotonic() + (self.endpoint.timeout if timeout is None else timeout)
        while True:
            try:
                return action()
            except ConnectionError as error:
                if time.monotonic() >= deadline:
                    message = f"No agent answers on {self.endpoint.socket_path}: {error}"
                    raise UnavailableError(message) from error
            time.sleep(_RECONNECT_SECONDS)

    def take_connection(self) -> AgentConnection:
        return self._pop_connection() or self.endpoint.open_connection()

    def return_connection(self, connection: AgentConnection) -> None:
        if not connection.is_broken:
            self._idle_connections.append(connection)
        else:
            connection.close()

    def pin_snapshot(self, snapshot: bytes) -> bool:
        """Return whether an idle connection has sent the request, which has no reply."""
        connection = self._pop_connection()
        if connection is None:
            return False
        connection.pin(snapshot)
        is_sent = not connection.is_broken
        self.return_connection(connection)
        return is_sent

    def release_snapshots(self) -> None:
        """Unpin the snapshot of every idle connection, by closing all but one."""
        connection = self._pop_connection()
        if connection is not None:
            self.close()
            connection.release()
            self.return_connection(connection)

    def close(self) -> None:
        while self._idle_connections and (connection := self._pop_connection()):
            connection.close()

    def _pop_connection(self) -> AgentConnection | None:
        try:
            return self._idle_connections.pop()
        except IndexError:
            return None
