"""Commits that together or alone exceed the agent's heap."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from helpers import Resource, open_connection, open_database, wait_until
from persistent.mapping import PersistentMapping
from test_blobs import read_blob
from test_logged_votes import get_format_level
from ZODB.blob import Blob
from ZODB.POSException import ConflictError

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


def test_concurrent_commits_of_small_blobs_are_all_saved(deployment, monkeypatch):
    def commit_blobs(index):
        manager, root = open_connection(database)
        with manager as current:
            root[index]["blobs"] = [Blob(content) for _ in range(700)]
            current.join(Resource("0", on_vote=barrier.wait))

    monkeypatch.setenv("TIDEMARK_JAVA_OPTIONS", "-Xmx64m")
    deployment.restart_agent()
    content, barrier = os.urandom(16 << 10), threading.Barrier(WORKER_COUNT, timeout=120)
    with open_database(deployment, timeout=0) as database:
        with database.transaction() as connection:
            connection.root().update({index: PersistentMapping() for index in range(WORKER_COUNT)})
        with ThreadPoolExecutor(WORKER_COUNT) as executor:
            list(executor.map(commit_blobs, range(WORKER_COUNT)))
        with database.transaction() as connection:
            for each in connection.root().values():
                assert [read_blob(blob) for blob in each["blobs"][::233]] == [content] * 4


def test_repeated_vote_passes_a_competitor_that_fills_the_heap(deployment, monkeypatch):
    def compete():
        manager, root = open_connection(database)
        with manager as current:
            root.update(order="competitor", parts=create_parts(24))
            current.join(Resource("0", on_vote=is_voting.set))

    def pay_and_lose_vote():
        deployment.restart_agent()
        competitors.append(executor.submit(compete))
        assert is_voting.wait(120)
        wait(competitors, timeout=2.5)

    monkeypatch.setenv("TIDEMARK_JAVA_OPTIONS", "-Xmx128m")
    wait_until(lambda: get_format_level(deployment) >= 4)
    competitors, is_voting = [], threading.Event()
    with open_database(deployment, timeout=120) as database, ThreadPoolExecutor() as executor:
        manager, root = open_connection(database)
        with manager as current:
            root.update(order="paid", receipt=os.urandom(500_000))
            current.join(Resource(on_finish=pay_and_lose_vote))
        # If the repetition waits for heap, the competitor is saved or gets UnavailableError.
        with pytest.raises(ConflictError):
            competitors[0].result()
        assert root["order"] == "paid"


def test_commit_above_the_heap_is_refused(database):
    manager, root = open_connection(database)
    with pytest.raises(AgentError, match="agent's heap"), manager:
        root["parts"] = create_parts(140)
    manager.abort()
    with manager:
        root["parts"] = create_parts(20)
