import subprocess
from contextlib import closing
from unittest import mock

import pytest
import ZODB
from BTrees.Length import Length
from helpers import open_connection, open_database
from persistent.mapping import PersistentMapping
from persistent.wref import WeakRef
from test_blobs import read_blob, write_blob
from test_maintenance import undo_commit
from ZODB.blob import Blob
from ZODB.POSException import DanglingReferenceError
from ZODB.utils import p64

from tidemark_zodb import TidemarkStorage


def create_unstored_object(connection):
    unstored = PersistentMapping()
    unstored._p_oid, unstored._p_jar = connection.new_oid(), connection
    return unstored


def test_only_a_new_strong_reference_to_an_absent_object_is_refused(deployment):
    databases = {}
    other_database = ZODB.DB(None, databases=databases, database_name="other")
    other_database.storage._oid = 10**6
    storage = TidemarkStorage(deployment.socket_path)
    with closing(ZODB.DB(storage, databases=databases, database_name="main")) as database:
        manager, root = open_connection(database)
        root["missing"] = create_unstored_object(root._p_jar)
        with pytest.raises(DanglingReferenceError):
            manager.commit()
        manager.abort()

        foreign = Length()
        root._p_jar.get_connection("other").add(foreign)
        assert foreign._p_oid > p64(10**6)
        root.update(foreign=foreign, weak=WeakRef(create_unstored_object(root._p_jar)))
        manager.commit()
    deployment.run("verify", "--servers", deployment.servers)


def test_object_with_an_old_dangling_reference_stays_writable(deployment):
    with open_database(deployment) as database:
        manager, root = open_connection(database)
        root["missing"] = create_unstored_object(root._p_jar)
        # The first release stored no references.
        with mock.patch("tidemark_zodb.conflicts.find_references", return_value=None):
            manager.commit()
        root["title"] = "changed"
        manager.commit()
        root["moved"] = PersistentMapping(missing=root.pop("missing"))
        manager.commit()
    with pytest.raises(subprocess.CalledProcessError) as failure:
        deployment.run("verify", "--servers", deployment.servers)
    assert failure.value.returncode == 4


def test_undo_restores_a_blob_and_moves_a_dangling_reference_back(deployment):
    with open_database(deployment) as database:
        manager, root = open_connection(database)
        with manager:
            root.update(first=PersistentMapping(), second=PersistentMapping(), file=Blob(b"old"))
        with mock.patch("tidemark_zodb.conflicts.find_references", return_value=None):
            root["first"]["missing"] = create_unstored_object(root._p_jar)
            manager.commit()
            root["second"]["missing"] = root["first"].pop("missing")
            write_blob(root["file"], b"new")
            manager.commit()
        undo_commit(database, 0)
        with manager:
            assert (list(root["first"]), read_blob(root["file"])) == (["missing"], b"old")
