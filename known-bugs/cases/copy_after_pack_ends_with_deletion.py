# Promise (own servers): zodbconvert gives a FileStorage that ZODB's tools can read.
# Trigger: the newest object is garbage, and a pack collects it before the copy.
# Expected: record_iternext visits every record of the copy, as after the same steps on FileStorage.
# CONTROL=1 keeps that object reachable.
import time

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
from ZODB.FileStorage import FileStorage
from ZODB.POSException import POSKeyError
from ZODB.utils import u64


def copy_and_scan(database, file_name):
    root, manager = open_connection(database)
    for key in "kept", "newest":
        root[key] = PersistentMapping()
        manager.commit()
    root["edited"] = True
    if not IS_CONTROL:
        del root["newest"]
    manager.commit()
    database.pack(time.time() + 1)
    target = FileStorage(str(SCRATCH_DIRECTORY / file_name))
    target.copyTransactionsFrom(database.storage)
    oids, next_oid = [], None
    try:
        while True:
            oid, _, _, next_oid = target.record_iternext(next_oid)
            oids.append(u64(oid))
            if next_oid is None:
                return f"{len(oids)} records"
    except POSKeyError as error:
        return format_error(error)


expected = copy_and_scan(ZODB.DB(FileStorage(str(SCRATCH_DIRECTORY / "Source.fs"))), "Reference.fs")
actual = copy_and_scan(open_database(Deployment().start_agent()), "Copy.fs")
report_verdict(actual == expected, expected, actual)
