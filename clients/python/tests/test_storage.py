import json
import select
import socket
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing

import pytest
import ZODB
import ZODB.config
from BTrees.Length import Length
from helpers import Resource, call_in_child, open_connection, open_database, wait_until
from persistent.mapping import PersistentMapping
from ZODB.Connection import TransactionMetaData
from ZODB.POSException import ReadConflictError, StorageTransactionError
from ZODB.utils import load_current, z64

from tidemark_zodb import TidemarkStorage
from tidemark_zodb.conflicts import WriteBuilder


class CooperativeSocket(socket.socket):
    """Like gevent's socket: the descriptor never blocks, and the methods wait for it."""

    def settimeout(self, timeout):
        super().settimeout(0)

    def recv(self, size):
        select.select([self], [], [])
        return super().recv(size)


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
            # This reloads the merged object at the old snapshot, after the vote.
            second.get().join(Resource(on_finish=second_root["length"]))
            second.commit()
            first.begin()
            assert first_root["length"]() == second_root["length"]() == 3

    def test_large_commit_merges_once_beside_an_editor(self, shared_deployment, monkeypatch):
        with open_database(shared_deployment) as database, ThreadPoolExecutor() as executor:
            batch, root = open_connection(database)
            root["total"] = Length()
            batch.commit()

            def add_one():
                with database.transaction() as connection:
                    connection.root()["total"].change(1)

            edits = []
            merge_write = WriteBuilder.merge_write

            def merge_during_edit(*arguments):
                if threading.current_thread() is threading.main_thread():
                    # Without a reservation this edit is saved, and the next vote loses to it.
                    edits.append(executor.submit(add_one))
                    wait(edits, timeout=1.5)
                    assert len(edits) == 1
                return merge_write(*arguments)

            monkeypatch.setattr(WriteBuilder, "merge_write", merge_during_edit)
            root["imported"] = [PersistentMapping() for _ in range(100)]
            root["total"].change(100)
            add_one()
            batch.commit()
            edits[0].result()
            batch.begin()
            assert root["total"]() == 102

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

    @pytest.mark.parametrize("request_bytes", [b"\xff", b"\x06\x7f\xff\xff\xff"])
    def test_malformed_request_closes_only_its_connection(self, shared_deployment, request_bytes):
        with open_database(shared_deployment) as database, socket.socket(socket.AF_UNIX) as raw:
            raw.connect(shared_deployment.socket_path)
            raw.sendall(request_bytes)
            reply = raw.makefile("rb").read()
            assert b"Unknown opcode" in reply or b"the limit is" in reply
            assert load_current(database.storage, z64)

    def test_read_current_conflicts_without_writes(self, shared_deployment):
        with open_database(shared_deployment) as database:
            manager, root = open_connection(database)
            root["read"] = read = PersistentMapping()
            manager.commit()

            def commit_check(change_first):
                read._p_jar.readCurrent(read)
                root["discarded"] = True
                root._p_invalidate()
                if change_first:
                    with database.transaction() as connection:
                        connection.root()["read"]["key"] = 1
                manager.commit()

            commit_check(change_first=False)
            with pytest.raises(ReadConflictError):
                commit_check(change_first=True)
            manager.abort()

    def test_database_storage_loads_current_records(self, shared_deployment):
        with open_database(shared_deployment) as database:
            for title in "first title", "second title":
                with database.transaction() as connection:
                    connection.root()["title"] = title
                assert title.encode() in database.storage.load(z64)[0]

    @pytest.mark.parametrize("directory_name", ["short", "long" * 30])
    def test_relative_socket_path_survives_chdir(
        self, shared_deployment, tmp_path, monkeypatch, directory_name
    ):
        directory = tmp_path / directory_name
        directory.mkdir()
        (directory / "agent.sock").symlink_to(shared_deployment.socket_path)
        monkeypatch.chdir(directory)
        storage = TidemarkStorage("agent.sock", timeout=0)
        monkeypatch.chdir(tmp_path)
        assert storage.sortKey() == TidemarkStorage(shared_deployment.socket_path).sortKey()

    @pytest.mark.parametrize("socket_class", [socket.socket, CooperativeSocket])
    def test_non_blocking_sockets(self, shared_deployment, monkeypatch, request, socket_class):
        monkeypatch.setattr(socket, "socket", socket_class)
        socket.setdefaulttimeout(1e-6)
        request.addfinalizer(lambda: socket.setdefaulttimeout(None))
        with open_database(shared_deployment) as database:
            manager, root = open_connection(database)
            root["pages"] = [PersistentMapping(index=index) for index in range(50)]
            manager.commit()
            database.cacheMinimize()
            assert [page["index"] for page in root["pages"]] == list(range(50))

    def test_record_that_starts_like_a_header_reads_back(self, shared_deployment):
        with closing(TidemarkStorage(shared_deployment.socket_path)) as storage:
            oid, commit, record = storage.new_oid(), TransactionMetaData(), b"\0TMZ" + bytes(20)
            storage.tpc_begin(commit)
            storage.store(oid, z64, record, "", commit)
            storage.tpc_vote(commit)
            serial = storage.tpc_finish(commit)
            assert storage.load(oid) == (record, serial)

    @pytest.mark.parametrize("runs_fork_hooks", [True, False])
    def test_child_shares_no_invalidations_or_oids(
        self, shared_deployment, monkeypatch, runs_fork_hooks
    ):
        def read_and_allocate():
            manager.begin()
            return root["price"], root._p_jar.new_oid()

        with open_database(shared_deployment) as database:
            manager, root = open_connection(database)
            root.update(price="old", page=PersistentMapping())
            manager.commit()
            with database.transaction() as connection:
                connection.root()["price"] = "new"
            if not runs_fork_hooks:
                monkeypatch.setattr("tidemark_zodb.transport._open_transports", set())
            results = call_in_child(read_and_allocate), read_and_allocate()
            assert [price for price, _ in results] == ["new", "new"]
            assert results[0][1] != results[1][1]

    def test_child_cannot_end_its_parents_commit(self, shared_deployment):
        def finish_and_abort():
            with pytest.raises(StorageTransactionError, match="fork"):
                storage.tpc_finish(commit)
            storage.tpc_abort(commit)

        with closing(TidemarkStorage(shared_deployment.socket_path)) as storage:
            oid, commit = storage.new_oid(), TransactionMetaData()
            storage.tpc_begin(commit)
            storage.store(oid, z64, b"data", "", commit)
            storage.tpc_vote(commit)
            call_in_child(finish_and_abort)
            serial = storage.tpc_finish(commit)
            assert storage.load(oid) == (b"data", serial)


def test_revision_that_starts_below_the_horizon_is_readable_and_merges(create_deployment):
    deployment = create_deployment(settings=["history.retention=1s", "history.pin_grace=2s"])

    def read_status():
        output = deployment.run("status", "--servers", deployment.servers, "--format", "json")
        return json.loads(output)["servers"][0]["status"]

    with open_database(deployment) as database:
        with database.transaction() as connection:
            connection.root()["count"] = Length()
        created_tid = read_status()["lastTid"]
        with database.transaction() as connection:
            connection.root()["later"] = True
        wait_until(lambda: read_status()["horizonTid"] > created_tid)
        deployment.clear_agent_cache()

        manager, root = open_connection(database)
        count = root["count"]
        count.change(10)
        with database.transaction() as connection:
            connection.root()["count"].change(1)
        assert count._p_jar.oldstate(count, count._p_serial) == 0
        manager.commit()
        assert count() == 11
