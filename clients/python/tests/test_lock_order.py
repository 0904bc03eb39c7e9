"""A transaction over two databases loses its first vote while it holds the second."""

import threading
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

import pytest
import transaction
from BTrees.Length import Length
from helpers import Resource, open_connection, open_database
from ZODB.POSException import ConflictError, ReadConflictError

from tidemark_zodb.transport import Transport


@pytest.fixture
def deployments_by_database(create_deployment):
    """Two databases, in the order of their votes."""
    deployments = create_deployment(), create_deployment()
    with open_database(deployments[0]) as one, open_database(deployments[1]) as other:
        for database in one, other:
            with database.transaction() as connection:
                connection.root().update(count=Length(), owner="nobody")
        pairs = zip([one, other], deployments, strict=True)
        yield dict(sorted(pairs, key=lambda pair: pair[0].storage.sortKey()))


def restart_server(deployment):
    deployment.stop_servers()
    deployment.start_servers()


def increment_counts(databases, resource, owner=None):
    """Write mergeable counts. ``owner`` is written to the last database, and cannot be merged."""
    manager = transaction.TransactionManager()
    with manager as current:
        roots = [database.open(manager).root() for database in databases]
        for root in roots:
            root["count"].change(1)
        if owner is not None:
            roots[-1]["owner"] = owner
        current.join(resource)


def commit_with_competitor(deployments_by_database, owners=(None, None)):
    """Lose the first vote to a competitor, which then waits in the second database."""

    def start_competitor():
        deployments_by_database[databases[0]].restart_agent()
        # This key sorts between those of the two databases.
        observer = Resource(databases[0].storage.sortKey() + "~", on_vote=has_first_vote.set)
        competitors.append(executor.submit(increment_counts, databases, observer, owners[1]))
        assert has_first_vote.wait(120)

    databases, competitors, has_first_vote = list(deployments_by_database), [], threading.Event()
    with ThreadPoolExecutor() as executor:
        try:
            increment_counts(databases, Resource("~", on_vote=start_competitor), owners[0])
        finally:
            competitors[0].result()


def get_counts(databases):
    return [open_connection(database)[1]["count"]() for database in databases]


def test_lost_vote_does_not_deadlock_two_databases(deployments_by_database):
    commit_with_competitor(deployments_by_database)
    assert get_counts(deployments_by_database) == [2, 2]


def test_deadlock_aborts_the_transaction_that_is_still_voting(deployments_by_database):
    with pytest.raises(ConflictError):
        commit_with_competitor(deployments_by_database, ("first", "competitor"))
    assert get_counts(deployments_by_database) == [1, 1]
    _, second = deployments_by_database
    assert open_connection(second)[1]["owner"] == "first"


def test_slow_repeated_vote_keeps_the_later_vote(deployments_by_database):
    def write_second_database():
        increment_counts([second], Resource(), "competitor")

    def abort_after_competitor():
        has_first_vote.set()
        wait([executor.submit(write_second_database)], timeout=3)
        raise InterruptedError

    def hold_first_vote():
        with suppress(InterruptedError):
            increment_counts([first], Resource("~", on_vote=abort_after_competitor))

    def lose_first_vote():
        deployments_by_database[first].restart_agent()
        executor.submit(hold_first_vote)
        assert has_first_vote.wait(120)

    first, second = deployments_by_database
    has_first_vote = threading.Event()
    with ThreadPoolExecutor() as executor:
        # This resource commits before both databases.
        increment_counts([first, second], Resource("0", on_finish=lose_first_vote), "writer")
    assert get_counts([first, second]) == [1, 1]


def test_vote_lost_with_a_server_is_repeated_while_a_later_one_is_held(deployments_by_database):
    first, second = deployments_by_database
    resource = Resource("~", on_vote=lambda: restart_server(deployments_by_database[first]))
    increment_counts([first, second], resource)
    assert get_counts([first, second]) == [1, 1]


def test_deadlock_timeout_doubles_until_a_slow_vote_fits(deployments_by_database, monkeypatch):
    def wait_for_reply(_transport, timeout_seconds):
        timeouts.append(timeout_seconds)
        return timeout_seconds > 3

    timeouts = []
    monkeypatch.setattr(Transport, "_wait_for_reply", wait_for_reply)
    increment_counts(deployments_by_database, Resource())
    assert timeouts == [1, 2, 4]
    assert get_counts(deployments_by_database) == [1, 1]


def test_released_read_check_is_validated_again(deployments_by_database):
    def commit_with_read_check():
        manager = transaction.TransactionManager()
        with manager as current:
            checked_count = first.open(manager).root()["count"]
            second.open(manager).root()["count"].change(10 + checked_count())
            checked_count._p_jar.readCurrent(checked_count)
            checked_count._p_jar.root()["owner"] = "reader"
            current.join(Resource(first.storage.sortKey() + "~", on_vote=has_first_vote.set))

    def overwrite_checked_count():
        readers.append(executor.submit(commit_with_read_check))
        assert has_first_vote.wait(120)
        increment_counts([first], Resource())

    first, second = deployments_by_database
    readers, has_first_vote = [], threading.Event()
    with ThreadPoolExecutor() as executor:
        increment_counts([second], Resource("~", on_vote=overwrite_checked_count))
    with pytest.raises(ReadConflictError) as raised:
        readers[0].result()
    assert raised.value.oid is None
    assert get_counts([first, second]) == [1, 1]
