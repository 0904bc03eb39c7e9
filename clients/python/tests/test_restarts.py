"""The agent, or the whole cluster, is replaced under running connections."""

import contextlib
import io
import json
import os
import re
import resource
import shutil
import signal
import socket
import threading
import time
from pathlib import Path

import pytest
from BTrees.Length import Length
from helpers import Resource, open_connection, open_database, wait_until
from persistent.mapping import PersistentMapping
from transaction.interfaces import TransientError
from ZODB.persistentclass import PersistentMetaClass
from ZODB.utils import p64, u64

from tidemark_zodb import AgentError, FinishFailedError, TidemarkStorage, UnavailableError
from tidemark_zodb.agent import NO_SNAPSHOT, AgentConnection
from tidemark_zodb.serials import MAX_TID
from tidemark_zodb.transfer import export_file_storage


def store_values(database, **values):
    with database.transaction() as connection:
        connection.root().update(values)


class TestAgentRestart:
    def test_transaction_keeps_its_snapshot(self, shared_deployment):
        with open_database(shared_deployment) as database:
            store_values(database, page=PersistentMapping(title="old"), draft=PersistentMapping())
            manager, root = open_connection(database)
            root["draft"]["child"] = PersistentMapping()
            other_manager, other_root = open_connection(database)
            with other_manager:
                other_root["page"]["title"] = "new"
            shared_deployment.restart_agent(signal.SIGTERM)
            assert root["page"]["title"] == "old"
            manager.commit()
            assert root["page"]["title"] == "new"

    def test_export_is_whole_or_fails(self, shared_deployment):
        class InterruptedFile(io.BytesIO):
            def __init__(self, fault):
                self.fault, self.record_count = fault, 0

            def writelines(self, _):
                self.record_count += 1
                if self.record_count == 5:
                    self.fault()

        with open_database(shared_deployment, timeout=0.1) as database:
            store_values(database, pages=PersistentMapping({k: Length() for k in range(20)}))
            manager, root = open_connection(database)
            export_file, oid = root._p_jar.exportFile, root["pages"]._p_oid
            assert (
                export_file(oid, InterruptedFile(shared_deployment.restart_agent)).record_count
                == 21
            )
            root["unsaved"] = True
            manager.savepoint()
            with pytest.raises(UnavailableError):
                export_file(oid, InterruptedFile(shared_deployment.kill_agent))
            shared_deployment.start_agent()

    def test_objects_in_memory_are_not_used_without_the_agent(self, shared_deployment):
        with open_database(shared_deployment, timeout=0.1) as database:
            store_values(database, value=1)
            manager, root = open_connection(database, explicit=True)
            assert manager.run(lambda: root["value"]) == 1
            shared_deployment.kill_agent()
            with pytest.raises(UnavailableError):
                manager.run(lambda: root["value"])
            shared_deployment.start_agent()
            store_values(database, value=2)
            assert manager.run(lambda: root["value"]) == 2
            root._p_jar.close()

    @pytest.mark.usefixtures("unlogged_votes")
    def test_finish_votes_and_merges_again(self, shared_deployment):
        def restart_and_increment():
            shared_deployment.restart_agent()
            with database.transaction() as connection:
                connection.root()["count"].change(1)

        with open_database(shared_deployment) as database:
            store_values(database, count=Length())
            manager, root = open_connection(database)
            root["count"].change(10)
            manager.get().join(Resource(on_finish=restart_and_increment))
            manager.commit()
            assert root["count"]() == 11

    @pytest.mark.usefixtures("unlogged_votes")
    def test_finish_that_lost_its_vote_to_a_conflict_is_not_retried(self, shared_deployment):
        payments = []

        def pay_and_conflict():
            payments.append(1)
            shared_deployment.restart_agent()
            store_values(database, order="other")

        def place_order():
            root["order"] = "own"
            manager.get().join(Resource(on_finish=pay_and_conflict))

        with open_database(shared_deployment) as database:
            manager, root = open_connection(database)
            with pytest.raises(FinishFailedError) as failure:
                manager.run(place_order)
            assert not isinstance(failure.value, TransientError)
            assert (payments, root["order"]) == ([1], "other")

    def test_sigterm_lets_a_voted_commit_finish(self, shared_deployment):
        def terminate_agent():
            os.kill(shared_deployment.get_agent_pid(), signal.SIGTERM)
            wait_until(lambda: not os.path.exists(shared_deployment.socket_path))

        hook_results = []
        with open_database(shared_deployment, timeout=0) as database:
            manager, root = open_connection(database)
            root["order"] = "saved"
            manager.get().addAfterCommitHook(hook_results.append)
            manager.get().join(Resource(on_finish=terminate_agent))
            manager.commit()
            shared_deployment.restart_agent(signal.SIGTERM)
            assert (hook_results, root["order"]) == ([True], "saved")

    def test_saved_commit_does_not_raise_if_a_class_cannot_reload(self, shared_deployment):
        with open_database(shared_deployment, timeout=0) as database:
            manager, root = open_connection(database)
            article = PersistentMetaClass("Article", (), {"__module__": None, "kind": "news"})
            root.update(classes=PersistentMapping(article=article), count=0)
            manager.commit()
            root["count"] += 1
            manager.get().join(Resource("~", on_finish=shared_deployment.kill_agent))
            try:
                manager.commit()
                assert root._p_changed is None
                article.kind = "unsaved"
                with pytest.raises(UnavailableError):
                    manager.commit()
            finally:
                shared_deployment.start_agent()
            with database.transaction() as connection:
                connection.root()["classes"]["article"].kind = "sports"
            manager.abort()
            assert (root["count"], article.kind) == (1, "sports")

    def test_finish_whose_reply_is_lost_commits_once(self, shared_deployment, monkeypatch):
        receive = socket.socket.recv

        def lose_reply(connection, size):
            receive(connection, size)
            monkeypatch.undo()
            return b""

        with open_database(shared_deployment) as database:
            store_values(database, count=Length())
            manager, root = open_connection(database)
            root["count"].change(1)
            manager.get().join(
                Resource(on_finish=lambda: monkeypatch.setattr(socket.socket, "recv", lose_reply))
            )
            manager.commit()
            root._p_jar.cacheMinimize()
            assert root["count"]() == 1

    def test_call_waits_for_the_next_agent(self, shared_deployment):
        with open_database(shared_deployment, timeout=120) as database:
            store_values(database, page=PersistentMapping(title="kept"))
            _, root = open_connection(database)
            shared_deployment.kill_agent()
            starter = threading.Thread(target=shared_deployment.start_agent)
            starter.start()
            assert root["page"]["title"] == "kept"
            starter.join()

    def test_deleted_socket_is_created_again(self, shared_deployment):
        os.unlink(shared_deployment.socket_path)
        with open_database(shared_deployment, timeout=120) as database:
            store_values(database, value=1)


def test_agent_survives_without_file_descriptors(deployment):
    pid = deployment.get_agent_pid()

    def count_descriptors():
        return len(os.listdir(f"/proc/{pid}/fd"))

    with open_database(deployment, timeout=120) as database:
        limit = max(map(int, os.listdir(f"/proc/{pid}/fd"))) + 10
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, limit))
        with contextlib.ExitStack() as sockets:
            for _ in range(limit):
                sockets.enter_context(socket.socket(socket.AF_UNIX)).connect(deployment.socket_path)
            wait_until(lambda: count_descriptors() == limit)
            store_values(database, value=1)
    with open_database(deployment, timeout=120) as database:
        assert open_connection(database)[1]["value"] == 1


def test_finish_survives_a_failover(cluster):
    with open_database(cluster) as database:
        manager, root = open_connection(database)
        root["order"] = 1
        manager.get().join(Resource(on_finish=cluster.kill_primary))
        manager.commit()
        assert open_connection(database)[1]["order"] == 1


def test_lagging_successor_of_an_agent_includes_the_workers_commit(cluster):
    status = json.loads(cluster.run("status", "--servers", cluster.servers, "--format", "json"))
    addresses = cluster.servers.split(",")
    standby_index = (addresses.index(status["primary"]) + 1) % len(addresses)
    standby_pid = int((cluster.cluster_directory / f"server-{standby_index}" / "pid").read_text())
    resume_timer = threading.Timer(0.5, os.kill, [standby_pid, signal.SIGCONT])
    cluster.servers = status["primary"]
    cluster.restart_agent()

    def start_lagging_successor():
        os.kill(cluster.get_agent_pid(), signal.SIGTERM)
        wait_until(lambda: not os.path.exists(cluster.socket_path))
        cluster.servers = addresses[standby_index]
        cluster.start_agent()
        os.kill(standby_pid, signal.SIGSTOP)
        resume_timer.start()

    with open_database(cluster, timeout=120) as database:
        manager, root = open_connection(database)
        root["order"] = "saved"
        manager.get().join(Resource(on_finish=start_lagging_successor))
        manager.commit()
        resume_timer.join()
        assert root.get("order") == "saved"


def test_vote_outlives_the_vote_timeout(create_deployment):
    deployment = create_deployment(settings=["commit.vote_timeout=500ms"])
    with open_database(deployment) as database:
        manager, root = open_connection(database)
        root["order"] = 1
        manager.get().join(Resource(on_finish=lambda: time.sleep(1.5)))
        manager.commit()
        assert open_connection(database)[1]["order"] == 1


def test_no_object_is_used_while_the_agent_is_unverified(deployment):
    with open_database(deployment) as database:
        manager, root = open_connection(database)
        assert len(root) == 0
        deployment.stop_servers()
        manager.begin()
        with pytest.raises(UnavailableError):
            len(root)


@pytest.mark.parametrize("restarts_agent", [False, True])
def test_restore_ends_transactions_and_oid_blocks(deployment, restarts_agent, tmp_path):
    with open_database(deployment) as database:
        manager, root = open_connection(database)
        root["page"] = PersistentMapping(title="backed up")
        manager.commit()
        deployment.create_backup()
        root["page"]["title"] = "lost"
        manager.commit()
        root["page"]._p_invalidate()
        deployment.restore_backup()
        if restarts_agent:
            deployment.restart_agent()

        other_manager, other_root = open_connection(database)
        other_page = PersistentMapping()
        other_manager.run(lambda: other_root.update(other=other_page))
        with pytest.raises(UnavailableError, match="restored"):
            root["page"]._p_activate()
        with manager:
            root["new"] = PersistentMapping(title=root["page"]["title"])
        assert root["new"]["title"] == "backed up"
        assert u64(root["new"]._p_oid) > u64(other_page._p_oid)
        # These choose snapshots by time, and scan across the OIDs that the restore skipped.
        assert "new" not in database.open(before=root["new"]._p_serial).root()
        assert len(database.history(root["page"]._p_oid, 9)) == 1
        assert export_file_storage(database.storage, str(tmp_path / "Copy.fs")) == 4


def test_sort_key_follows_a_restore(deployment):
    with open_database(deployment) as database:
        manager, root = open_connection(database)
        old_sort_key = database.storage.sortKey()
        deployment.create_backup()
        deployment.restore_backup()
        manager.run(lambda: root.update(title="restored"), tries=20)
        sort_key = database.storage.sortKey()
        assert sort_key == TidemarkStorage(deployment.socket_path).sortKey() != old_sort_key


def test_prefetch_does_not_wait_during_an_outage(deployment):
    connection = AgentConnection(deployment.socket_path)
    deployment.kill_server(0)
    with pytest.raises(UnavailableError):
        connection.begin(latest=True)
    start_time = time.monotonic()
    for oid in range(12):  # Each would add the timeout of 10 s.
        connection.prefetch([p64(oid)], MAX_TID)
    with pytest.raises(AgentError, match="needs a snapshot"):
        connection.load(p64(0), NO_SNAPSHOT)
    assert time.monotonic() - start_time < 50
    connection.close()


def delete_disk_marker(deployment):
    """Acts like a reboot, without which a standalone server refuses an old disk."""
    config = (deployment.cluster_directory / "server-0/tidemark.toml").read_text()
    database_id = re.search('database_id = "(.+)"', config)[1]
    for marker in Path("/dev/shm").glob(f"tidemark-*/{database_id}-0.marker"):
        marker.unlink(missing_ok=True)


def roll_back_in_place(image: Path, directory: Path) -> None:
    """Keeps the inodes, as a block-level snapshot does. A standalone server refuses a copy."""
    for path in directory.rglob("*"):
        if path.is_file() and not (image / path.relative_to(directory)).exists():
            path.unlink()
    shutil.copytree(image, directory, dirs_exist_ok=True)


def test_rolled_back_server_and_new_agent_end_an_open_transaction(deployment, tmp_path):
    with open_database(deployment) as database:
        store_values(database, page=PersistentMapping(title="kept"))
        deployment.stop_servers()
        shutil.copytree(deployment.cluster_directory, tmp_path / "image")
        deployment.start_servers()
        manager, root = open_connection(database)
        manager.run(lambda: root["page"].update(title="lost"))
        root["page"]._p_invalidate()

        deployment.kill_agent()
        # An agent whose cache has stored the lost position would refuse the server by itself.
        shutil.rmtree(deployment.cache_directory)
        deployment.stop_servers()
        roll_back_in_place(tmp_path / "image", deployment.cluster_directory)
        delete_disk_marker(deployment)
        deployment.start_servers()
        deployment.start_agent()
        with pytest.raises(UnavailableError, match="rolled back"):
            root["page"]._p_activate()
        with manager:
            assert root["page"]["title"] == "kept"


def test_storages_are_identified_by_their_database(create_deployment, tmp_path):
    first, second = create_deployment(), create_deployment()
    link_path = tmp_path / "link.sock"
    link_path.symlink_to(first.socket_path)
    storage = TidemarkStorage(link_path)
    assert storage.sortKey() == TidemarkStorage(first.socket_path).sortKey()
    assert storage.sortKey() != TidemarkStorage(second.socket_path).sortKey()

    link_path.unlink()
    link_path.symlink_to(second.socket_path)
    with pytest.raises(AgentError, match="now serves database"):
        storage.new_instance().new_oid()
