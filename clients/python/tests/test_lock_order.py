"""A transaction over two databases loses its first vote while it holds the second."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

import pytest
import transaction
from BTrees.Length import Length
from helpers import Resource, open_connection, open_database
from ZODB.POSException import ConflictError

from tidemark_zodb import FinishFailedError
from tidemark_zodb.agent import AgentConnection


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


def commit_with_competitor(
    deployments_by_database, owners=(None, None), has_earlier_resource=False
):
    """Lose the first vote to a competitor, which then waits in the second database."""

    def start_competitor():
        deployments_by_database[databases[0]].restart_agent()
        # This key sorts between those of the two databases.
        observer = Resource(databases[0].storage.sortKey() + "~", on_vote=has_first_vote.set)
        competitors.append(executor.submit(increment_counts, databases, observer, owners[1]))
        assert has_first_vote.wait(120)

    databases, competitors, has_first_vote = list(deployments_by_database), [], threading.Event()
    resource = Resource("~", on_vote=start_competitor)
    if has_earlier_resource:
        resource = Resource("0", on_finish=start_competitor)
    with ThreadPoolExecutor() as executor:
        try:
            increment_counts(databases, resource, owners[0])
        finally:
            competitors[0].result()


def get_counts(databases):
    return [open_connection(database)[1]["count"]() for database in databases]


def test_lost_vote_does_not_deadlock_two_databases(deployments_by_database):
    commit_with_competitor(deployments_by_database)
    assert get_counts(deployments_by_database) == [2, 2]


def test_lost_vote_is_repeated_behind_a_queue_of_competitors(deployments_by_database):
    def start_competitors():
        deployments_by_database[databases[0]].restart_agent()
        for _ in range(competitor_count):
            # This key sorts before those of the two databases.
            observer = Resource("", on_vote=barrier.wait)
            competitors.append(executor.submit(increment_counts, databases, observer))
        barrier.wait()
        wait(competitors, timeout=0.5)

    databases, competitors, competitor_count = list(deployments_by_database), [], 16
    barrier = threading.Barrier(competitor_count + 1, timeout=120)
    with ThreadPoolExecutor(competitor_count) as executor:
        increment_counts(databases, Resource("~", on_vote=start_competitors))
    for competitor in competitors:
        competitor.result()
    assert get_counts(databases) == [competitor_count + 1] * 2


def test_conflict_of_an_aborted_later_vote_saves_neither_database(deployments_by_database):
    with pytest.raises(FinishFailedError, match="ConflictError"):
        commit_with_competitor(deployments_by_database, ("first", "competitor"))
    assert get_counts(deployments_by_database) == [1, 1]


def test_deadlock_after_a_finished_resource_saves_both_databases(deployments_by_database):
    """The competitor is still voting, so its conflict is an ordinary one."""
    with pytest.raises(ConflictError):
        commit_with_competitor(deployments_by_database, ("first", "competitor"), True)
    assert get_counts(deployments_by_database) == [1, 1]
    assert open_connection(list(deployments_by_database)[1])[1]["owner"] == "first"


@pytest.mark.parametrize("hold_seconds", [3, 15])
def test_slow_repeated_vote_keeps_the_later_vote(deployments_by_database, hold_seconds):
    """The agent waits 10 s for the locks of one vote."""

    def write_second_database():
        increment_counts([second], Resource(), "competitor")

    def abort_after_competitor():
        has_first_vote.set()
        executor.submit(write_second_database)
        time.sleep(hold_seconds)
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


def test_agent_does_not_repeat_a_vote_while_a_later_one_is_held(
    deployments_by_database, monkeypatch
):
    def record_finish(connection):
        cluster_ids.append(connection.cluster_id)
        return finish(connection)

    cluster_ids, finish = [], AgentConnection.finish
    monkeypatch.setattr(AgentConnection, "finish", record_finish)
    first, second = deployments_by_database
    resource = Resource("~", on_vote=lambda: restart_server(deployments_by_database[first]))
    increment_counts([first, second], resource)

    assert get_counts([first, second]) == [1, 1]
    assert {str(cluster_id) for cluster_id in cluster_ids} == {second.storage.sortKey()[-36:]}
