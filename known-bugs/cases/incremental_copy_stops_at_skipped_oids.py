# Promise (agent.md, Moving a site): an incremental copy follows its source.
# Trigger: a site is imported into Tidemark, and copied into a second database. The first one then
# creates its first object, 2^28 above the imported OIDs. CONTROL=1 creates no object.
# Expected: the incremental copy succeeds.
# Got: "The source has reached OID ...". A complete copy into a new database works.
# The case starts its own servers.
from types import SimpleNamespace

import ZODB
from persistent.mapping import PersistentMapping
from support.harness import (
    IS_CONTROL,
    SCRATCH_DIRECTORY,
    Deployment,
    format_error,
    open_connection,
    open_database,
    report_verdict,
)
from ZODB.POSException import StorageError
from ZODB.utils import p64, u64

from tidemark_zodb import TidemarkStorage
from tidemark_zodb.transfer import import_file_storage

file_path = str(SCRATCH_DIRECTORY / "Data.fs")
file_database = ZODB.DB(file_path)
root, manager = open_connection(file_database)
root["pages"] = PersistentMapping()
manager.get().note("add pages")
manager.commit()
file_database.close()

source_socket = Deployment(name="source").start_agent()
import_file_storage(file_path, TidemarkStorage(source_socket))
source = TidemarkStorage(source_socket)
destination = TidemarkStorage(Deployment(name="destination", port_offset=8).start_agent())
destination.copyTransactionsFrom(source)
root, manager = open_connection(open_database(source_socket))
root["pages"]["home"] = "text" if IS_CONTROL else PersistentMapping()
manager.commit()

start = p64(u64(destination.lastTransaction()) + 1)
try:
    destination.copyTransactionsFrom(SimpleNamespace(iterator=lambda: source.iterator(start)))
except StorageError as error:
    report_verdict(False, "a complete copy", format_error(error))
copied_root, _ = open_connection(ZODB.DB(destination))
report_verdict("home" in copied_root["pages"], "a complete copy", list(copied_root["pages"]))
