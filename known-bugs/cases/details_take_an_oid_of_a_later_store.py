# Expectation: as on a FileStorage, store() accepts an unused OID that new_oid() has not returned.
# Trigger: a program copies the current records of a storage with store(), under their own OIDs,
# in one transaction for each record. Each has a description. CONTROL=1 omits the descriptions.
# Expected: every commit succeeds.
# Got: ConflictError, because the details of an earlier transaction have the OID.
# The case starts its own servers.
import ZODB
from persistent.mapping import PersistentMapping
from support.harness import IS_CONTROL, Deployment, format_error, open_connection, report_verdict
from ZODB.Connection import TransactionMetaData
from ZODB.POSException import ConflictError
from ZODB.utils import load_current, p64, z64

from tidemark_zodb import TidemarkStorage

OBJECT_COUNT = 10

source = ZODB.DB(None)
root, manager = open_connection(source)
for index in range(OBJECT_COUNT):
    root._p_jar.add(PersistentMapping(index=index))
manager.commit()
records = [load_current(source.storage, p64(oid))[0] for oid in range(OBJECT_COUNT + 1)]

storage = TidemarkStorage(Deployment().start_agent())
try:
    for oid, record in enumerate(records):
        metadata = TransactionMetaData(description="" if IS_CONTROL else "migration")
        storage.tpc_begin(metadata)
        storage.store(p64(oid), z64, record, "", metadata)
        storage.tpc_vote(metadata)
        storage.tpc_finish(metadata)
except ConflictError as error:
    report_verdict(False, "no error", format_error(error))
report_verdict(True, "no error", "no error")
