"""The agent repeats a logged vote over a slow link."""

import contextlib
import copy
import os
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from expected_failures import expected_failure
from helpers import Resource, open_connection, open_database, wait_until
from test_lock_order import restart_server
from test_logged_votes import get_format_level
from transaction.interfaces import TransientError

# The vote's upload takes 64 s while the link is slow, and the locks expire after 15 s.
_VOTE_BYTES = 16 << 20
_SLOW_BYTES_PER_SECOND = 256 << 10
_MAX_SLOW_SECONDS = 30


@contextlib.contextmanager
def start_proxy(server_address, is_slow):
    """Yield the address of a proxy, which limits the rate of uploads while ``is_slow`` is set."""

    def copy_bytes(source, destination, is_upload):
        with contextlib.suppress(OSError), source:
            while data := source.recv(16384):
                destination.sendall(data)
                if is_upload and is_slow.is_set():
                    time.sleep(len(data) / _SLOW_BYTES_PER_SECOND)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def accept_connections():
        with contextlib.suppress(OSError):
            while True:
                client, _ = listener.accept()
                try:
                    server = socket.create_connection(server_address.split(":"))
                except OSError:
                    client.close()
                    continue
                for arguments in (client, server, True), (server, client, False):
                    threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        threading.Thread(target=accept_connections, daemon=True).start()
        try:
            yield f"127.0.0.1:{listener.getsockname()[1]}"
        finally:
            listener.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def start_second_agent(deployment, server_address):
    second = copy.copy(deployment)
    second.servers = server_address
    second.socket_path += "2"
    second.cache_directory = deployment.cache_directory.with_name("second-cache")
    second.start_agent()
    try:
        yield second
    finally:
        second.kill_agent()


# A competitor that is delayed for 15 s lets the commit pass.
@pytest.mark.filterwarnings("ignore:The <class")
@expected_failure(bug=1490, message="FinishFailedError", race=True)
def test_repetition_by_the_agent_keeps_the_logged_locks(deployment):
    def compete():
        manager, root = open_connection(competitor_database)
        deadline = time.monotonic() + _MAX_SLOW_SECONDS
        try:
            while time.monotonic() < deadline:
                with contextlib.suppress(TransientError):
                    with manager:
                        root.setdefault("order", "competitor")
                    return
        finally:
            is_slow.clear()

    def lose_vote():
        is_slow.set()
        restart_server(deployment)
        competitors.append(executor.submit(compete))

    wait_until(lambda: get_format_level(deployment) >= 4)
    competitors, is_slow = [], threading.Event()
    with (
        start_proxy(deployment.servers, is_slow) as proxy_address,
        start_second_agent(deployment, proxy_address) as slow_agent,
        open_database(deployment, timeout=120) as competitor_database,
        open_database(slow_agent, timeout=120) as database,
        ThreadPoolExecutor() as executor,
    ):
        manager, root = open_connection(database)
        with manager as current:
            root.update(order="paid", receipt=os.urandom(_VOTE_BYTES))
            current.join(Resource(on_finish=lose_vote))
        competitors[0].result()
        assert root["order"] == "paid"
