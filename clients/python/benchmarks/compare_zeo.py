"""Runs one ZODB workload on ZEO and on Tidemark, each with one durable server.

Each client is a process with its own objects. A commit adds or updates ``--objects-per-commit``
objects. A cold read finds no cache on its host; a warm read finds the object in the disk cache,
but not in Python's memory. Every value read is checked.
"""

import argparse
import contextlib
import logging
import multiprocessing
import os
import shutil
import socket
import tempfile
import time
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from multiprocessing.synchronize import Barrier
from pathlib import Path
from threading import BrokenBarrierError

import transaction
import ZEO
import ZODB
from deployment import Deployment
from persistent.mapping import PersistentMapping
from ZODB.Connection import Connection
from ZODB.interfaces import IStorage

from tidemark_zodb import TidemarkStorage

_PAYLOAD_BYTES = 1024
_MAX_ATTEMPTS = 10
_barrier: Barrier

# An operation count, with the monotonic times of the first start and the last end.
Measurement = tuple[int, float, float]


@dataclass
class System:
    open_storage: Callable[[int], IStorage]
    clear_caches: Callable[[], None]


def _open_zeo(address: tuple[str, int], cache_directory: Path, index: int) -> IStorage:
    return ZEO.client(
        address, client=f"c{index}", var=str(cache_directory), cache_size=64 << 20, wait_timeout=300
    )


def _open_tidemark(socket_path: str, index: int) -> IStorage:
    return TidemarkStorage(socket_path)


@contextlib.contextmanager
def start_zeo(directory: Path) -> Iterator[System]:
    cache_directory = directory / "cache"
    cache_directory.mkdir()
    address, stop = ZEO.server(
        str(directory / "Data.fs"), zeo_conf={"msgpack": True}, threaded=False
    )

    def clear_caches() -> None:
        shutil.rmtree(cache_directory)
        cache_directory.mkdir()

    try:
        yield System(partial(_open_zeo, address, cache_directory), clear_caches)
    finally:
        stop()


@contextlib.contextmanager
def start_tidemark(directory: Path) -> Iterator[System]:
    with Deployment(directory) as deployment:
        yield System(partial(_open_tidemark, deployment.socket_path), deployment.clear_agent_cache)


def _repeat(operation: Callable[[], int], seconds: float) -> Measurement:
    _barrier.wait()
    start = time.monotonic()
    count = operation()
    while time.monotonic() < start + seconds:
        count += operation()
    return count, start, time.monotonic()


@contextlib.contextmanager
def _open_connection(open_storage: Callable[[int], IStorage], index: int) -> Iterator[Connection]:
    """Open a client's connection. A failure releases the other clients from the barrier."""
    try:
        with contextlib.closing(ZODB.DB(open_storage(index))) as database:
            _barrier.wait()  # A ZEO client that connects while others commit may never get ready.
            yield database.open()
    except Exception as error:
        if not isinstance(error, BrokenBarrierError):
            traceback.print_exc()
        _barrier.abort()
        raise


def _write(
    open_storage: Callable[[int], IStorage], options: argparse.Namespace, index: int
) -> tuple[list[Measurement], list[bytes]]:
    with _open_connection(open_storage, index) as connection:

        def create(count: int) -> list[PersistentMapping]:
            for attempt in transaction.attempts(_MAX_ATTEMPTS):
                with attempt:
                    created = [
                        PersistentMapping(owner=index, data=os.urandom(_PAYLOAD_BYTES))
                        for _ in range(count)
                    ]
                    for mapping in created:
                        connection.add(mapping)
            return created

        def add() -> int:
            create(options.objects_per_commit)
            return 1

        def update() -> int:
            for attempt in transaction.attempts(_MAX_ATTEMPTS):
                with attempt:
                    for mapping in mappings[: options.objects_per_commit]:
                        mapping["data"] = os.urandom(_PAYLOAD_BYTES)
            return 1

        mappings = create(min(options.objects, 200_000 // options.client_count))
        _repeat(update, options.seconds)  # Warms the servers up.
        measurements = [_repeat(add, options.seconds), _repeat(update, options.seconds)]
        _barrier.wait()  # Disconnections must not slow the other clients.
        return measurements, [mapping._p_oid for mapping in mappings]


def _read(
    open_storage: Callable[[int], IStorage], seconds: float, index: int, oids: list[bytes]
) -> list[Measurement]:
    with _open_connection(open_storage, index) as connection:

        def read_all(selected_oids: list[bytes]) -> int:
            connection.cacheMinimize()
            for oid in selected_oids:
                if connection.get(oid)["owner"] != index:
                    raise AssertionError(f"Object {oid!r} belongs to another client")
            return len(selected_oids)

        # Clearing the cache restarted the agent; half of the objects warm its JIT compiler up.
        _repeat(partial(read_all, oids[::2]), seconds)
        return [_repeat(partial(read_all, oids[1::2]), duration) for duration in (0, seconds)]


def _set_barrier(barrier: Barrier) -> None:
    global _barrier
    _barrier = barrier


def measure_rates(system: System, options: argparse.Namespace) -> list[float]:
    """Return the add, update, cold read and warm read rates of all clients together."""
    ZODB.DB(system.open_storage(0)).close()
    indexes = range(options.client_count)
    barrier = multiprocessing.Barrier(options.client_count)
    with ProcessPoolExecutor(len(indexes), initializer=_set_barrier, initargs=(barrier,)) as pool:
        written = list(pool.map(partial(_write, system.open_storage, options), indexes))
        system.clear_caches()
        oids = [client_oids for _, client_oids in written]
        read = list(pool.map(partial(_read, system.open_storage, options.seconds), indexes, oids))
    rates = []
    for phase in zip(*(w + r for (w, _), r in zip(written, read, strict=True)), strict=True):
        counts, starts, ends = zip(*phase, strict=True)
        rates.append(sum(counts) / (max(ends) - min(starts)))
    return rates


def measure_round_trips(socket_path: str) -> tuple[float, float]:
    """Return the microseconds of a bare Unix-socket round trip and of a load from the cache."""
    near, far = socket.socketpair()

    def echo() -> None:
        near.close()
        while far.recv(64):
            far.sendall(bytes(_PAYLOAD_BYTES))

    def exchange() -> None:
        near.sendall(bytes(17))
        near.recv(4096)

    def measure(operation: Callable[[], object]) -> float:
        durations = []
        for _ in range(100_000):
            start = time.perf_counter()
            operation()
            durations.append(time.perf_counter() - start)
        return sorted(durations)[len(durations) // 2] * 1e6

    multiprocessing.Process(target=echo).start()
    with near, far, contextlib.closing(ZODB.DB(TidemarkStorage(socket_path))) as database:
        with database.transaction() as connection:
            connection.root()["data"] = os.urandom(_PAYLOAD_BYTES)
        database.storage.poll_invalidations()
        return measure(exchange), measure(partial(database.storage.load, bytes(8)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, nargs="+", default=[1, 40, 400])
    parser.add_argument("--objects", type=int, default=20_000, help="of each client, at most")
    parser.add_argument("--objects-per-commit", type=int, default=5)
    parser.add_argument("--seconds", type=float, default=5)
    options = parser.parse_args()
    logging.disable()  # ZEO would log every wait for its commit lock.
    print("clients system    add commits/s  update commits/s  cold reads/s  warm reads/s")
    for client_count in options.clients:
        options.client_count = client_count
        for name, start in ("ZEO", start_zeo), ("Tidemark", start_tidemark):
            with tempfile.TemporaryDirectory() as directory, start(Path(directory)) as system:
                rates = "".join(f"{rate:15,.0f}" for rate in measure_rates(system, options))
            print(f"{options.client_count:7} {name:8}{rates}", flush=True)
    with tempfile.TemporaryDirectory() as directory, Deployment(Path(directory)) as deployment:
        bare, load = measure_round_trips(deployment.socket_path)
    print(f"Median of a bare round trip: {bare:.1f} us; of a load from the cache: {load:.1f} us")


if __name__ == "__main__":
    main()
