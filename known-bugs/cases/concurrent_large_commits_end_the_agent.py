# Promise (agent.md, Commits; Running the agent): a commit may have 256 MiB, and one agent serves
# all workers of a host. No document states a heap that the agent needs for that.
# Trigger: four workers each commit 100 MiB at the same time, through an agent with a heap of 1 GiB,
# which is the default on a host with 4 GiB. CONTROL=1 makes the same commits one after another.
# Expected: each commit is saved, delayed or refused, and the agent goes on serving.
# Got: the agent exits with OutOfMemoryError, so every worker of the host gets UnavailableError.
# The case starts its own servers.
import multiprocessing
import os

from persistent.mapping import PersistentMapping
from support.harness import (
    IS_CONTROL,
    Deployment,
    check_setup,
    format_error,
    open_connection,
    open_database,
    report_verdict,
)
from ZODB.POSException import POSError

WORKER_COUNT = 4
COMMIT_MEBIBYTES = 100

deployment = Deployment()
socket_path = deployment.start_agent()
root, manager = open_connection(open_database(socket_path))
root.update({index: PersistentMapping() for index in range(WORKER_COUNT)})
manager.commit()

context = multiprocessing.get_context("fork")
start_barrier = context.Barrier(1 if IS_CONTROL else WORKER_COUNT)


def commit_large_batch(index):
    worker_root, worker_manager = open_connection(open_database(socket_path))
    worker_root[index]["parts"] = [
        PersistentMapping(data=os.urandom(1 << 20)) for _ in range(COMMIT_MEBIBYTES)
    ]
    start_barrier.wait(60)
    try:
        worker_manager.commit()
        print(f"Worker {index}: saved", flush=True)
    except POSError as error:
        print(f"Worker {index}: {format_error(error)}", flush=True)


workers = [
    context.Process(target=commit_large_batch, args=(index,)) for index in range(WORKER_COUNT)
]
for worker in workers:
    worker.start()
    if IS_CONTROL:
        worker.join()
for worker in workers:
    worker.join()
check_setup(
    all(worker.exitcode == 0 for worker in workers), "a worker raised an unexpected exception"
)
exit_code = deployment.agents["agent"].poll()
report_verdict(
    exit_code is None,
    "a running agent",
    "a running agent" if exit_code is None else f"its exit code {exit_code}",
)
