"""Twenty processes update shared BTrees while the primary and the agent are killed."""

import multiprocessing
import random
import time
from contextlib import closing

import BTrees.check
import transaction
import ZODB
from BTrees.IIBTree import IIBTree
from BTrees.Length import Length
from BTrees.OOBTree import OOBTree
from transaction.interfaces import TransientError

from tidemark_zodb import FinishFailedError, TidemarkStorage

WORKER_COUNT = 20
COMMITS_BETWEEN_FAULTS = 300


def open_database(socket_path):
    return closing(ZODB.DB(TidemarkStorage(socket_path, timeout=120)))


def insert_keys(socket_path, worker_index, commit_count, stop, results):
    generator = random.Random(worker_index)
    acknowledged_keys = []
    with open_database(socket_path) as database:
        root = database.open().root()
        while not stop.is_set():
            key = generator.randrange(1 << 24) * WORKER_COUNT + worker_index
            try:
                transaction.begin()
                if key in root["numbers"]:
                    continue
                root["numbers"][key] = worker_index
                root["names"][str(key)] = worker_index
                root["counts"][worker_index % 4].change(1)
                transaction.commit()
            except (TransientError, FinishFailedError):
                transaction.abort()
                continue
            acknowledged_keys.append(key)
            with commit_count.get_lock():
                commit_count.value += 1
        transaction.abort()
    results.put(acknowledged_keys)


def test_trees_survive_killing_the_primary_and_the_agent(cluster):
    with open_database(cluster.socket_path) as database, database.transaction() as connection:
        counts = [Length() for _ in range(4)]
        connection.root().update(numbers=IIBTree(), names=OOBTree(), counts=counts)
    commit_count = multiprocessing.Value("q")
    stop, results = multiprocessing.Event(), multiprocessing.Queue()
    workers = [
        multiprocessing.Process(
            target=insert_keys,
            args=(cluster.socket_path, index, commit_count, stop, results),
            daemon=True,
        )
        for index in range(WORKER_COUNT)
    ]
    for worker in workers:
        worker.start()

    def wait_for_commits():
        target = commit_count.value + COMMITS_BETWEEN_FAULTS
        deadline = time.monotonic() + 180
        while commit_count.value < target:
            assert all(worker.is_alive() for worker in workers)
            assert time.monotonic() < deadline
            time.sleep(0.01)

    kill_primary = cluster.kill_primary
    for faults in [kill_primary], [cluster.kill_agent], [kill_primary, cluster.kill_agent]:
        wait_for_commits()
        for fault in faults:
            fault()
        if cluster.kill_agent in faults:
            cluster.start_agent()
        wait_for_commits()
        cluster.start_servers()
    stop.set()
    acknowledged_keys = sorted(key for _ in workers for key in results.get(timeout=180))

    with open_database(cluster.socket_path) as database, database.transaction() as connection:
        root = connection.root()
        for tree in root["numbers"], root["names"]:
            BTrees.check.check(tree)
            tree._check()
        # Equality also shows that no commit reported as failed was saved.
        assert list(root["numbers"]) == acknowledged_keys
        assert sorted(map(int, root["names"])) == acknowledged_keys
        assert sum(count() for count in root["counts"]) == len(acknowledged_keys)
