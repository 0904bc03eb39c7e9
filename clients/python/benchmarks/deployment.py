"""Server and agent processes of a checkout, for the tests and the benchmark."""

import os
import shutil
import signal
import socket
import subprocess
from pathlib import Path

_LAUNCHER = str(Path(__file__).resolve().parents[3] / "bin" / "tidemark")


def find_free_port() -> int:
    """Return the first of 300 free loopback ports below the ephemeral range."""
    first_slot = os.getpid()
    for slot in range(first_slot, first_slot + 20):
        first_port = 10_000 + slot % 20 * 300
        try:
            for port in range(first_port, first_port + 300):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
        except OSError:
            continue
        return first_port
    raise OSError("No range of free ports between 10000 and 16000")


class Deployment:
    """A local cluster and one agent, all under ``directory``."""

    def __init__(self, directory: Path, server_count: int = 1) -> None:
        self._directory = directory
        self._server_count = server_count
        self._first_port = find_free_port()
        self._agent: subprocess.Popen[bytes] | None = None
        self.socket_path = str(directory / "agent.sock")
        self.servers = ",".join(
            f"127.0.0.1:{self._first_port + index}" for index in range(server_count)
        )

    def __enter__(self) -> "Deployment":
        try:
            self.start_servers()
            self.start_agent()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.kill_agent()
        self.stop_servers()

    def run(self, *arguments: object) -> str:
        return subprocess.check_output([_LAUNCHER, *map(str, arguments)], text=True)

    def start_servers(self) -> None:
        self.run(
            *("cluster", "start", "--directory", self._directory / "cluster"),
            *("--servers", self._server_count, "--port", self._first_port),
        )

    def stop_servers(self) -> None:
        self.run("cluster", "stop", "--directory", self._directory / "cluster")

    def kill_server(self, index: int) -> None:
        pid_path = self._directory / "cluster" / f"server-{index}" / "pid"
        os.kill(int(pid_path.read_text()), signal.SIGKILL)

    def start_agent(self) -> None:
        command = [_LAUNCHER, "agent", "--servers", self.servers, "--socket", self.socket_path]
        command += ["--cache-directory", str(self._directory / "cache"), "--cache-size", "1GiB"]
        self._agent = subprocess.Popen(command, stdout=subprocess.PIPE)
        assert self._agent.stdout is not None
        if not self._agent.stdout.readline():
            raise ChildProcessError(f"The agent exited with status {self._agent.wait()}")

    def clear_agent_cache(self) -> None:
        self.kill_agent()
        shutil.rmtree(self._directory / "cache")
        self.start_agent()

    def kill_agent(self) -> None:
        if self._agent is not None:
            self._agent.kill()
            self._agent.communicate()
            self._agent = None
