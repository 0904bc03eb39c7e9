"""The README's known issues of the ZODB storage."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import transaction
from BTrees.Length import Length
from expected_failures import expected_failure
from helpers import Resource, open_connection, open_database
from ZODB.utils import z64

from tidemark_zodb import FinishFailedError, UnavailableError
from tidemark_zodb.agent import NO_SNAPSHOT, AgentConnection, VoteConflict, Write
from tidemark_zodb.serials import to_tid


@expected_failure(bug=61, message="read without an agent")
def test_object_in_memory_is_not_read_while_disconnected(deployment):
    with open_database(deployment, timeout=0) as database:
        manager, root = open_connection(database)
        root["balance"] = 100
        manager.commit()
        deployment.kill_agent()
        try:
            balance = root["balance"]
        except UnavailableError:
            balance = None
        assert balance is None, "The object was read without an agent"


@expected_failure(bug=41, message="overtook the waiting writer", race=True)
def test_writer_that_waits_for_a_slow_reader_keeps_its_position(deployment):
    def vote(writes, checks):
        connection = AgentConnection(deployment.socket_path)
        connection.vote("", writes, checks, NO_SNAPSHOT, False, False)
        return connection

    with open_database(deployment) as database, ThreadPoolExecutor() as executor:
        _, serial = database.storage.load(z64)
        record = os.urandom(3 << 20)  # A vote below 2 MiB keeps its position.
        checks = {z64: to_tid(serial)}
        slow_reader = vote({}, checks)
        writer = executor.submit(lambda: vote({z64: Write(checks[z64], record)}, {}).finish())
        # No interface shows a queued vote. The sum exceeds half of commit.vote_timeout.
        time.sleep(1)
        later_reader = executor.submit(lambda: vote({}, checks).finish())
        time.sleep(0.5)
        slow_reader.abort()
        writer.result()
        assert isinstance(later_reader.exception(), VoteConflict), "It overtook the waiting writer"


@expected_failure(bug=41, message="deadlocked until a timeout", race=True)
def test_lost_vote_does_not_deadlock_two_databases(create_deployment):
    def increment_counts(resource):
        manager = transaction.TransactionManager()
        try:
            with manager as current:
                for database in databases:
                    database.open(manager).root()["count"].change(1)
                current.join(resource)
        except (FinishFailedError, UnavailableError) as error:
            errors.append(error)

    def lose_first_vote_to_another_transaction():
        databases[first_database].restart_agent()
        # This key sorts between those of the two databases.
        observer = Resource(first_database.storage.sortKey() + "~", on_vote=has_first_vote.set)
        competitors.append(executor.submit(increment_counts, observer))
        assert has_first_vote.wait(120)

    errors, competitors, has_first_vote = [], [], threading.Event()
    deployments = create_deployment(), create_deployment()
    with (
        open_database(deployments[0]) as one,
        open_database(deployments[1]) as other,
        ThreadPoolExecutor() as executor,
    ):
        databases = {one: deployments[0], other: deployments[1]}
        first_database = min(databases, key=lambda database: database.storage.sortKey())
        for database in databases:
            with database.transaction() as connection:
                connection.root()["count"] = Length()
        increment_counts(Resource("~", on_vote=lose_first_vote_to_another_transaction))
        competitors[0].result()
        assert not errors, "The transactions deadlocked until a timeout"
