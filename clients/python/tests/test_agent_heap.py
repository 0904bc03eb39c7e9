"""Commits that together or alone exceed the agent's heap."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from helpers import open_connection, open_database
from persistent.mapping import PersistentMapping

from tidemark_zodb import AgentError

WORKER_COUNT = 8


@pytest.fixture
def database(deployment, monkeypatch):
    monkeypatch.setenv("TIDEMARK_JAVA_OPTIONS", "-Xmx128m")
    deployment.restart_agent()
    with open_database(deployment, timeout=0) as database:
        yield database


def create_parts(mebibyte_count):
    return [PersistentMapping(data=os.urandom(1 << 18)) for _ in range(4 * mebibyte_count)]


def test_concurrent_large_commits_are_all_saved(database):
    def commit_parts(index):
        manager, root = open_connection(database)
        root[index]["parts"] = create_parts(20)
        barrier.wait()
        manager.commit()

    with database.transaction() as connection:
        connection.root().update({index: PersistentMapping() for index in range(WORKER_COUNT)})
    barrier = threading.Barrier(WORKER_COUNT, timeout=120)
    with ThreadPoolExecutor(WORKER_COUNT) as executor:
        list(executor.map(commit_parts, range(WORKER_COUNT)))
    with database.transaction() as connection:
        assert [len(each["parts"]) for each in connection.root().values()] == [80] * WORKER_COUNT


def test_commit_above_the_heap_is_refused(database):
    manager, root = open_connection(database)
    with pytest.raises(AgentError, match="agent's heap"), manager:
        root["parts"] = create_parts(140)
    manager.abort()
    with manager:
        root["parts"] = create_parts(20)
