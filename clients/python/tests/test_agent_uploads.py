"""Uploads of slow workers that together exceed the agent's heap."""

import contextlib
import os
import signal
import socket
import struct

from expected_failures import expected_failure
from helpers import open_database

from tidemark_zodb import UnavailableError
from tidemark_zodb.agent import _UPLOAD_BLOB

WORKER_COUNT = 64
OUT_OF_MEMORY_EXIT_CODE = 3


@expected_failure(bug=1423, message="exhausted its heap")
def test_agent_outlasts_many_unfinished_uploads(deployment, monkeypatch):
    monkeypatch.setenv("TIDEMARK_JAVA_OPTIONS", "-Xmx64m")
    deployment.restart_agent()
    # The agent keeps 2 MiB of an upload before it commits them.
    request = _UPLOAD_BLOB + struct.pack(">q", 4 << 20) + os.urandom(1900 << 10)
    with contextlib.ExitStack() as workers, contextlib.suppress(ConnectionError, TimeoutError):
        for _ in range(WORKER_COUNT):
            worker = workers.enter_context(socket.socket(socket.AF_UNIX))
            worker.settimeout(120)
            worker.connect(deployment.socket_path)
            worker.sendall(request)

    try:
        with open_database(deployment, timeout=0):
            pass
    except UnavailableError:
        pid = deployment.get_agent_pid()
        os.kill(pid, signal.SIGKILL)
        exit_code = os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT).si_status
        assert exit_code != OUT_OF_MEMORY_EXIT_CODE, "The agent has exhausted its heap"
        raise
