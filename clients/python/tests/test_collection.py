"""Undo, pack and ``tidemark gc`` delete only garbage."""

import contextlib
import random
import subprocess
import time
from contextlib import closing

import pytest
import ZODB
from BTrees.OOBTree import OOBTree
from expected_failures import expected_failure
from helpers import open_connection, open_database
from persistent.mapping import PersistentMapping
from transaction import TransactionManager
from ZODB.Connection import TransactionMetaData
from ZODB.MappingStorage import MappingStorage
from ZODB.POSException import POSKeyError, ReadConflictError, UndoError
from ZODB.serialize import referencesf
from ZODB.tests.hexstorage import HexStorage
from ZODB.utils import load_current, p64, u64, z64

from tidemark_zodb import AgentError, TidemarkStorage
from tidemark_zodb.transfer import export_file_storage, import_file_storage


def find_reached_oids(storage):
    """Raise ``POSKeyError`` for a reference to an absent object."""
    reached_oids, pending_oids = {z64}, [z64]
    while pending_oids:
        targets = set(referencesf(load_current(storage, pending_oids.pop())[0])) - reached_oids
        reached_oids |= targets
        pending_oids += targets
    return reached_oids


def edit_randomly(root, generator):
    source, target = (root[generator.choice(["folder", "featured", "catalog"])] for _ in range(2))
    keys = [key for key, value in source.items() if value is not None]
    new_key = generator.randrange(1000, 10**6)
    action = generator.choice(["link", "link and store", "move", "unlink", "split"])
    if action == "split":
        root["catalog"].update({generator.randrange(new_key): None for _ in range(40)})
    elif keys:
        key = generator.choice(keys)
        article = source.pop(key) if action in ("move", "unlink") else source[key]
        if action != "unlink":
            target[new_key] = article
        if action == "link and store":
            article._p_changed = bool(article["title"])


class TestRandomHistories:
    @pytest.mark.parametrize("seed", range(3))
    def test_undo_and_pack_delete_only_what_is_unreachable(self, shared_deployment, seed):
        generator, outcomes = random.Random(seed), set()
        with open_database(shared_deployment) as database:
            manager, root = open_connection(database)
            for _ in range(25):
                with manager:
                    root.update(folder=PersistentMapping(), featured=PersistentMapping())
                    root["catalog"] = OOBTree({key: None for key in range(40)})
                with manager:
                    root["folder"][0] = article = PersistentMapping(title="Article")
                creation_id = database.undoLog(0, 1)[0]["id"]
                for _ in range(generator.randrange(8)):
                    with manager:
                        edit_randomly(root, generator)
                try:
                    with manager:
                        database.undo(creation_id, manager.get())
                    outcomes.add("saved")
                    assert article._p_oid not in find_reached_oids(database.storage)
                except UndoError:
                    outcomes.add("refused")
            reached_oids = find_reached_oids(database.storage)
            database.storage.pack(None, referencesf)
            assert find_reached_oids(database.storage) == reached_oids
            assert len(database.storage) == len(reached_oids)
        assert outcomes == {"saved", "refused"}

    def test_undo_follows_a_reference_through_a_split(self, shared_deployment):
        with open_database(shared_deployment) as database:
            manager, root = open_connection(database)
            with manager:
                root.update(folder=PersistentMapping(), catalog=OOBTree(dict.fromkeys(range(40))))
            with manager:
                root["folder"][0] = PersistentMapping()
            with manager:
                root["catalog"][1000] = root["folder"][0]
            with manager:
                root["catalog"].update(dict.fromkeys(range(40, 80)))
            with pytest.raises(UndoError, match="has linked the object"), manager:
                database.undo(database.undoLog(2, 3)[0]["id"], manager.get())


def create_unlinked_object(deployment):
    with open_database(deployment) as database, database.transaction() as connection:
        target = PersistentMapping()
        connection.add(target)
        return target._p_oid


@contextlib.contextmanager
def mount_database(deployment, **options):
    databases = {}
    storage = TidemarkStorage(deployment.socket_path, **options)
    with (
        closing(ZODB.DB(storage, databases=databases)) as database,
        closing(ZODB.DB(None, databases=databases, database_name="site")),
    ):
        database.open().close()
        yield database


def has_object(deployment, oid):
    with closing(TidemarkStorage(deployment.socket_path)) as storage:
        storage.sync()
        with contextlib.suppress(POSKeyError):
            return bool(load_current(storage, oid))
    return False


def run_gc(deployment, *options):
    deployment.run("gc", "--servers", deployment.servers, "--keep", "0s", *options)


@pytest.mark.parametrize("state", ["mounted", "read-only", "restored", "imported", "being copied"])
def test_no_entry_point_collects_what_others_may_refer_to(create_deployment, tmp_path, state):
    deployment = create_deployment()
    oid = create_unlinked_object(deployment)
    if state == "restored":
        deployment.create_backup()
    with mount_database(deployment, read_only=state == "read-only") as database:
        if state == "restored":
            deployment.restore_backup()
            manager, root = open_connection(database)
            for _ in range(2):
                manager.run(lambda: len(root), tries=20)
        elif state == "being copied":
            export_file_storage(database.storage, str(tmp_path / "Data.fs"))
    if state == "imported":
        deployment.run("export", "--servers", deployment.servers, "--output", tmp_path / "export")
        deployment = create_deployment()
        deployment.run("import", "--servers", deployment.servers, "--input", tmp_path / "export")
    elif state == "being copied":
        deployment = create_deployment()
        with closing(TidemarkStorage(deployment.socket_path)) as storage:
            import_file_storage(str(tmp_path / "Data.fs"), storage)

    with pytest.raises(subprocess.CalledProcessError) as refusal:
        run_gc(deployment)
    assert refusal.value.returncode == 2
    with closing(TidemarkStorage(deployment.socket_path)) as storage:
        storage.pack(time.time(), referencesf)
        assert has_object(deployment, oid)
        if state == "mounted":
            run_gc(deployment, "--ignore-zodb-state")
        else:
            storage.pack(time.time(), referencesf, gc=True)
    assert not has_object(deployment, oid)


def test_mount_that_cannot_be_recorded_raises(deployment, monkeypatch):
    def refuse_commit(*_):
        raise AgentError("The role read may not write")

    oid = create_unlinked_object(deployment)
    monkeypatch.setattr("tidemark_zodb.mounts.commit_state", refuse_commit)
    # ZODB cannot close a connection that it failed to open, so only the storage is closed.
    with closing(TidemarkStorage(deployment.socket_path)) as storage:
        database = ZODB.DB(storage)
        ZODB.DB(None, databases=database.databases, database_name="site")
        with pytest.raises(AgentError, match="cannot record"):
            database.open(TransactionManager())
    run_gc(deployment)
    assert not has_object(deployment, oid)


def test_export_carries_that_the_database_was_never_mounted(create_deployment, tmp_path):
    source, target = create_deployment(), create_deployment()
    oid = create_unlinked_object(source)
    source.run("export", "--servers", source.servers, "--output", tmp_path / "export")
    target.run("import", "--servers", target.servers, "--input", tmp_path / "export")
    with open_database(target) as database:
        database.pack()
    assert not has_object(target, oid)


@pytest.mark.parametrize("is_wrapped", [True, False])
def test_undo_finds_a_link_that_no_reference_list_has(deployment, is_wrapped):
    with closing(ZODB.DB(HexStorage(MappingStorage()))) as source:
        manager, root = open_connection(source)
        with manager:
            root.update(folder=PersistentMapping(), featured=PersistentMapping())
        with manager:
            root["folder"][0] = article = PersistentMapping()
        with manager:
            root["featured"][0] = article
        # Without the wrapper, the records cannot be parsed, and are stored without lists.
        with closing(TidemarkStorage(deployment.socket_path)) as storage:
            storage.copyTransactionsFrom(source.storage.base)
    with closing(TidemarkStorage(deployment.socket_path)) as base:
        storage, undo = HexStorage(base) if is_wrapped else base, TransactionMetaData()
        storage.tpc_begin(undo)
        storage.undo(storage.undoLog(1, 2)[0]["id"], undo)
        with pytest.raises(UndoError, match="has linked" if is_wrapped else "unknown"):
            storage.tpc_vote(undo)
        storage.tpc_abort(undo)
    assert has_object(deployment, article._p_oid)


def test_pack_keeps_its_days_if_the_callers_clock_is_ahead(deployment, monkeypatch):
    oid = create_unlinked_object(deployment)
    get_seconds = time.time
    with open_database(deployment) as database:
        undo_entries = database.undoLog()
        # The error is below the tolerance of the comparison with the cluster's running time.
        monkeypatch.setattr(time, "time", lambda: get_seconds() + 540)
        database.pack(days=480 / 86400)
        assert database.undoLog() == undo_entries
        assert has_object(deployment, oid)
        database.pack(time.time() + 60)
        assert not has_object(deployment, oid)


def test_pack_keeps_its_days_if_the_servers_clock_has_jumped_too(deployment, monkeypatch):
    oid = create_unlinked_object(deployment)
    get_seconds = time.time
    with open_database(deployment) as database:
        undo_entries = database.undoLog()
        monkeypatch.setattr(time, "time", lambda: get_seconds() + 2 * 86400)
        monkeypatch.setattr("tidemark_zodb.pack_time._measure_clock_offset", lambda _: 0)
        database.pack(days=1)
        assert database.undoLog() == undo_entries
    assert has_object(deployment, oid)


@expected_failure(bug=1384, message="The pack has ended an undo within its age")
def test_pack_keeps_its_age_if_both_clocks_have_jumped_by_minutes(deployment, monkeypatch):
    create_unlinked_object(deployment)
    get_seconds = time.time
    with open_database(deployment) as database:
        undo_entries = database.undoLog()
        monkeypatch.setattr(time, "time", lambda: get_seconds() + 11 * 60)
        monkeypatch.setattr("tidemark_zodb.pack_time._measure_clock_offset", lambda _: 0)
        database.pack(time.time() - 10 * 60)
        assert database.undoLog() == undo_entries, "The pack has ended an undo within its age"


def test_pack_asks_a_server_that_the_agent_has_discovered(cluster):
    oid = create_unlinked_object(cluster)
    # Only a client with several addresses discovers others. The deployment reserves the second.
    first_address = cluster.servers.split(",")[0]
    cluster.servers = f"{first_address},127.0.0.1:{int(first_address.split(':')[1]) + 8}"
    cluster.restart_agent()
    with open_database(cluster, timeout=60) as database:
        cluster.kill_server(0)
        TransactionManager().run(lambda: database.pack(days=1), tries=5)
    assert has_object(cluster, oid)


def test_iterator_yields_nothing_after_its_stop(deployment):
    def list_serials(start, stop):
        return [each.tid for each in storage.iterator(start, stop)]

    with open_database(deployment, pack_gc=False) as database:
        storage = database.storage
        manager, root = open_connection(database)
        with manager:
            root["page"] = PersistentMapping()
        stop = root._p_serial
        with manager:
            root["title"] = "first"
        database.pack()
        with pytest.raises(ReadConflictError, match="no longer retained"):
            list_serials(None, stop)

        # The two passes of zc.zodbdgc get every object, or raise.
        assert list_serials(p64(u64(stop) + 1), None) == [root._p_serial]
        assert list_serials(None, stop) == [stop]
        with manager:
            root["title"] = "second"
        database.pack()
        with pytest.raises(ReadConflictError, match="no longer retained"):
            list_serials(None, stop)
