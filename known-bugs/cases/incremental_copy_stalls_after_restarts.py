# Promise (agent.md, Moving a site): "To cut over with a short outage, import a copy of the file,
# follow the site with zodbconvert --incremental, stop the site, and run that once more."
# Trigger: the site has a blob. After the first copy, the destination's server and the agent each
# restart once. Two increments follow, each of 10 transactions that create one object. CONTROL=1
# restarts only the agent.
# Expected: the second increment takes well under 10 s, as in the control; one wait after a restart
# is acceptable.
# Got: every such transaction waits 3.3 s, in every later increment, so the copy cannot keep up with
# a site.
# The case starts its own servers.
import signal
import time

import ZODB
from persistent.mapping import PersistentMapping
from support.harness import (
    IS_CONTROL,
    SCRATCH_DIRECTORY,
    Deployment,
    check_setup,
    copy_incrementally,
    open_connection,
    open_database,
    report_verdict,
    run_tidemark,
)
from ZODB.blob import Blob
from ZODB.FileStorage import FileStorage

from tidemark_zodb import TidemarkStorage

TRANSACTION_COUNT = 10

deployment = Deployment()
socket_path = deployment.start_agent()
site = ZODB.DB(
    FileStorage(str(SCRATCH_DIRECTORY / "Data.fs"), blob_dir=str(SCRATCH_DIRECTORY / "blobs"))
)
root, manager = open_connection(site)
root["logo"] = Blob(b"image")
manager.commit()
copy_incrementally(site.storage, TidemarkStorage(socket_path))

deployment.stop_agent(signal_number=signal.SIGTERM)
if not IS_CONTROL:
    run_tidemark("cluster", "stop", "--directory", deployment.directory)
    deployment.start_servers()
deployment.start_agent()


def time_increment():
    for _ in range(TRANSACTION_COUNT):
        root[len(root)] = PersistentMapping()
        manager.commit()
    start_seconds = time.monotonic()
    copy_incrementally(site.storage, TidemarkStorage(socket_path))
    return round(time.monotonic() - start_seconds, 1)


durations = [time_increment() for _ in range(2)]
check_setup(
    len(open_connection(open_database(socket_path, read_only=True))[0]) == len(root),
    "the copy is incomplete",
)
report_verdict(
    durations[-1] < 10,
    f"under 10 s for {TRANSACTION_COUNT} transactions",
    f"increments of {durations} s",
)
