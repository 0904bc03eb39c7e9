import socket
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest
import transaction
import ZODB
import ZODB.config
from BTrees.Length import Length
from BTrees.OOBTree import OOBTree
from persistent.mapping import PersistentMapping
from ZODB.blob import Blob
from ZODB.Connection import TransactionMetaData
from ZODB.POSException import ReadConflictError, Unsupported
from ZODB.utils import load_current, z64

from tidemark_zodb import TidemarkStorage, UnavailableError


def open_database(deployment, **options):
    return closing(ZODB.DB(TidemarkStorage(deployment.socket_path, **options)))


def open_connection(database):
    manager = transaction.TransactionManager()
    return manager, database.open(manager).root()


class TestHealthyDeployment:
    def test_configuration_section_and_history(self, shared_deployment):
        text = f"""
            %import tidemark_zodb
            <zodb>
              <tidemark>
                socket {shared_deployment.socket_path}
              </tidemark>
            </zodb>"""
        with closing(ZODB.config.databaseFromString(text)) as database:
            for value in 1, 2:
                with database.transaction() as connection:
                    connection.root()["value"] = value
            previous = database.history(z64, 2)[1]["tid"]
            assert database.open(at=previous).root()["value"] == 1

    def test_concurrent_increments_merge_in_python(self, shared_deployment):
        with open_database(shared_deployment) as database:
            first, first_root = open_connection(database)
            first_root["length"] = Length()
            first.commit()
            second, second_root = open_connection(database)
            first_root["length"].change(1)
            second_root["length"].change(2)
            first.commit()
            second.commit()
            first.begin()
            assert first_root["length"]() == second_root["length"]() == 3

    def test_read_current_conflicts(self, shared_deployment):
        with open_database(shared_deployment) as database:
            first, first_root = open_connection(database)
            first_root["read"], first_root["written"] = PersistentMapping(), PersistentMapping()
            first.commit()
            second, second_root = open_connection(database)
            second_root["written"]["count"] = len(second_root["read"])
            second_root._p_jar.readCurrent(second_root["read"])
            first_root["read"]["key"] = 1
            first.commit()
            with pytest.raises(ReadConflictError):
                second.commit()
            second.abort()

    def test_blobs_and_undo_are_unsupported(self, shared_deployment):
        with open_database(shared_deployment) as database:
            manager, root = open_connection(database)
            root["blob"] = Blob(b"data")
            with pytest.raises(Unsupported):
                manager.commit()
            manager.abort()
            with pytest.raises(NotImplementedError):
                database.undo(z64)

    @pytest.mark.parametrize("request_bytes", [b"\xff", b"\x06\x7f\xff\xff\xff"])
    def test_malformed_request_closes_only_its_connection(self, shared_deployment, request_bytes):
        with open_database(shared_deployment) as database, socket.socket(socket.AF_UNIX) as raw:
            raw.connect(shared_deployment.socket_path)
            raw.sendall(request_bytes)
            reply = raw.makefile("rb").read()
            assert b"Unknown opcode" in reply or b"the limit is" in reply
            assert load_current(database.storage, z64)


def test_objects_in_memory_are_not_used_without_the_agent(deployment):
    with open_database(deployment, timeout=0.1) as database:
        manager, root = open_connection(database)
        root["value"] = 1
        manager.commit()
        deployment.kill_agent()
        with pytest.raises(UnavailableError):
            manager.begin()
        manager.abort()
        with pytest.raises(UnavailableError):
            root["value"]

        deployment.start_agent()
        with database.transaction() as connection:
            connection.root()["value"] = 2
        manager.begin()
        assert root["value"] == 2


def test_no_transaction_begins_while_the_agent_is_unverified(deployment):
    with open_database(deployment) as database:
        manager, _ = open_connection(database)
        deployment.stop_servers()
        with pytest.raises(UnavailableError):
            manager.begin()


def test_finish_without_the_agent_learns_that_nothing_was_saved(deployment):
    with closing(TidemarkStorage(deployment.socket_path)) as storage:
        commit = TransactionMetaData()
        storage.tpc_begin(commit)
        storage.store(z64, z64, b"data", "", commit)
        storage.tpc_vote(commit)
        deployment.kill_agent()
        deployment.start_agent()
        with pytest.raises(UnavailableError, match="not saved"):
            storage.tpc_finish(commit)
        assert storage.lastTransaction() == z64


def test_file_storage_round_trip_keeps_oids(deployment, tmp_path):
    def copy(direction, name):
        command = [Path(sys.executable).with_name("tidemark-zodb"), direction, name]
        command += ["--socket", deployment.socket_path]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)

    def read_records(name):
        with closing(ZODB.FileStorage.FileStorage(str(tmp_path / name))) as storage:
            return {oid: load_current(storage, oid)[0] for oid in storage._index}

    for name, count in ("Data.fs", 5000), ("Other.fs", 0):
        with closing(ZODB.DB(str(tmp_path / name))) as source, source.transaction() as connection:
            connection.root()[name] = OOBTree({k: PersistentMapping(k=k) for k in range(count)})

    assert copy("import", "Data.fs").stdout == f"Copied {len(read_records('Data.fs'))} objects\n"
    assert copy("import", "Data.fs").stdout == "Copied 0 objects\n"
    assert "needs a new database" in copy("import", "Other.fs").stderr
    assert "already exists" in copy("export", "Data.fs").stderr
    assert copy("export", "Copy.fs").returncode == 0
    assert read_records("Copy.fs") == read_records("Data.fs")
    with open_database(deployment) as database, database.transaction() as connection:
        connection.root()["Data.fs"][-1] = PersistentMapping(k=-1)
        assert connection.root()["Data.fs"][4999]["k"] == 4999
