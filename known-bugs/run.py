#!/usr/bin/env python3
"""Runs the cases of open bugs against real processes, as expected failures. See README.md."""

import argparse
import contextlib
import os
import random
import signal
import socket
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
ROOT = DIRECTORY.parent
LAUNCHER = ROOT / "bin/tidemark"
PYTHON_CLIENT = ROOT / "clients/python"
TIMEOUT_SECONDS = 420
PORT_COUNT = 20
CPUS_PER_CASE = 4


@dataclass(frozen=True)
class Case:
    bug: int
    file: Path
    depends_on_timing: bool


@dataclass(frozen=True)
class Result:
    """`passed` is None if the case reached no verdict."""

    passed: bool | None
    message: str


def read_cases() -> list[Case]:
    lines = (DIRECTORY / "expected-failures.txt").read_text().splitlines()
    rows = [line.split() for line in lines if line.strip() and not line.startswith("#")]
    return [Case(int(row[0]), DIRECTORY / "cases" / row[1], "timing" in row[2:]) for row in rows]


def create_environment() -> dict[str, str]:
    subprocess.run([PYTHON_CLIENT / "create-environment"], check=True)
    java_home = subprocess.check_output(
        ["bash", "-c", "source bin/java-home.sh; echo $JAVA_HOME"], cwd=ROOT, text=True
    ).strip()
    return dict(
        os.environ,
        TIDEMARK=str(LAUNCHER),
        TIDEMARK_CLASSPATH=subprocess.check_output([LAUNCHER, "classpath"], text=True).strip(),
        JAVA=f"{java_home}/bin/java",
        PYTHON=str(PYTHON_CLIENT / "target/environment/bin/python"),
        PYTHONPATH=str(PYTHON_CLIENT / "src"),
        PYTHONDONTWRITEBYTECODE="1",
    )


def reserve_ports(cleanup: contextlib.ExitStack) -> int:
    """Returns the first free port of a range. The port below stays bound, to exclude other runs."""
    while True:
        first_port = random.randrange(20000, 32000, 200)
        with contextlib.suppress(OSError), contextlib.ExitStack() as probes:
            reservation = probes.enter_context(socket.create_server(("127.0.0.1", first_port - 1)))
            for port in range(first_port, first_port + PORT_COUNT):
                probes.enter_context(socket.create_server(("127.0.0.1", port)))
            cleanup.enter_context(reservation.dup())
            return first_port


def kill_process_group(process: subprocess.Popen[bytes]) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


def kill_servers(directory: Path) -> None:
    """Kills the servers of `cluster start`. Their command lines guard against a reused ID."""
    for pid_file in directory.rglob("server-*/pid"):
        with contextlib.suppress(OSError, ValueError):
            pid = int(pid_file.read_text())
            if str(directory) in Path(f"/proc/{pid}/cmdline").read_text():
                os.kill(pid, signal.SIGKILL)


def run_case(case: Case, base_environment: dict[str, str]) -> Result:
    with contextlib.ExitStack() as cleanup:
        directory = Path(
            cleanup.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True))
        )
        cleanup.callback(kill_servers, directory)
        (directory / "scratch").mkdir()
        log = cleanup.enter_context((directory / "log").open("wb"))
        port = reserve_ports(cleanup)
        environment = dict(
            base_environment, SCRATCH_DIRECTORY=str(directory / "scratch"), FREE_PORT=str(port)
        )

        def run_process(*command: object) -> int:
            process = subprocess.Popen(
                list(map(str, command)),
                cwd=ROOT,
                env=environment,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
            cleanup.callback(kill_process_group, process)
            return process.wait(TIMEOUT_SECONDS)

        interpreter = {
            ".java": [
                environment["JAVA"],
                "--enable-native-access=ALL-UNNAMED",
                *("-cp", environment["TIDEMARK_CLASSPATH"]),
            ],
            ".py": [environment["PYTHON"]],
            ".sh": ["bash"],
        }[case.file.suffix]
        try:
            if "own servers" not in " ".join(case.file.read_text().replace("//", "").split()):
                environment.update(TIDEMARK_SERVERS=f"127.0.0.1:{port}", FREE_PORT=str(port + 1))
                options = ("--directory", directory / "cluster", "--servers", 1, "--port", port)
                if run_process(LAUNCHER, "cluster", "start", *options):
                    return Result(None, "the server did not start")
            exit_code = run_process(*interpreter, case.file)
        except subprocess.TimeoutExpired:
            return Result(None, f"no verdict in {TIMEOUT_SECONDS} s")
        lines = (directory / "log").read_text(errors="replace").splitlines()
    # An uncaught exception also exits with 1, so the case must print its verdict.
    verdict = next((line for line in reversed(lines) if line.startswith(("PASS", "FAIL"))), "")
    if verdict and verdict.startswith("PASS") == (exit_code == 0):
        return Result(exit_code == 0, verdict)
    return Result(None, "\n".join(lines[-20:]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bugs", nargs="*", type=int, help="default: all without timing")
    parser.add_argument("--all", action="store_true", help="include those that depend on timing")
    arguments = parser.parse_args()
    cases = read_cases()
    if unknown_bugs := set(arguments.bugs) - {case.bug for case in cases}:
        parser.error(f"expected-failures.txt has no case of {sorted(unknown_bugs)}")
    if arguments.bugs:
        cases = [case for case in cases if case.bug in arguments.bugs]
    elif not arguments.all:
        cases = [case for case in cases if not case.depends_on_timing]

    environment = create_environment()
    fixed_bugs = []
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // CPUS_PER_CASE)) as executor:
        results = executor.map(lambda case: run_case(case, environment), cases)
        for case, result in zip(cases, results, strict=True):
            outcome = {False: "fails as expected", True: "passes", None: "has no verdict"}
            print(f"Bug {case.bug} {outcome[result.passed]}: {result.message}", flush=True)
            if result.passed and not case.depends_on_timing:
                fixed_bugs.append(case.bug)
    if fixed_bugs and os.environ.get("CONTROL") != "1":
        sys.exit(f"The cases of {fixed_bugs} pass; replace each with a test in its module")


if __name__ == "__main__":
    main()
