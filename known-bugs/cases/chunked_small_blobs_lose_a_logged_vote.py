# Promise (agent.md, Commits): after the loss of the agent, logged locks "keep other writers of
# those objects waiting until the vote is repeated, for up to 15 s".
# Trigger: the agent (-Xmx256m) restarts at once between the vote and the finish of a commit of
# 6,000 blobs of 4 kB. A small commit writes the same object. CONTROL=1 gives the agent -Xmx2g,
# where all blobs stay inline.
# Expected: tpc_finish saves the commit. Got: FinishFailedError.
# The case starts its own servers.
import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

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
from ZODB.blob import Blob

BLOB_COUNT = int(os.environ.get("BLOB_COUNT", 6000))


def start_agent():
    agent = deployment.agents["agent"] = subprocess.Popen(
        [os.environ["TIDEMARK"], "agent", "--servers", deployment.servers, "--socket", socket_path]
        + ["--cache-directory", deployment.get_cache_directory(), "--cache-size", "256MiB"]
        + ["--shared-memory-size", "16MiB"],
        stdout=subprocess.PIPE,
        env=dict(os.environ, TIDEMARK_JAVA_OPTIONS="-Xmx2g" if IS_CONTROL else "-Xmx256m"),
    )
    check_setup(agent.stdout.readline(), "the agent did not start")


def get_format_level():
    status = run_tidemark("status", "--servers", deployment.servers, "--format", "json")
    return json.loads(status.stdout)["formatLevel"]


def compete():
    root, manager = open_connection(database)
    root["order"] = "competitor"
    try:
        manager.commit()
        return f"saved {time.monotonic() - kill_seconds[0]:.1f} s after the kill"
    except Exception as error:
        manager.abort()
        return type(error).__name__


class Payment:
    """A resource that commits before the database."""

    def sortKey(self):
        return "0"

    def tpc_finish(self, _):
        deployment.stop_agent()
        kill_seconds.append(time.monotonic())
        start_agent()
        competitors.append(executor.submit(compete))
        time.sleep(0.5)

    def __getattr__(self, name):
        return lambda *_: None


kill_seconds = []
deployment = Deployment()
socket_path = str(SCRATCH_DIRECTORY / "agent.sock")
start_agent()
while get_format_level() < 4:
    time.sleep(0.5)
database, executor, competitors = open_database(socket_path), ThreadPoolExecutor(), []
root, manager = open_connection(database)
root.update(order="paid", receipt=[Blob(os.urandom(4000)) for _ in range(BLOB_COUNT)])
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
