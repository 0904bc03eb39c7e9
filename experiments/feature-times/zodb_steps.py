"""The steps through ZODB, on Tidemark, ZEO and FileStorage."""

import contextlib
import hashlib
import random
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import ZEO
import ZODB
from BTrees.OOBTree import OOBTree
from deployment import Deployment
from measurement import Timer, check_equal
from native_steps import read_server_pid
from persistent.mapping import PersistentMapping
from ZODB.blob import Blob
from ZODB.FileStorage import FileStorage
from ZODB.interfaces import IStorage

from tidemark_zodb import TidemarkStorage

_TICKETS_PER_TRANSACTION = 20
_BLOB_PART = random.Random(1).randbytes(100_000)


def _format_key(number: int) -> str:
    return hashlib.sha1(str(number).encode()).hexdigest()[:12]


def create_source(size: int, path: Path) -> None:
    generator = random.Random(size)
    with contextlib.closing(ZODB.DB(str(path))) as database:
        with database.transaction() as connection:
            connection.root.tickets = OOBTree()
        for first_number in range(0, size, _TICKETS_PER_TRANSACTION):
            with database.transaction() as connection:
                for number in range(first_number, first_number + _TICKETS_PER_TRANSACTION):
                    text = generator.randbytes(generator.randrange(50, 400)).hex()
                    ticket = PersistentMapping(text=text, revision=0)
                    connection.root.tickets[_format_key(number)] = ticket


class System(NamedTuple):
    storage: IStorage
    timer: Timer
    # ZEO iterates and undoes on its server, so only the agent's cache affects those steps.
    clear_cache: Callable[[], None] = lambda: None


@contextlib.contextmanager
def open_tidemark(size: int, directory: Path) -> Iterator[System]:
    with Deployment(directory) as deployment:
        timer = Timer(size, [deployment.get_agent_pid()], [read_server_pid(deployment)])

        def clear_cache() -> None:
            deployment.clear_agent_cache()
            timer.client_pids = [deployment.get_agent_pid()]

        yield System(TidemarkStorage(deployment.socket_path), timer, clear_cache)


@contextlib.contextmanager
def open_zeo(size: int, directory: Path) -> Iterator[System]:
    address = str(directory / "zeo.sock")
    (directory / "zeo.conf").write_text(
        f"<zeo>\naddress {address}\n</zeo>\n<eventlog>\nlevel error\n</eventlog>\n"
        f"<filestorage>\npath {directory}/Data.fs\nblob-dir {directory}/blobs\n</filestorage>\n"
    )
    command = [sys.executable, "-m", "ZEO.runzeo", "-C", str(directory / "zeo.conf")]
    with subprocess.Popen(command) as server:
        try:
            storage = ZEO.client(address, blob_dir=str(directory / "blob-cache"))
            yield System(storage, Timer(size, server_pids=[server.pid]))
        finally:
            server.terminate()


@contextlib.contextmanager
def open_file_storage(size: int, directory: Path) -> Iterator[System]:
    yield System(FileStorage(f"{directory}/Data.fs", blob_dir=f"{directory}/blobs"), Timer(size))


def _hash_records(storage: IStorage) -> str:
    digest = hashlib.sha1()
    for transaction in storage.iterator():
        for oid, data in sorted((record.oid, record.data) for record in transaction):
            digest.update(transaction.tid + oid + data)
    return digest.hexdigest()


def _count_revisions(database: ZODB.DB) -> Counter[int]:
    with database.transaction() as connection:
        return Counter(ticket["revision"] for ticket in connection.root.tickets.values())


def _undo_transactions(database: ZODB.DB, entries: list[dict[str, object]]) -> None:
    with database.transaction() as connection:
        ids = [entry["id"] for entry in entries]
        database.undoMultiple(ids, connection.transaction_manager.get())


def time_zodb_steps(name: str, system: System, source_path: Path, directory: Path) -> None:
    storage, timer, clear_cache = system
    size = timer.size

    def measure_step(step: str) -> contextlib.AbstractContextManager[None]:
        return timer.measure_step(name, step)

    with contextlib.closing(FileStorage(str(source_path), read_only=True)) as source:
        with measure_step("copyTransactionsFrom, in"):
            storage.copyTransactionsFrom(source)
        expected_hash = _hash_records(source)
    clear_cache()
    with measure_step("iterator, cold"):
        check_equal(expected_hash, _hash_records(storage))
    with contextlib.closing(FileStorage(f"{directory}/Copy.fs")) as copy:
        with measure_step("copyTransactionsFrom, out"):
            copy.copyTransactionsFrom(storage)
        check_equal(expected_hash, _hash_records(copy))

    with contextlib.closing(ZODB.DB(storage)) as database:
        generator = random.Random(2)
        numbers = [int(size ** generator.random()) - 1 for _ in range(size // 10)]
        with measure_step("commits"):
            for number in numbers:
                with database.transaction("edit") as connection:
                    connection.root.tickets[_format_key(number)]["revision"] += 1
        with database.transaction() as connection:
            ticket = connection.root.tickets[_format_key(0)]
            check_equal(numbers.count(0), ticket["revision"])
        with measure_step("history"):
            check_equal(numbers.count(0) + 1, len(database.history(ticket._p_oid, size)))
        with measure_step("undoLog, newest 20"):
            check_equal(20, len(database.undoLog(0, 20)))
        with measure_step("undoInfo by description"):
            entries = database.undoInfo(0, size, {"description": b"edit"})
        check_equal(len(numbers), len(entries))
        with measure_step("undo of the commits"):
            _undo_transactions(database, entries)
        check_equal({0: size}, _count_revisions(database))

        with measure_step("update of all objects"), database.transaction() as connection:
            for ticket in connection.root.tickets.values():
                ticket["revision"] = 1
        clear_cache()
        with measure_step("undo of that update, cold"):
            _undo_transactions(database, database.undoLog(0, 1))
        check_equal({0: size}, _count_revisions(database))

        part_count = size // 25
        with measure_step("blob upload"), database.transaction() as connection:
            connection.root.attachment = Blob()
            with connection.root.attachment.open("w") as file:
                file.writelines([_BLOB_PART] * part_count)
        with (
            measure_step("blob download"),
            database.transaction() as connection,
            connection.root.attachment.open() as file,
        ):
            for _ in range(part_count):
                check_equal(_BLOB_PART, file.read(len(_BLOB_PART)))

        for step, first_number in ("first pack", size // 2), ("second pack", size // 4):
            with database.transaction() as connection:
                oids = [
                    connection.root.tickets.pop(_format_key(number))._p_oid
                    for number in range(first_number, first_number * 2)
                ]
            with measure_step(step):
                database.pack(time.time())
            check_equal({0: first_number}, _count_revisions(database))
            if name != "ZEO":  # Its client's cache keeps collected objects.
                for oid in oids[::100]:
                    with contextlib.suppress(KeyError):
                        check_equal(None, storage.load(oid))
