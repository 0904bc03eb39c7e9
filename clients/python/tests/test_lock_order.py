"""A transaction over two databases loses its first vote while it holds the second."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

import pytest
import transaction
import ZODB
from BTrees.Length import Length
from helpers import Resource, open_connection, open_database, wait_until
from test_logged_votes import get_format_level
from ZODB.POSException import ConflictError

from tidemark_zodb import FinishFailedError, TidemarkStorage
from tidemark_zodb.agent import AgentConnection


@pytest.fixture
def deployments_by_database(deployments_with_logged_votes, unlogged_votes):
    return deployments_with_logged_votes


@pytest.fixture
def deployments_with_logged_votes(create_deployment):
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


def increment_counts(databases, resource=None, owner=None):
    """Write mergeable counts. ``owner`` is written to the last database, and cannot be merged."""
    manager = transaction.TransactionManager()
    with manager as current:
        roots = [database.open(manager).root() for database in databases]
        for root in roots:
            root["count"].change(1)
        if owner is not None:
            roots[-1]["owner"] = owner
        if resource is not None:
            current.join(resource)


def call_before_next_finish(action):
    """Unlike a ``Resource``, this leaves the transaction with only its databases."""

    def call_and_finish(storage, *arguments):
        TidemarkStorage.tpc_finish = finish
        action()
        return finish(storage, *arguments)

    finish, TidemarkStorage.tpc_finish = TidemarkStorage.tpc_finish, call_and_finish


def create_unchanged_resource(database):
    """Return a connection that sorts first, and commits without a write."""
    connection = database.open(transaction.TransactionManager())
    connection.sortKey = lambda: "0"
    return connection


def commit_with_competitor(deployments_by_database, owners=(None, None), resource_kind=None):
    """Lose the first vote to a competitor, which then waits in the second database."""

    def start_competitor():
        deployments_by_database[databases[0]].restart_agent()
        # This key sorts between those of the two databases.
        observer = Resource(databases[0].storage.sortKey() + "~", on_vote=has_first_vote.set)
        competitors.append(executor.submit(increment_counts, databases, observer, owners[1]))
        assert has_first_vote.wait(120)

    databases, competitors, has_first_vote = list(deployments_by_database), [], threading.Event()
    if resource_kind == "finished":
        resource = Resource("0", on_finish=start_competitor)
    elif resource_kind == "one-phase":
        resource = Resource("~", on_vote=start_competitor)
    else:
        call_before_next_finish(start_competitor)
        resource = create_unchanged_resource(ZODB.DB(None)) if resource_kind else None
    with ThreadPoolExecutor() as executor:
        try:
            increment_counts(databases, resource, owners[0])
        finally:
            competitors[0].result()


def get_counts(databases):
    return [open_connection(database)[1]["count"]() for database in databases]


@pytest.mark.parametrize("resource_kind", [None, "one-phase"])
def test_lost_vote_does_not_deadlock_two_databases(deployments_by_database, resource_kind):
    commit_with_competitor(deployments_by_database, resource_kind=resource_kind)
    assert get_counts(deployments_by_database) == [2, 2]


def test_logged_vote_keeps_its_order_in_two_databases(deployments_with_logged_votes):
    """``owner`` is written to the database that votes first, and whose vote is lost."""

    def start_competitor():
        deployments_with_logged_votes[databases[-1]].restart_agent()
        observer = Resource("", on_vote=is_voting.set)
        competitors.append(executor.submit(increment_counts, databases, observer, "competitor"))
        assert is_voting.wait(120)
        wait(competitors, timeout=2.5)

    wait_until(lambda: min(map(get_format_level, deployments_with_logged_votes.values())) >= 4)
    databases = list(reversed(deployments_with_logged_votes))
    competitors, is_voting = [], threading.Event()
    with ThreadPoolExecutor() as executor:
        increment_counts(databases, Resource("0", on_finish=start_competitor), "first")
    with pytest.raises(ConflictError):
        competitors[0].result()
    assert get_counts(databases) == [1, 1]
    assert open_connection(databases[-1])[1]["owner"] == "first"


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


@pytest.mark.parametrize("resource_kind", [None, "unchanged"])
def test_conflict_of_an_aborted_later_vote_saves_neither_database(
    deployments_by_database, resource_kind
):
    with pytest.raises(FinishFailedError, match="ConflictError"):
        commit_with_competitor(deployments_by_database, ("first", "competitor"), resource_kind)
    assert get_counts(deployments_by_database) == [1, 1]


@pytest.mark.parametrize("resource_kind", ["finished", "one-phase"])
def test_deadlock_after_a_committed_resource_saves_both_databases(
    deployments_by_database, resource_kind
):
    """The competitor is still voting, so its conflict is an ordinary one."""
    with pytest.raises(ConflictError):
        commit_with_competitor(deployments_by_database, ("first", "competitor"), resource_kind)
    assert get_counts(deployments_by_database) == [1, 1]
    assert open_connection(list(deployments_by_database)[1])[1]["owner"] == "first"


@pytest.mark.parametrize(("hold_seconds", "is_one_phase"), [(3, False), (15, False), (3, True)])
def test_slow_repeated_vote_keeps_the_later_vote(
    deployments_by_database, hold_seconds, is_one_phase
):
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
    # Either resource commits before both databases.
    resource = Resource("0", on_finish=lose_first_vote)
    if is_one_phase:
        resource = Resource("~", on_vote=lose_first_vote)
    with ThreadPoolExecutor() as executor:
        increment_counts([first, second], resource, "writer")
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


@pytest.mark.parametrize("is_later_vote_lost", [False, True])
def test_slow_repetition_renews_only_lost_votes_of_later_databases(
    deployments_with_logged_votes, monkeypatch, is_later_vote_lost
):
    """An outcome query restarts the timeout of a lost vote's locks, but ends a held vote."""

    def restart_agents():
        for deployment in deployments[: 2 if is_later_vote_lost else 1]:
            deployment.restart_agent()

    def record_query(connection, commit_id):
        tid = resolve_commit(connection, commit_id)
        queried_ids.append(commit_id)
        return tid

    def delay_repetition(connection, details, writes, checks, snapshot, options, *_):
        if options.is_repetition and len(voted_ids) == 2:
            wait_until(lambda: queried_ids.count(voted_ids[0]) >= 3)
            wait_until(lambda: not is_later_vote_lost or queried_ids.count(voted_ids[1]) >= 2)
            assert is_later_vote_lost or voted_ids[1] not in queried_ids
        voted_ids.append(vote(connection, details, writes, checks, snapshot, options))
        return voted_ids[-1]

    databases, deployments = map(list, zip(*deployments_with_logged_votes.items(), strict=True))
    vote, resolve_commit = AgentConnection.vote, AgentConnection.resolve_commit
    voted_ids, queried_ids = [], []
    monkeypatch.setattr(AgentConnection, "vote", delay_repetition)
    monkeypatch.setattr(AgentConnection, "resolve_commit", record_query)
    increment_counts(databases, Resource("0", on_finish=restart_agents))
    assert len(voted_ids) >= 3
    assert get_counts(databases) == [1, 1]
