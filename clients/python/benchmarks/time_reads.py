"""Times the cached reads of one ZODB connection on ZEO and on Tidemark, alternately.

Each system has one durable server, and a cache that holds all records. A commit creates 10
objects, so that serials differ as on a site. Objects are read in random order, and every value is
checked. The output is microseconds of wall time, and of the worker's CPU time, for one operation.
"""

import argparse
import contextlib
import itertools
import logging
import multiprocessing
import random
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import transaction
import ZODB
from BTrees.IOBTree import IOBTree
from compare_zeo import System, start_tidemark, start_zeo
from persistent.mapping import PersistentMapping
from ZODB.interfaces import IStorage

_OBJECTS_PER_COMMIT = 10
_BATCH_SIZE = 100

# It performs _BATCH_SIZE operations.
Job = Callable[[], None]


def _populate(database: ZODB.DB, object_count: int, payload_bytes: int) -> list[bytes]:
    mappings = [
        PersistentMapping(key=key, data=random.randbytes(payload_bytes))
        for key in range(object_count)
    ]
    manager = transaction.TransactionManager()
    with contextlib.closing(database.open(manager)) as connection:
        for key, mapping in enumerate(mappings):
            connection.add(mapping)
            if key % _OBJECTS_PER_COMMIT == 0:
                manager.commit()
        connection.root()["tree"] = IOBTree(dict(enumerate(mappings)))
        manager.commit()
        connection.cacheMinimize()
    return [mapping._p_oid for mapping in mappings]


def _create_jobs(database: ZODB.DB, oids: list[bytes]) -> dict[str, Job]:
    manager = transaction.TransactionManager()
    other_manager = transaction.TransactionManager()
    connection = database.open(manager)
    keys = random.sample(range(len(oids)), len(oids))
    batches = [keys[start : start + _BATCH_SIZE] for start in range(0, len(keys), _BATCH_SIZE)]
    next_batch = itertools.cycle(batches).__next__
    tree = connection.root()["tree"]
    load = connection._storage.load
    serials = [load(oid)[1] for oid in oids]

    def load_records() -> None:
        for key in next_batch():
            if load(oids[key])[1] != serials[key]:
                raise AssertionError(f"Object {key} has another serial")

    def activate_objects() -> None:
        for key in next_batch():
            mapping = connection.get(oids[key])
            if mapping["key"] != key:
                raise AssertionError(f"Object {key} has the key {mapping['key']}")
            mapping._p_deactivate()

    def search_tree(batch: list[int]) -> None:
        for key in batch:
            manager.begin()
            if tree[key]["key"] != key:
                raise AssertionError(f"Object {key} has the key {tree[key]['key']}")
            manager.abort()

    def search_cached_records() -> None:
        connection.cacheMinimize()
        search_tree(next_batch())

    def run_empty_transactions() -> None:
        for _ in range(_BATCH_SIZE):
            manager.begin()
            manager.commit()

    def open_connections() -> None:
        for _ in range(_BATCH_SIZE):
            database.open(other_manager).close()

    return {
        "load": load_records,
        "activate": activate_objects,
        "search records": search_cached_records,
        "search memory": lambda: search_tree(batches[0]),
        "empty transaction": run_empty_transactions,
        "open and close": open_connections,
    }


def _write_steadily(open_storage: Callable[[int], IStorage], commit_rate: float) -> None:
    connection = ZODB.DB(open_storage(1)).open()
    mapping = PersistentMapping()
    connection.add(mapping)
    start = time.monotonic()
    for commit_count in itertools.count(1):
        mapping["count"] = commit_count
        transaction.commit()
        time.sleep(max(0, start + commit_count / commit_rate - time.monotonic()))


@contextlib.contextmanager
def _prepare_jobs(
    start: Callable[[Path], contextlib.AbstractContextManager[System]], options: argparse.Namespace
) -> Iterator[dict[str, Job]]:
    with (
        tempfile.TemporaryDirectory() as directory,
        start(Path(directory)) as system,
        contextlib.closing(ZODB.DB(system.open_storage(0))) as database,
    ):
        jobs = _create_jobs(database, _populate(database, options.objects, options.payload_bytes))
        with multiprocessing.get_context("spawn").Pool(1) as writers:
            if options.commit_rate:
                writer = writers.apply_async(
                    _write_steadily, (system.open_storage, options.commit_rate)
                )
            yield jobs
            if options.commit_rate and writer.ready():
                writer.get()  # It ends only with an error.


def _measure_job(job: Job, seconds: float) -> str:
    operation_count = 0
    start, cpu_start = time.monotonic(), time.process_time()
    while (elapsed := time.monotonic() - start) < seconds:
        job()
        operation_count += _BATCH_SIZE
    cpu_seconds = time.process_time() - cpu_start
    return f"{elapsed / operation_count * 1e6:7.1f} ({cpu_seconds / operation_count * 1e6:5.1f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--objects", type=int, default=4_000, help="a multiple of 100")
    parser.add_argument("--payload-bytes", type=int, default=1024)
    parser.add_argument("--commit-rate", type=float, default=0, help="of another process, per s")
    parser.add_argument("--seconds", type=float, default=1)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    if options.objects <= 0 or options.objects % _BATCH_SIZE:
        parser.error(f"--objects is {options.objects}; expected a multiple of {_BATCH_SIZE}")
    logging.disable()
    with (
        _prepare_jobs(start_zeo, options) as zeo_jobs,
        _prepare_jobs(start_tidemark, options) as tidemark_jobs,
    ):
        for name in zeo_jobs:
            jobs = {"ZEO": zeo_jobs[name], "Tidemark": tidemark_jobs[name]}
            rounds = [
                {system: _measure_job(job, options.seconds) for system, job in jobs.items()}
                for _ in range(1 + options.repeats)
            ]
            for system in jobs:  # The first round is the warm-up.
                print(f"{name:18}{system:9}", *(each[system] for each in rounds[1:]), flush=True)


if __name__ == "__main__":
    main()
