# Promise (agent.md, Moving a site; Commits): a copied transaction above the limits is saved in
# parts, and blobs are excepted from the limit of 256 MiB.
# Trigger: a FileStorage has one transaction that created 17,000 blobs of 16,000 bytes, such as
# thumbnails. It is copied with copyTransactionsFrom. CONTROL=1 has the same 272 MB in 17 blobs.
# Expected: the copy succeeds.
# Got: AgentError, "The commit would have ... bytes", at every attempt, so an incremental copy never
# passes it.
# The case starts its own servers.
import ZODB
from BTrees.IOBTree import IOBTree
from support.harness import (
    IS_CONTROL,
    SCRATCH_DIRECTORY,
    Deployment,
    copy_incrementally,
    format_error,
    open_connection,
    open_database,
    report_verdict,
)
from ZODB.blob import Blob
from ZODB.FileStorage import FileStorage
from ZODB.POSException import POSError

from tidemark_zodb import TidemarkStorage

BLOB_COUNT, BLOB_BYTES = (17, 16_000_000) if IS_CONTROL else (17_000, 16_000)

socket_path = Deployment().start_agent()
source = ZODB.DB(
    FileStorage(str(SCRATCH_DIRECTORY / "Data.fs"), blob_dir=str(SCRATCH_DIRECTORY / "blobs"))
)
root, manager = open_connection(source)
root["images"] = IOBTree({index: Blob(bytes(BLOB_BYTES)) for index in range(BLOB_COUNT)})
manager.commit()

try:
    copy_incrementally(source.storage, TidemarkStorage(socket_path))
    result = len(open_connection(open_database(socket_path))[0]["images"])
except POSError as error:
    result = format_error(error)
report_verdict(result == BLOB_COUNT, f"a copy with {BLOB_COUNT} blobs", result)
