"""The steps through Java and the command line, on one indexed collection."""

import contextlib
import json
import os
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from deployment import Deployment
from measurement import Timer, check_equal


def read_server_pid(deployment: Deployment) -> int:
    return int((deployment.cluster_directory / "server-0" / "pid").read_text())


@contextlib.contextmanager
def _start_java(
    deployment: Deployment, size: int, directory: Path
) -> Iterator[tuple[int, Callable[[str], int]]]:
    """Yield the PID of FeatureSteps, and a function that runs one of its steps."""
    command = [f"{os.environ['JAVA_HOME']}/bin/java", "--enable-native-access=ALL-UNNAMED"]
    command += ["--sun-misc-unsafe-memory-access=allow", "-Xmx1g"]
    command += ["-cp", deployment.run("classpath").strip()]
    command += [str(Path(__file__).with_name("FeatureSteps.java"))]
    command += [deployment.servers, str(size), str(directory / "java-cache")]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as java:

        def run_step(step: str) -> int:
            print(step, file=java.stdin, flush=True)
            return int(java.stdout.readline())

        check_equal("0\n", java.stdout.readline())
        yield java.pid, run_step


def _run_json(deployment: Deployment, *arguments: object) -> list[Any]:
    """Run a command against the deployment's server, and return its JSON documents."""
    text = deployment.run(*arguments, "--servers", deployment.servers, "--format", "json").strip()
    decoder, documents, offset = json.JSONDecoder(), [], 0
    while offset < len(text):
        document, end_offset = decoder.raw_decode(text, offset)
        documents.append(document)
        offset = end_offset + 1
    return documents


def time_native_steps(size: int, directory: Path) -> None:
    with Deployment(directory) as deployment:
        deployment.kill_agent()
        timer = Timer(size, server_pids=[read_server_pid(deployment)])

        def time_command(name: str, *arguments: object) -> list[Any]:
            with timer.measure_step("Command", name):
                return _run_json(deployment, *arguments)

        with _start_java(deployment, size, directory) as (java_pid, run_step):
            java_timer = Timer(size, [java_pid], timer.server_pids)

            def time_java(name: str, step: str, expected: int | None) -> None:
                with java_timer.measure_step("Java", name):
                    result = run_step(step)
                if expected is not None:
                    check_equal(expected, result)

            time_command("status", "status")
            time_java("insertAll", "insertAll", size)
            time_java("1,000 lookups", "find", 1000)
            time_java("1,000 queries", "query", 1000)
            time_java("commits", "edit first", size // 10)

            oid, revision_count = run_step("getHotOid"), run_step("getHotEditCount") + 1
            time_java("listRevisions", "listRevisions", revision_count)
            time_java("commits by label", "listByLabel first", size // 10)
            time_java("commits by OID", f"listByOid {oid}", revision_count)
            commits = time_command("changes --label", "changes", "--label", "first")
            check_equal(size // 10, len(commits))
            commits = time_command("changes --oid", "changes", "--oid", oid)
            check_equal(revision_count, len(commits))
            versions = time_command("inspect", "inspect", oid, "--versions", size)
            check_equal(revision_count, json.dumps(versions).count('"tid"'))
            key_options = ("--index", "byNumber", "--key", 0, "--versions", 1)
            versions = time_command("inspect --key", "inspect", "tickets", *key_options)
            check_equal(1, json.dumps(versions).count(f'"tid": {commits[-1]["tid"]}'))

            time_java("undo of the commits", "undo", None)
            check_equal(size, run_step("checkMembers 0"))
            run_step("edit second")
            time_command("undo of the commits", "undo", "--label", "second")
            check_equal(size, run_step("checkMembers 0"))

            run_step("createSubscription")
            time_java("updateAll", "updateAll retag", size)
            time_java("subscribe", "subscribe", size)
            check_equal(size, run_step("checkMembers 1"))
            time_command("undo of updateAll", "undo", "--label", "job retag")
            check_equal(size, run_step("checkMembers 0"))

            time_java("blob upload", "upload", size * 2000)
            time_java("blob download", "download", size * 2000)
            time_java("deleteAll", "deleteAll", size // 2)
            run_step("collectGarbage")
            run_step("createGarbage")
            time_java("collectGarbage", "collectGarbage", size)
            run_step("createGarbage")
            check_equal(size, time_command("gc", "gc", "--keep", "0s")[0]["sweptCount"])
            check_equal(size // 2, run_step("checkMembers 0"))

        collection = time_command("usage", "usage")[0]["collections"][0]
        check_equal(size // 2, collection["members"]["objectCount"])
        verified = time_command("verify", "verify")[0]
        check_equal(0, verified["problemCount"])
        time_command("backup", "backup", "--output", directory / "backup")
        exported = time_command("export", "export", "--output", directory / "export")[0]
        check_equal(verified["objectCount"], exported["objectCount"])
        time_command("history trim", "history", "trim", "--keep", "0s")
        check_equal(1, json.dumps(_run_json(deployment, "inspect", oid)).count('"tid"'))

        deployment.stop_servers()
        deployment.cluster_directory = directory / "restored"
        with Timer(size).measure_step("Command", "restore"):
            backup_option = ("--input", directory / "backup")
            deployment.run("restore", *backup_option, "--directory", deployment.cluster_directory)
        deployment.start_servers()
        check_equal(verified["objectCount"], _run_json(deployment, "verify")[0]["objectCount"])

        deployment.stop_servers()
        deployment.cluster_directory = directory / "imported"
        deployment.start_servers()
        timer.server_pids = [read_server_pid(deployment)]
        time_command("import", "import", "--input", directory / "export")
        check_equal(verified["objectCount"], _run_json(deployment, "verify")[0]["objectCount"])
