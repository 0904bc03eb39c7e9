# Promise (agent.md, Blobs): "The bytes of a replaced blob stay on the servers until a pack". For a
# mounted database, agent.md (Pack) prescribes a pack without collection and zc.zodbdgc, which calls
# deleteObject.
# Trigger: a database that is open beside another replaces a 1 MB blob 10 times, deletes 10 other
# blobs with deleteObject, and packs with the default options. CONTROL=1 does not mount it.
# Expected: about 1 MB of current objects, as a FileStorage has after pack(gc=False).
# Got: 21 MB. No later pack or expiry of history frees them, only a collection, which is unsafe for
# this database.
# The case starts its own servers.
import os
import time

import ZODB
from support.harness import IS_CONTROL, Deployment, open_connection, report_verdict
from ZODB.blob import Blob
from ZODB.Connection import TransactionMetaData
from ZODB.MappingStorage import MappingStorage

from tidemark_zodb import TidemarkStorage

BLOB_BYTES = 1_000_000

databases = {}
database = ZODB.DB(
    TidemarkStorage(Deployment().start_agent()), databases=databases, database_name="main"
)
if not IS_CONTROL:
    ZODB.DB(MappingStorage(), databases=databases, database_name="sessions")
root, manager = open_connection(database)
root["image"] = Blob(os.urandom(BLOB_BYTES))
root["attachments"] = [Blob(os.urandom(BLOB_BYTES)) for _ in range(10)]
manager.commit()
for _ in range(10):
    with root["image"].open("w") as file:
        file.write(os.urandom(BLOB_BYTES))
    manager.commit()
garbage_oids = [blob._p_oid for blob in root.pop("attachments")]
manager.commit()

storage, deletion = database.storage, TransactionMetaData()
storage.tpc_begin(deletion)
for oid in garbage_oids:
    storage.deleteObject(oid, storage.getTid(oid), deletion)
storage.tpc_vote(deletion)
storage.tpc_finish(deletion)

for _ in range(2):
    database.pack(time.time() + 1)
size_bytes = storage.getSize()
report_verdict(
    size_bytes < 3 * BLOB_BYTES, f"about {BLOB_BYTES} bytes after the pack", f"{size_bytes} bytes"
)
