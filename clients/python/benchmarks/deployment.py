"""Server and agent processes of a checkout, for the tests and the benchmark."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path

LAUNCHER = str(Path(__file__).resolve().parents[3] / "bin" / "tidemark")
_PORT_COUNT = 10
# A restored server's peer port is this far above its client port.
_PEER_PORT_OFFSET = 100


def _probe_port(port: int) -> None:
    with socket.socket() as probe:
        # As for a server, an ended deployment's connections are no obstacle.
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        probe.bind(("127.0.0.1", port))


def _reserve_ports() -> socket.socket:
    """Return a socket on the last of 10 free loopback ports; it keeps other deployments out."""
    # The Java tests, which may run at the same time, take ports from 13000.
    for first_port in range(8_200, 13_000, _PORT_COUNT):
        if first_port // _PEER_PORT_OFFSET % 2:
            continue
        reservation = socket.socket()
        try:
            reservation.bind(("127.0.0.1", first_port + _PORT_COUNT - 1))
            for port in range(first_port, first_port + _PORT_COUNT - 1):
                _probe_port(port)
                _probe_port(port + _PEER_PORT_OFFSET)
            return reservation
        except OSError:
            reservation.close()
    raise OSError("No range of free ports between 8200 and 13000")


class Deployment:
    """A local cluster and one agent, all under ``directory``."""

    def __init__(
        self,
        directory: Path,
        server_count: int = 1,
        settings: Sequence[str] = (),
        agent_options: Mapping[str, str] | None = None,
    ) -> None:
        self._directory = directory
        self._server_count = server_count
        self._settings = settings
        self._agent_options = agent_options or {}
        self.cluster_directory = directory / "cluster"
        self.cache_directory = directory / "cache"
        self._port_reservation = _reserve_ports()
        self._peer_port_reservations = contextlib.ExitStack()
        self._first_port = self._port_reservation.getsockname()[1] + 1 - _PORT_COUNT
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
        self._port_reservation.close()
        self._peer_port_reservations.close()

    def run(self, *arguments: object) -> str:
        return subprocess.check_output([LAUNCHER, *map(str, arguments)], text=True)

    def start_servers(self) -> None:
        self.run(
            *("cluster", "start", "--directory", self.cluster_directory),
            *("--servers", self._server_count, "--port", self._first_port),
            *(f"--set={setting}" for setting in self._settings),
        )
        self._reserve_peer_ports()

    def _reserve_peer_ports(self) -> None:
        """Bind each peer port for UDP, so that ``FreePorts`` skips it while its server is down."""
        for config_path in self.cluster_directory.glob("server-*/tidemark.toml"):
            for port in re.findall(r'peer_listen = ".+:(\d+)"', config_path.read_text()):
                reservation = socket.socket(type=socket.SOCK_DGRAM)
                self._peer_port_reservations.enter_context(reservation)
                with contextlib.suppress(OSError):  # An earlier start has reserved it.
                    reservation.bind(("127.0.0.1", int(port)))

    def stop_servers(self) -> None:
        self.run("cluster", "stop", "--directory", self.cluster_directory)

    def create_backup(self) -> None:
        self.run("backup", "--servers", self.servers, "--output", self._directory / "backup")

    def restore_backup(self, *options: str) -> None:
        """Replace the cluster with a restored one on the same addresses."""
        self.stop_servers()
        self.cluster_directory = self._directory / "restored"
        backup = self._directory / "backup"
        self.run("restore", "--input", backup, "--directory", self.cluster_directory, *options)
        self.start_servers()

    def kill_primary(self) -> None:
        status = json.loads(self.run("status", "--servers", self.servers, "--format", "json"))
        self.kill_server(self.servers.split(",").index(status["primary"]))

    def kill_server(self, index: int) -> None:
        pid_path = self.cluster_directory / f"server-{index}" / "pid"
        os.kill(int(pid_path.read_text()), signal.SIGKILL)

    def start_agent(self) -> None:
        command = [LAUNCHER, "agent", "--servers", self.servers, "--socket", self.socket_path]
        command += ["--cache-directory", str(self.cache_directory), "--cache-size", "1GiB"]
        for name, value in self._agent_options.items():
            command += ["--" + name.replace("_", "-"), value]
        self._agent = subprocess.Popen(command, stdout=subprocess.PIPE)
        assert self._agent.stdout is not None
        if not self._agent.stdout.readline():
            raise ChildProcessError(f"The agent exited with status {self._agent.wait()}")

    def clear_agent_cache(self) -> None:
        self.kill_agent()
        shutil.rmtree(self.cache_directory)
        self.start_agent()

    def restart_agent(self, signal_number: int = signal.SIGKILL) -> None:
        self.kill_agent(signal_number)
        self.start_agent()

    def get_agent_pid(self) -> int:
        assert self._agent is not None
        return self._agent.pid

    def kill_agent(self, signal_number: int = signal.SIGKILL) -> None:
        if self._agent is not None:
            self._agent.send_signal(signal_number)
            self._agent.communicate()
            self._agent = None
