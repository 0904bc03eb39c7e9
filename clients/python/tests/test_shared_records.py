"""Loads and transaction starts that use the agent's table in shared memory."""

import os
import shutil
import signal
import stat
import time
from contextlib import suppress

import pytest
import ZODB
from helpers import call_in_child, open_connection, open_database
from persistent.mapping import PersistentMapping
from ZODB.utils import maxtid, p64

from tidemark_zodb import (
    CommitOutcomeUnknownError,
    UnavailableError,
    agent,
    shared_records,
    transport,
)
from tidemark_zodb.agent import NO_SNAPSHOT, VoteOptions, Write
from tidemark_zodb.metadata import CommitDetails
from tidemark_zodb.records import decode_record, encode_record
from tidemark_zodb.revisions import RevisionReader


@pytest.fixture
def long_grants(monkeypatch):
    """Make the number of requests independent of the host's load."""
    monkeypatch.setattr(shared_records, "GRANT_SECONDS", 600)


@pytest.fixture
def opcodes(monkeypatch):
    """The opcodes of this process's requests."""
    sent_opcodes = []
    send_request = transport.Transport.send_request

    def record_request(self, request, *arguments, **options):
        sent_opcodes.extend(request[:1])
        return send_request(self, request, *arguments, **options)

    monkeypatch.setattr(transport.Transport, "send_request", record_request)
    return sent_opcodes


def write_page(database, value):
    with database.transaction() as connection:
        connection.root().setdefault("page", PersistentMapping())["value"] = value


def reload_page(root):
    root["page"]._p_deactivate()
    return root["page"]["value"]


def test_reads_and_transactions_need_no_request(deployment, long_grants, opcodes):
    with open_database(deployment) as database:
        write_page(database, 1)
        manager, root = open_connection(database)
        assert reload_page(root) == 1
        opcodes.clear()
        with manager:
            assert reload_page(root) == 1
        assert call_in_child(lambda: (reload_page(root), opcodes)) == (1, [])
        assert opcodes == []


def test_each_snapshot_reads_its_own_revision(deployment, long_grants):
    with open_database(deployment) as database:
        write_page(database, 1)
        old_manager, old_root = open_connection(database)
        new_manager, new_root = open_connection(database)
        assert reload_page(old_root) == 1
        assert call_in_child(lambda: write_page(database, 2)) is None
        # The old revision must not enter the table again, and the new one must stay invisible.
        assert reload_page(old_root) == 1
        new_manager.begin()
        assert [reload_page(root) for root in (new_root, old_root, new_root)] == [2, 1, 2]
        old_manager.begin()
        assert old_root["page"]["value"] == 2


def test_entries_equal_the_decoded_records(deployment, long_grants):
    record = b"r" * 30
    stored_records = [
        record,
        record * 10_000,
        *(
            encode_record(record, serial, blob_oid)
            for serial in (p64(7), maxtid, b"\xfe" * 8)
            for blob_oid in (None, p64(9))
        ),
    ]
    with open_database(deployment) as database:
        storage = database.storage.new_instance()
        writes = {storage.new_oid(): Write(0, stored) for stored in stored_records}
        connection = storage._pool.take_connection()
        connection.vote(CommitDetails("", b""), writes, {}, NO_SNAPSHOT, VoteOptions())
        tid = connection.finish()
        storage.poll_invalidations()
        for oid, write in writes.items():
            expected = decode_record(write.stored_bytes, tid)
            assert storage.load(oid) == expected
            assert storage._shared_records.find_record(oid) == expected


def test_entry_that_is_overwritten_during_its_read_is_refused(
    create_deployment, long_grants, monkeypatch
):
    with open_database(create_deployment(shared_memory_size="64KiB")) as database:
        write_page(database, "a" * 1000)
        _, root = open_connection(database)
        other_manager, other_root = open_connection(database)
        with other_manager:
            other_root["others"] = [PersistentMapping(value="b" * 1000) for _ in range(100)]
        assert reload_page(root) == "a" * 1000
        unpack_header = shared_records._unpack_entry_header

        def unpack_and_overwrite(mapping, offset):
            header = unpack_header(mapping, offset)
            monkeypatch.setattr(shared_records, "_unpack_entry_header", unpack_header)
            for other in other_root["others"]:
                other._p_deactivate()
                other._p_activate()
            assert unpack_header(mapping, offset) != header
            return header

        monkeypatch.setattr(shared_records, "_unpack_entry_header", unpack_and_overwrite)
        assert reload_page(root) == "a" * 1000
        assert shared_records._unpack_entry_header is unpack_header


def test_reads_end_at_once_when_the_agent_dies(deployment, long_grants):
    with open_database(deployment, timeout=0) as database:
        write_page(database, 1)
        manager, root = open_connection(database)
        assert reload_page(root) == 1
        deployment.kill_agent()
        with pytest.raises(UnavailableError):
            reload_page(root)
        manager.begin()
        assert root._p_changed is None


def test_reads_end_at_once_when_the_agent_is_disconnected(deployment, long_grants, opcodes):
    with open_database(deployment, timeout=0) as database:
        write_page(database, 1)
        manager, root = open_connection(database)
        _, other_root = open_connection(database)
        assert [reload_page(root), reload_page(other_root)] == [1, 1]
        deployment.kill_server(0)
        deadline = time.monotonic() + 60
        with pytest.raises(UnavailableError):
            while time.monotonic() < deadline:
                reload_page(other_root)
        with pytest.raises(UnavailableError):
            reload_page(root)
        deployment.start_servers()
        with open_database(deployment) as waiting_database:
            assert reload_page(open_connection(waiting_database)[1]) == 1
        manager.begin()
        assert reload_page(root) == 1
        opcodes.clear()
        assert (reload_page(root), opcodes) == (1, [])


def test_reads_end_with_the_grant_when_the_agent_is_paused(deployment, monkeypatch):
    monkeypatch.setattr(transport, "_REPLY_TIMEOUT_SECONDS", 2)
    with open_database(deployment, timeout=0) as database:
        write_page(database, 1)
        _, root = open_connection(database)
        assert reload_page(root) == 1
        os.kill(deployment.get_agent_pid(), signal.SIGSTOP)
        os.waitid(os.P_PID, deployment.get_agent_pid(), os.WSTOPPED | os.WNOWAIT)
        time.sleep(shared_records.GRANT_SECONDS)
        with pytest.raises(UnavailableError):
            reload_page(root)


def test_later_agent_grants_no_read_of_the_old_table(deployment, monkeypatch):
    with open_database(deployment) as database:
        write_page(database, 1)
        manager, root = open_connection(database)
        assert reload_page(root) == 1
        deployment.restart_agent()
        assert call_in_child(lambda: write_page(database, 2)) is None
        monkeypatch.setattr(shared_records, "GRANT_SECONDS", 600)
        assert reload_page(root) == 1
        manager.begin()
        assert reload_page(root) == 2


def test_stopped_agent_withdraws_its_table(deployment, long_grants):
    with open_database(deployment, timeout=0) as database:
        write_page(database, 1)
        manager, root = open_connection(database)
        assert reload_page(root) == 1
        table_path = deployment.socket_path + ".records"
        assert stat.S_IMODE(os.stat(table_path).st_mode) == 0o400
        deployment.kill_agent(signal.SIGTERM)
        assert not os.path.exists(table_path)
        with pytest.raises(UnavailableError):
            reload_page(root)
        manager.begin()
        assert root._p_changed is None


def test_socket_serves_without_the_agents_own_table(create_deployment, long_grants, tmp_path):
    deployment = create_deployment(shared_memory_size="64KiB")
    table_path = deployment.socket_path + ".records"
    with open_database(deployment) as database:
        write_page(database, 1)
        assert reload_page(open_connection(database)[1]) == 1
    shutil.copy(table_path, tmp_path / "old")
    deployment.restart_agent()
    os.remove(table_path)
    for value in 2, 3:
        with open_database(deployment) as database:
            write_page(database, value)
            _, root = open_connection(database)
            assert [reload_page(root), reload_page(root)] == [value, value]
        shutil.copy(tmp_path / "old", table_path)


def test_snapshot_is_pinned_again_and_a_mount_is_noticed(deployment, long_grants, opcodes):
    with open_database(deployment) as database:
        manager, root = open_connection(database, explicit=True)
        with manager:
            assert not root
        opcodes.clear()
        with manager:
            assert bytes(opcodes) == agent._PIN
        assert bytes(opcodes) == agent._PIN + agent._RELEASE

        ZODB.DB(None, databases=database.databases, database_name="other")
        manager.begin()
        assert RevisionReader(database.storage._pool).load_state().is_mounted


def test_processor_that_reorders_loads_uses_the_socket(
    deployment, long_grants, opcodes, monkeypatch
):
    monkeypatch.setattr("platform.machine", lambda: "aarch64")
    with open_database(deployment) as database:
        write_page(database, 1)
        root = open_connection(database)[1]
        assert reload_page(root) == 1
        opcodes.clear()
        assert (reload_page(root), bytes(opcodes)) == (1, agent._LOAD)


def test_fault_in_the_table_loses_no_invalidation(deployment, monkeypatch):
    """A store beyond the end of a truncated file faults like one on a full btrfs."""
    monkeypatch.setattr(shared_records, "_map_table", lambda *_: None)
    with open_database(deployment, timeout=0) as database:
        writer_manager, writer_root = open_connection(database)
        with writer_manager:
            # The slot of the last one lies beyond the file's first page.
            writer_root["pages"] = pages = [PersistentMapping(value=1) for _ in range(1000)]
        manager, root = open_connection(database)
        page = max(root["pages"], key=lambda each: each._p_oid)
        assert page["value"] == 1
        max(pages, key=lambda each: each._p_oid)["value"] = 2
        path = deployment.socket_path + ".records"
        os.chmod(path, 0o600)
        os.truncate(path, 4096)
        with suppress(CommitOutcomeUnknownError):
            writer_manager.commit()
        manager.begin()
        with suppress(UnavailableError):
            assert page["value"] == 2
