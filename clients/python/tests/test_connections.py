"""What a connection to the agent holds, and which threads can use it."""

import os
import re
import subprocess
import sys

from helpers import open_connection, open_database

GEVENT_PROGRAM = """
from gevent import get_hub, monkey
monkey.patch_all()
import sys, ZODB, tidemark_zodb

database = ZODB.DB(tidemark_zodb.TidemarkStorage(sys.argv[1]))

def increment_count():
    with database.transaction() as connection:
        connection.root()["count"] = connection.root().get("count", 0) + 1

for _ in range(10):
    increment_count()
    get_hub().threadpool.spawn(increment_count).get()
"""


def test_connection_moves_between_native_threads_under_gevent(deployment):
    command = [sys.executable, "-c", GEVENT_PROGRAM, deployment.socket_path]
    subprocess.run(command, check=True, timeout=300)
    with open_database(deployment) as database:
        assert open_connection(database)[1]["count"] == 20


def test_idle_connection_keeps_no_native_copy_of_its_objects(create_deployment, monkeypatch):
    def measure_buffer_mib():
        pid = deployment.get_agent_pid()
        jcmd = os.path.join(os.path.dirname(os.readlink(f"/proc/{pid}/exe")), "jcmd")
        summary = subprocess.check_output([jcmd, str(pid), "VM.native_memory"], text=True)
        return int(re.search(r"Other \(reserved=(\d+)KB", summary)[1]) >> 10

    monkeypatch.setenv("TIDEMARK_JAVA_OPTIONS", "-XX:NativeMemoryTracking=summary")
    deployment = create_deployment()
    with open_database(deployment) as database:
        connections = [open_connection(database) for _ in range(7)]
        buffer_mibs = []
        for index, (manager, root) in enumerate(connections):
            with manager:
                root["file"] = bytes([index]) * (8 << 20)
            if index in (1, 6):
                buffer_mibs.append(measure_buffer_mib())
        assert buffer_mibs[1] - buffer_mibs[0] < 20
