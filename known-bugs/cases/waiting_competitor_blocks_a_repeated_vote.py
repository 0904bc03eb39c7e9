# Promise (agent.md, Running the agent): "The repetition of a logged vote may fill seven eighths of
# the heap."
# Trigger: the agent (-Xmx256m) is down for 5 s between the vote and the finish of a commit of 12
# MiB. Two commits of 42 MiB that write the same object reach the new agent first. CONTROL=1 starts
# only one of them.
# Expected: the repetition fits (162 of 224 MiB), and tpc_finish saves the commit.
# Got: it waits behind the second competitor until its locks expire; FinishFailedError.
# The case starts its own servers.
import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from persistent.mapping import PersistentMapping
from support.harness import (
    IS_CONTROL,
    SCRATCH_DIRECTORY,
    Deployment,
    check_setup,
    format_error,
    open_connection,
    open_database,
    report_verdict,
    run_tidemark,
)

COMPETITOR_MEBIBYTES = 42
COMPETITOR_COUNT = 1 if IS_CONTROL else 2


def start_agent():
    agent = deployment.agents["agent"] = subprocess.Popen(
        [os.environ["TIDEMARK"], "agent", "--servers", deployment.servers, "--socket", socket_path]
        + ["--cache-directory", deployment.get_cache_directory(), "--cache-size", "256MiB"]
        + ["--shared-memory-size", "16MiB"],
        stdout=subprocess.PIPE,
        env=dict(os.environ, TIDEMARK_JAVA_OPTIONS="-Xmx256m"),
    )
    check_setup(agent.stdout.readline(), "the agent did not start")


def get_format_level():
    status = run_tidemark("status", "--servers", deployment.servers, "--format", "json")
    return json.loads(status.stdout)["formatLevel"]


def compete():
    root, manager = open_connection(database)
    root["order"] = "competitor"
    root["pages"] = [
        PersistentMapping(data=os.urandom(1 << 20)) for _ in range(COMPETITOR_MEBIBYTES)
    ]
    try:
        manager.commit()
        return "saved"
    except Exception as error:
        manager.abort()
        return type(error).__name__


class Payment:
    """A resource that commits before the database."""

    def sortKey(self):
        return "0"

    def tpc_finish(self, _):
        deployment.stop_agent()
        time.sleep(5)
        start_agent()
        competitors.extend(executor.submit(compete) for _ in range(COMPETITOR_COUNT))
        time.sleep(3)

    def __getattr__(self, name):
        return lambda *_: None


deployment = Deployment()
socket_path = str(SCRATCH_DIRECTORY / "agent.sock")
start_agent()
while get_format_level() < 4:
    time.sleep(0.5)
database, executor, competitors = open_database(socket_path), ThreadPoolExecutor(), []
root, manager = open_connection(database)
root.update(order="paid", receipt=[PersistentMapping(data=os.urandom(1 << 20)) for _ in range(12)])
manager.get().join(Payment())
start_seconds = time.monotonic()
try:
    manager.commit()
    outcome = "saved"
except Exception as error:
    outcome = format_error(error)
report_verdict(
    outcome == "saved",
    "a saved commit",
    f"{outcome} after {time.monotonic() - start_seconds:.0f} s; "
    f"competitors: {[each.result() for each in competitors]}",
)
