# Promise (agent.md, Commits): a transaction gets a reservation if "the application retries within
# 100 ms".
# Trigger: two requests, 1.5 s apart, write the same 8 objects through one agent. Each takes
# milliseconds, conflicts once, and is never retried. Nothing is committed between them.
# CONTROL=1 commits an unrelated object between the requests.
# Expected: a later write of one of the objects ends within 1 s.
# Got: it waits 3 s for a reservation that no transaction owns. The agent does not see when a
# worker's transaction begins, so it counts the idle period as a part of the second attempt.
# The case starts its own servers.
import time

from persistent.mapping import PersistentMapping
from support.harness import (
    IS_CONTROL,
    Deployment,
    check_setup,
    open_connection,
    open_database,
    report_verdict,
)
from ZODB.POSException import ConflictError

OBJECT_COUNT = 8
IDLE_SECONDS = 1.5

database = open_database(Deployment().start_agent())
writer_root, writer_manager = open_connection(database)
writer_root.update({index: PersistentMapping() for index in range(OBJECT_COUNT + 1)})
writer_manager.commit()


def update_object(index):
    writer_manager.begin()
    writer_root[index]["writer"] = time.time()
    writer_manager.commit()


def run_conflicting_request():
    root, manager = open_connection(database)
    for index in range(OBJECT_COUNT):
        root[index]["request"] = time.time()
    update_object(0)
    try:
        manager.commit()
    except ConflictError:
        manager.abort()
    else:
        check_setup(False, "the request did not conflict")


run_conflicting_request()
time.sleep(IDLE_SECONDS / 2)
if IS_CONTROL:
    update_object(OBJECT_COUNT)
time.sleep(IDLE_SECONDS / 2)
run_conflicting_request()

start_seconds = time.monotonic()
update_object(0)
wait_seconds = time.monotonic() - start_seconds
report_verdict(wait_seconds < 1, "a write within 1 s", f"{wait_seconds:.2f} s")
