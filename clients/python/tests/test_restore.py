"""ZODB's reads of a cluster that was restored to an earlier TID."""

import pytest
from helpers import open_database
from persistent.mapping import PersistentMapping
from ZODB.POSException import POSKeyError

from tidemark_zodb.serials import to_tid


def test_object_that_was_created_after_the_target_has_no_history(create_deployment):
    deployment = create_deployment()
    with open_database(deployment) as database:
        target_serial = database.lastTransaction()
        with database.transaction() as connection:
            connection.root()["page"] = page = PersistentMapping()
        oid, serial = page._p_oid, database.lastTransaction()
    deployment.create_backup()
    deployment.restore_backup("--to", str(to_tid(target_serial)))
    deployment.restart_agent()

    with open_database(deployment, timeout=60) as database:
        with pytest.raises(POSKeyError):
            database.storage.history(oid)
        with pytest.raises(POSKeyError):
            database.storage.history(oid, 10)
        with pytest.raises(POSKeyError):
            database.storage.loadSerial(oid, serial)
