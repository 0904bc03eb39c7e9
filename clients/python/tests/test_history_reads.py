"""Every read of history or of a blob, with a fault between two of its requests.

The answer equals the model's, or is an exception. Only what a pack, a trim, a restore or an import
has removed may be reported as absent.
"""

import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from helpers import open_connection, open_database
from persistent.mapping import PersistentMapping
from test_blobs import write_blob
from ZODB.blob import Blob, is_blob_record
from ZODB.FileStorage import FileStorage
from ZODB.POSException import POSError, POSKeyError, ReadConflictError
from ZODB.serialize import ObjectWriter
from ZODB.utils import load_current, p64, u64, z64

from tidemark_zodb import TidemarkStorage
from tidemark_zodb.transfer import export_file_storage, import_file_storage
from tidemark_zodb.transport import Transport

TIMEOUT_SECONDS = 120
EMPTY_MAPPING = ObjectWriter().serialize(PersistentMapping())


class Site:
    """Commits random changes to reachable objects, and records each revision."""

    def __init__(self, deployment, directory, seed):
        self.deployment, self.directory = deployment, directory
        self.random = random.Random(seed)
        # By OID and serial, the record and the blob's bytes.
        self.revisions = {}
        self.descriptions = {}
        # Revisions that were replaced up to this serial may be absent.
        self.expired_serial = z64
        self.is_trimmed = False

    def commit_changes(self, commit_count):
        with open_database(self.deployment, timeout=TIMEOUT_SECONDS) as database:
            manager, root = open_connection(database)
            for _ in range(commit_count):
                description = f"change {len(self.descriptions)}"
                manager.get().note(description)
                root["description"] = description
                changes = [(root, None)]
                for index in self.random.sample(range(6), 3):
                    changed = root.setdefault(index, Blob() if index % 2 else PersistentMapping())
                    content = self.random.randbytes(self.random.choice([0, 100, 40_000]))
                    if index % 2:
                        write_blob(changed, content)
                    else:
                        changed["content"] = content
                    changes.append((changed, content if index % 2 else None))
                manager.commit()
                for changed, content in changes:
                    record, serial = load_current(database.storage, changed._p_oid)
                    self.revisions.setdefault(changed._p_oid, {})[serial] = record, content
                self.descriptions[serial] = description.encode()

    def get_state(self, serial):
        """Return the serial of each object that existed at ``serial``."""
        return {
            oid: max(each for each in revisions if each <= serial)
            for oid, revisions in self.revisions.items()
            if min(revisions) <= serial
        }

    def expire_history(self):
        self.expired_serial = max(self.descriptions)

    def check_description(self, serial, description, extension):
        assert (description, "tidemark_expired" in extension) == (self.descriptions[serial], False)

    def is_expired(self, oid, serial):
        return any(serial < later <= self.expired_serial for later in self.revisions[oid])


def read_transactions(site, storage, start=None, stop=None):
    """Compare each record and blob with the model, and return the last serial of each object."""
    state = {}
    for transaction in storage.iterator(start, stop):
        if transaction.tid < min(site.descriptions):
            continue  # It created the root.
        for record in transaction:
            # Below the horizon, a deleted part of a blob looks like any deleted object. An export
            # reserves the highest such OID with an empty mapping.
            is_unknown = record.oid not in site.revisions and site.is_trimmed
            if is_unknown and record.data in (None, EMPTY_MAPPING):
                continue
            site.check_description(transaction.tid, transaction.description, transaction.extension)
            expected_record, expected_content = site.revisions[record.oid][record.tid]
            assert record.data == expected_record
            if is_blob_record(record.data):
                assert (
                    Path(storage.loadBlob(record.oid, record.tid)).read_bytes() == expected_content
                )
            state[record.oid] = record.tid
    return state


def check_state(site, state, min_serial):
    assert max(state.values()) >= min_serial
    assert state == site.get_state(max(state.values()))


def check_iterator(site, storage, oid, serial):
    last_serial = max(site.descriptions)
    check_state(site, read_transactions(site, storage), last_serial)


def check_iterator_with_start(site, storage, oid, serial):
    last_state = site.get_state(max(site.descriptions))
    state = read_transactions(site, storage, start=serial)
    assert state.keys() >= {oid for oid, each in last_state.items() if each >= serial}


def check_iterator_with_stop(site, storage, oid, serial):
    try:
        state = read_transactions(site, storage, stop=serial)
    except ReadConflictError as error:
        if "is no longer retained: the oldest revision" not in str(error):
            raise
        assert serial < site.expired_serial
    else:
        assert state == site.get_state(serial)


def check_export(site, storage, oid, serial):
    path = str(site.directory / f"{time.monotonic_ns()}-{threading.get_ident()}.fs")
    last_serial = max(site.descriptions)
    export_file_storage(storage, path, path + ".blobs")
    with closing(FileStorage(path, blob_dir=path + ".blobs")) as export:
        check_state(site, read_transactions(site, export), last_serial)


def check_history(site, storage, oid, serial):
    expected_serials = list(site.revisions[oid])
    entries = storage.history(oid, 100)
    serials = {entry["tid"] for entry in entries}
    for entry in entries:
        if entry["tid"] >= min(site.descriptions):
            site.check_description(entry["tid"], entry["description"], entry)
    assert all(each in serials or site.is_expired(oid, each) for each in expected_serials)


def check_undo_log(site, storage, oid, serial):
    expected = dict(site.descriptions)
    descriptions = {entry["description"] for entry in storage.undoLog(0, 100)}
    assert descriptions >= {text for each, text in expected.items() if each > site.expired_serial}


def check_load_before(site, storage, oid, serial):
    found = storage.loadBefore(oid, p64(u64(serial) + 1))
    assert found is not None and found[:2] == (site.revisions[oid][serial][0], serial)


def check_load_serial(site, storage, oid, serial):
    record, content = site.revisions[oid][serial]
    try:
        assert storage.loadSerial(oid, serial) == record
        assert content is None or Path(storage.loadBlob(oid, serial)).read_bytes() == content
    except POSKeyError:
        assert site.is_expired(oid, serial)


CHECKS = [
    check_iterator,
    check_iterator_with_start,
    check_iterator_with_stop,
    check_export,
    check_history,
    check_undo_log,
    check_load_before,
    check_load_serial,
]


def run_checks(site, monkeypatch, inject_fault=None):
    """Pause each check before a random request, for one fault. Without one, no check may raise."""
    remaining = threading.local()
    paused_checks, is_injected = threading.Semaphore(0), threading.Event()
    send_request = Transport.send_request

    def count_request(*arguments, **keywords):
        remaining.count = getattr(remaining, "count", 0) - 1
        if remaining.count == 0:
            paused_checks.release()
            assert is_injected.wait(TIMEOUT_SECONDS)
        return send_request(*arguments, **keywords)

    def run_check(check, oid, serial, request_count):
        remaining.count = request_count
        storage = TidemarkStorage(site.deployment.socket_path, timeout=TIMEOUT_SECONDS)
        try:
            check(site, storage, oid, serial)
        except POSError as error:
            is_expired = check is check_load_before and site.is_expired(oid, serial)
            if isinstance(error, POSKeyError) or not (
                is_expired or inject_fault in BREAKING_FAULTS
            ):
                raise
        finally:
            storage.close()
            if remaining.count > 0:
                paused_checks.release()

    calls = []
    for check in (1 if inject_fault is None else 4) * CHECKS:
        oid = site.random.choice(sorted(site.revisions))
        serial = site.random.choice(sorted(site.revisions[oid]))
        calls.append((check, oid, serial, int(2 ** site.random.uniform(0, 7))))
    with monkeypatch.context() as patches, ThreadPoolExecutor(len(calls)) as executor:
        patches.setattr(Transport, "send_request", count_request)
        futures = [executor.submit(run_check, *call) for call in calls]
        try:
            assert all(paused_checks.acquire(timeout=TIMEOUT_SECONDS) for _ in calls)
            if inject_fault is not None:
                inject_fault(site)
        finally:
            is_injected.set()
        for future in futures:
            future.result()


def restart_agent(site):
    site.deployment.restart_agent()


def damage_blob_files(site):
    for path in site.deployment.cache_directory.glob("blobs-*/*.blob"):
        path.chmod(0o600)
        os.truncate(path, site.random.choice([1, 50_000]))


def pack_database(site):
    site.commit_changes(3)
    site.expire_history()
    with open_database(site.deployment) as database:
        database.pack(time.time() + 1)


def trim_history(site):
    """The agent's end releases the pins of the paused checks."""
    site.commit_changes(3)
    site.expire_history()
    site.is_trimmed = True
    site.deployment.kill_agent()
    site.deployment.run("history", "trim", "--servers", site.deployment.servers, "--keep", "0s")
    site.deployment.clear_agent_cache()


def restore_backup(site):
    site.expire_history()
    site.deployment.create_backup()
    site.deployment.restore_backup()
    site.deployment.restart_agent()


# After the others, a running read must complete.
BREAKING_FAULTS = [trim_history, restore_backup]


def test_reads_equal_the_model_or_raise(create_deployment, tmp_path, monkeypatch):
    settings = ["history.pin_grace=1s"]
    site = Site(create_deployment(settings=settings), tmp_path, seed=1)
    for inject_fault in damage_blob_files, pack_database, restart_agent, *BREAKING_FAULTS:
        site.commit_changes(4)
        run_checks(site, monkeypatch, inject_fault)
        site.commit_changes(2)
        run_checks(site, monkeypatch)

    paths = str(tmp_path / "Data.fs"), str(tmp_path / "blobs")
    with closing(TidemarkStorage(site.deployment.socket_path)) as storage:
        export_file_storage(storage, *paths)
    site.deployment = create_deployment()
    with closing(TidemarkStorage(site.deployment.socket_path)) as storage:
        import_file_storage(paths[0], storage, bytes, paths[1])
    site.expire_history()
    run_checks(site, monkeypatch)
    site.commit_changes(4)
    run_checks(site, monkeypatch, restart_agent)
