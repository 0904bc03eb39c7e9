"""Raises the vandel load on one ZEO server until it is not sustained, then measures peak commits.

Each client is a process with a disk cache. It calls the storage directly, so no time goes into
pickling. Arrivals are open loop, and every loaded record's OID and checksum are verified.
"""

import argparse
import contextlib
import logging
import multiprocessing
import os
import pickle
import random
import struct
import tempfile
import time
import zlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from multiprocessing.connection import Connection
from typing import Any

import ZEO
from persistent import Persistent
from vandel_workload import RATES, Plan, Workload
from ZODB.Connection import TransactionMetaData
from ZODB.FileStorage import FileStorage
from ZODB.interfaces import IStorage
from ZODB.POSException import ConflictError
from ZODB.utils import p64, u64, z64

_CACHE_SHARE = 0.003
_RETRY_SECONDS = 30
_THREADS_PER_CLIENT = 16
# A record names a class without conflict resolution, which is all that the server unpickles.
_CLASS_PICKLE = pickle.dumps(Persistent, 3)
_HEADER = struct.Struct(f">{len(_CLASS_PICKLE)}s8sI")

# The kind of transaction, its seconds from the intended start, and whether it succeeded.
Sample = tuple[str, float, bool]


def _create_record(oid: bytes, size: int) -> bytes:
    body = random.randbytes(size // 2) * 2
    return _HEADER.pack(_CLASS_PICKLE, oid, zlib.crc32(body)) + body


def _commit(storage: IStorage, writes: list[tuple[bytes, bytes, int]]) -> None:
    """Commit ``writes``, each an OID, the serial that was read and the new size."""
    metadata = TransactionMetaData()
    storage.tpc_begin(metadata)
    try:
        for oid, serial, size in writes:
            storage.store(oid, serial, _create_record(oid, size), "", metadata)
        storage.tpc_vote(metadata)
    except ConflictError:
        storage.tpc_abort(metadata)
        raise
    storage.tpc_finish(metadata)


class Client:
    def __init__(self, storage: IStorage, workload: Workload, index: int) -> None:
        self._storage = storage
        self._workload = workload
        self._index = index

    def warm_cache(self, cache_bytes: int) -> None:
        sizes: dict[bytes, int] = {}
        while sum(sizes.values()) < cache_bytes:
            plans = [self._workload.create_plan("render", self._index) for _ in range(10)]
            loaded = self._load([oid for plan in plans for oid in plan.read_oids], 100, None)
            sizes.update((oid, size) for oid, _, size in loaded)

    def offer_load(self, rates: dict[str, float], start: float, seconds: float) -> list[Sample]:
        """Start transactions at their share of ``rates``, the mean client's rates."""
        total_rate = sum(rates.values()) * (4 if self._index % 10 == 0 else 2 / 3)
        futures = []
        with ThreadPoolExecutor(_THREADS_PER_CLIENT) as executor:
            intended = start
            while (intended := intended + random.expovariate(total_rate)) < start + seconds:
                (kind,) = random.choices(list(rates), list(rates.values()))
                time.sleep(max(0, intended - time.monotonic()))
                futures.append(executor.submit(self._run_transaction, kind, intended))
        return [future.result() for future in futures]

    def repeat_edits(self, end: float) -> list[Sample]:
        samples = []
        while (now := time.monotonic()) < end:
            samples.append(self._run_transaction("edit", now))
        return samples

    def _run_transaction(self, kind: str, intended: float) -> Sample:
        plan = self._workload.create_plan(kind, self._index)
        retry_count = 0
        while time.monotonic() < intended + _RETRY_SECONDS:
            try:
                self._run_attempt(plan)
                return kind, time.monotonic() - intended, True
            except ConflictError:
                time.sleep(random.uniform(0, min(0.001 * 2**retry_count, 1)))
                retry_count += 1
        return kind, time.monotonic() - intended, False

    def _run_attempt(self, plan: Plan) -> None:
        before = p64(u64(self._storage.lastTransaction()) + 1)
        self._load(plan.read_oids, plan.batch_size, before)
        writes = self._load(plan.updated_oids, plan.batch_size, before)
        writes += [(self._storage.new_oid(), z64, size) for size in plan.created_sizes]
        if writes:
            _commit(self._storage, writes)

    def _load(
        self, oids: list[int], batch_size: int, before: bytes | None
    ) -> list[tuple[bytes, bytes, int]]:
        """Return each object's OID, serial and size."""
        before = before or p64(u64(self._storage.lastTransaction()) + 1)
        loaded = []
        for index, oid in enumerate(map(p64, oids)):
            if batch_size > 1 and index % batch_size == 0:
                self._storage.prefetch(list(map(p64, oids[index : index + batch_size])), before)
            record, serial, _ = self._storage.loadBefore(oid, before)
            body = record[_HEADER.size :]
            if _HEADER.unpack_from(record)[1:] != (oid, zlib.crc32(body)):
                raise AssertionError(f"Object {u64(oid)} has a wrong OID or checksum")
            loaded.append((oid, serial, len(body)))
        return loaded


def _serve_calls(create_client: Callable[[], Client], pipe: Connection) -> None:
    client = create_client()
    while True:
        method, arguments = pipe.recv()
        pipe.send(method(client, *arguments))


def _call_all(pipes: list[Connection], method: Callable[..., Any], *arguments: object) -> list[Any]:
    for pipe in pipes:
        pipe.send((method, arguments))
    return [item for pipe in pipes for item in pipe.recv() or ()]


def _populate(path: str, workload: Workload) -> None:
    with contextlib.closing(FileStorage(path)) as storage:
        for start in range(0, len(workload.oids), 5000):
            oids = workload.oids[start : start + 5000]
            _commit(storage, [(p64(oid), z64, workload.sample_size(oid)) for oid in oids])


def _compute_percentile(samples: list[Sample], kind: str, percent: int) -> float:
    latencies = sorted(seconds for each_kind, seconds, _ in samples if each_kind == kind)
    return latencies[len(latencies) * percent // 100] if latencies else 0


def _measure(pipes: list[Connection], options: argparse.Namespace) -> None:
    seconds = options.seconds
    for scale in options.scale:
        rates = {
            kind: (options.hot_rate if kind == "hot" else rate * scale) / len(pipes)
            for kind, rate in RATES.items()
        }
        samples = _call_all(pipes, Client.offer_load, rates, time.monotonic() + 0.5, seconds)
        p99 = {kind: _compute_percentile(samples, kind, 99) for kind in RATES}
        failure_count = sum(not succeeded for _, _, succeeded in samples)
        backlog = max(p99["render"], p99["edit"], _compute_percentile(samples, "re-index", 50))
        sustained = failure_count <= len(samples) / 10_000 and backlog <= 1
        latencies = ", ".join(f"{kind} {value * 1000:,.1f}" for kind, value in p99.items())
        print(
            f"Scale {scale}: p99 ms: {latencies}; {failure_count} of {len(samples)} failed;"
            f" sustained: {sustained}",
            flush=True,
        )
        if not sustained:
            break
    start = time.monotonic()
    samples = _call_all(pipes, Client.repeat_edits, start + seconds)
    commit_count = sum(succeeded for _, _, succeeded in samples)
    print(f"Peak: {commit_count / (time.monotonic() - start):,.0f} commits/s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, default=400)
    parser.add_argument("--objects", type=int, default=500_000)
    parser.add_argument(
        "--scale", type=float, nargs="+", default=[0.005, 0.01, 0.02, 0.03, 0.05, 0.1]
    )
    parser.add_argument("--hot-rate", type=float, default=RATES["hot"], help="updates a second")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--server-cpus", type=int, nargs="+", default=[0, 1, 2, 3])
    options = parser.parse_args()
    logging.disable()  # ZEO would log every wait for its commit lock.
    workload = Workload(options.objects)
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
        path = os.path.join(directory, "Data.fs")
        _populate(path, workload)
        cache_bytes = int(_CACHE_SHARE * os.path.getsize(path))
        client_cpus = os.sched_getaffinity(0)
        os.sched_setaffinity(0, options.server_cpus)
        address, stop = ZEO.server(path, zeo_conf={"msgpack": True}, threaded=False)
        cleanup.callback(stop)
        os.sched_setaffinity(0, client_cpus)

        def create_client(index: int) -> Client:
            storage = ZEO.client(
                address, client=f"c{index}", var=directory, cache_size=cache_bytes, wait_timeout=300
            )
            return Client(storage, workload, index)

        pipes = []
        for index in range(options.clients):
            pipe, child_pipe = multiprocessing.Pipe()
            arguments = partial(create_client, index), child_pipe
            process = multiprocessing.Process(target=_serve_calls, args=arguments)
            process.start()
            cleanup.callback(process.kill)
            child_pipe.close()
            pipes.append(pipe)
        _call_all(pipes, Client.warm_cache, cache_bytes)
        _measure(pipes, options)


if __name__ == "__main__":
    main()
