"""A vote that is lost after another resource has committed keeps competitors waiting."""

import json
import signal
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from helpers import Resource, open_connection, open_database, wait_until
from test_blobs import CONTENT, read_blob
from transaction.interfaces import TransientError
from ZODB.blob import Blob

from tidemark_zodb.agent import AgentConnection


def get_format_level(deployment):
    status = deployment.run("status", "--servers", deployment.servers, "--format", "json")
    return json.loads(status)["formatLevel"]


def list_thread_names():
    return [thread.name for thread in threading.enumerate()]


def kill_agent(deployment):
    deployment.restart_agent()


def terminate_agent(deployment):
    deployment.restart_agent(signal.SIGTERM)


def kill_primary(deployment):
    """The agent would repeat its vote before the competitor's."""
    deployment.kill_agent()
    deployment.kill_primary()
    deployment.start_agent()


def restart_server(deployment):
    deployment.kill_agent()
    deployment.stop_servers()
    deployment.start_servers()
    deployment.start_agent()


@pytest.mark.parametrize(
    "inject_fault", [kill_agent, terminate_agent, kill_primary, restart_server]
)
def test_competitor_does_not_overtake_a_lost_vote(create_deployment, inject_fault):
    def compete():
        manager, root = open_connection(database)
        with manager as current:
            root["order"] = "competitor"
            current.join(Resource("0", on_vote=is_voting.set))

    def pay_and_lose_vote():
        inject_fault(deployment)
        competitors.append(executor.submit(compete))
        assert is_voting.wait(120)
        # Without the logged locks, it commits once the lost vote has expired.
        wait(competitors, timeout=2.5)

    deployment = create_deployment(server_count=3 if inject_fault is kill_primary else 1)
    wait_until(lambda: get_format_level(deployment) >= 4)
    competitors, is_voting = [], threading.Event()
    with open_database(deployment, timeout=120) as database, ThreadPoolExecutor() as executor:
        manager, root = open_connection(database)
        with manager as current:
            root.update(order="paid", receipt=Blob(CONTENT))
            current.join(Resource(on_finish=pay_and_lose_vote))
        with pytest.raises(TransientError):
            competitors[0].result()
        assert (root["order"], read_blob(root["receipt"])) == ("paid", CONTENT)


def test_slow_repetition_renews_the_locks_of_the_lost_vote(deployment, monkeypatch):
    """``LoggedVoteTest`` checks that an outcome query restarts their timeout."""

    def record_query(connection, commit_id):
        tid = resolve_commit(connection, commit_id)
        queried_ids.append(commit_id)
        return tid

    def delay_repetition(connection, details, writes, checks, snapshot, options, *arguments):
        if options.is_repetition:
            wait_until(lambda: len(queried_ids) >= 3)
        commit_id = vote(connection, details, writes, checks, snapshot, options, *arguments)
        voted_ids.append(commit_id)
        return commit_id

    vote, resolve_commit = AgentConnection.vote, AgentConnection.resolve_commit
    voted_ids, queried_ids = [], []
    with open_database(deployment, timeout=120) as database:
        monkeypatch.setattr(AgentConnection, "vote", delay_repetition)
        monkeypatch.setattr(AgentConnection, "resolve_commit", record_query)
        manager, root = open_connection(database)
        with manager as current:
            root["order"] = "paid"
            current.join(Resource(on_finish=deployment.restart_agent))
        wait_until(lambda: "tidemark-lock-renewal" not in list_thread_names())
        assert set(queried_ids) == {voted_ids[0]}
        assert root["order"] == "paid"


@pytest.mark.parametrize("interrupted_step", ["other_resource", "outcome_query", "repetition"])
def test_abort_releases_the_locks_of_a_lost_vote(deployment, monkeypatch, interrupted_step):
    """The test renews any remaining locks, so they would outlast the next vote's wait of 10 s."""

    def lose_vote():
        deployment.restart_agent()
        if interrupted_step == "other_resource":
            raise KeyboardInterrupt
        method_name = "vote" if interrupted_step == "repetition" else "resolve_commit"
        method = getattr(AgentConnection, method_name)

        def interrupt_once(*_):
            setattr(AgentConnection, method_name, method)
            raise KeyboardInterrupt

        monkeypatch.setattr(AgentConnection, method_name, interrupt_once)

    def record_vote(*arguments):
        voted_ids.append(vote(*arguments))
        return voted_ids[-1]

    wait_until(lambda: get_format_level(deployment) >= 4)
    vote, voted_ids = AgentConnection.vote, []
    with open_database(deployment, timeout=120) as database:
        monkeypatch.setattr(AgentConnection, "vote", record_vote)
        manager, root = open_connection(database)
        root["order"] = "paid"
        manager.get().join(Resource(on_finish=lose_vote))
        with pytest.raises(KeyboardInterrupt):
            manager.commit()
        manager.abort()
        assert database.storage.resolve_commit(voted_ids[0]) is None
        with manager:
            assert "order" not in root
            root["order"] = "cancelled"
