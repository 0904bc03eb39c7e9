"""An exception, as from a signal handler, interrupts the storage at each of its lines in turn."""

import contextlib
import itertools
import logging
import os
import signal
import socket
import subprocess
import sys
import threading

import pytest
from BTrees.Length import Length
from helpers import Resource, open_connection, open_database
from persistent.mapping import PersistentMapping
from ZODB.Connection import Connection
from ZODB.POSException import ConflictError

from tidemark_zodb import TidemarkStorage, UnavailableError, snapshots


class RequestTimeout(BaseException):
    pass


class Refusal(Exception):
    pass


def refuse_vote():
    raise Refusal()


def run_with_interruption(action, event_index):
    """Return whether ``action`` reached the line or return with index ``event_index``."""
    event_indexes = itertools.count()
    was_interrupted = False

    def trace_frame(frame, event, _):
        nonlocal was_interrupted
        is_traced = frame.f_globals["__name__"].startswith("tidemark_zodb")
        if not is_traced and frame.f_code is not Connection.newTransaction.__code__:
            return None
        if event in ("line", "return") and next(event_indexes) == event_index:
            was_interrupted = True
            raise RequestTimeout()
        return trace_frame

    sys.settrace(trace_frame)
    try:
        action()
    except (RequestTimeout, Refusal):
        pass
    except ConflictError:
        # ZODB reports every exception during a merge as a conflict.
        if not was_interrupted:
            raise
    finally:
        sys.settrace(None)
    return was_interrupted


class Scenario:
    """One connection that is interrupted, and another that changes and checks its objects."""

    def __init__(self, database):
        self.manager, self.root = open_connection(database)
        self.other_manager, self.other_root = open_connection(database)
        self.root.update(page=PersistentMapping(value=0), count=Length())
        self.root["draft"] = PersistentMapping(value=0)
        self.manager.commit()

    def change_elsewhere(self):
        with self.other_manager:
            self.other_root["page"]["value"] += 1
            self.other_root["count"].change(1)

    def check_recovery(self):
        self.manager.abort()
        self.manager.begin()
        self.other_manager.begin()
        assert self.read_state(self.root) == self.read_state(self.other_root)
        # A vote that was left behind would make this time out.
        with self.other_manager:
            self.other_root["draft"]["value"] += 1
        with self.manager:
            self.root["draft"]["value"] += 1
            self.read_state(self.root)

    @staticmethod
    def read_state(root):
        return root["page"]["value"], root["count"](), dict(root["draft"])["value"]

    def prepare_begin(self):
        self.change_elsewhere()
        return self.manager.begin

    def prepare_begin_without_change_list(self):
        self.change_elsewhere()
        self.root._p_jar._storage._snapshots.snapshot = snapshots.NO_SNAPSHOT
        return self.manager.begin

    def prepare_begin_with_load_in_error_handler(self):
        self.change_elsewhere()
        # Another agent ID in the token has the effect of the agent's restart.
        tracker = self.root._p_jar._storage._snapshots
        tracker.snapshot = tracker.snapshot[:16] + bytes(8) + tracker.snapshot[24:]
        draft = self.root["draft"]
        draft._p_invalidate()

        def begin_and_load():
            try:
                self.manager.begin()
            except RequestTimeout:
                with contextlib.suppress(UnavailableError):
                    draft._p_activate()

        return begin_and_load

    def prepare_load(self):
        self.root["page"]._p_invalidate()
        self.change_elsewhere()
        return self.root["page"]._p_activate

    def prepare_abort(self):
        self.root["draft"]["value"] += 1
        self.change_elsewhere()
        return self.manager.abort

    def prepare_commit(self):
        self.root["draft"]["value"] += 1
        self.root["draft"]["child"] = PersistentMapping()
        self.root["count"].change(1)
        self.change_elsewhere()
        return self.manager.commit

    def prepare_commit_that_aborts_after_its_vote(self):
        self.root["draft"]["value"] += 1
        self.manager.savepoint()
        self.manager.get().join(Resource("~", on_vote=refuse_vote))
        return self.manager.commit


class TestInterruptions:
    @pytest.mark.parametrize("preparation", [name for name in vars(Scenario) if "prepare_" in name])
    def test_every_line(self, shared_deployment, preparation, caplog):
        caplog.set_level(logging.CRITICAL + 1)
        with open_database(shared_deployment) as database:
            scenario = Scenario(database)
            scenario.check_recovery()
            for event_index in itertools.count():
                if not run_with_interruption(getattr(scenario, preparation)(), event_index):
                    break
                scenario.check_recovery()
            assert event_index > 40
            scenario.manager.abort()


def test_timeout_error_from_a_signal_handler_propagates(tmp_path, monkeypatch):
    def raise_timeout(*_):
        raise TimeoutError("The request took too long")

    def accept_and_signal():
        connections.append(listener.accept()[0])
        signal.pthread_kill(threading.main_thread().ident, signal.SIGALRM)

    connections = []
    monkeypatch.chdir(tmp_path)
    previous_handler = signal.signal(signal.SIGALRM, raise_timeout)
    with socket.create_server("silent.sock", family=socket.AF_UNIX) as listener:
        threading.Thread(target=accept_and_signal).start()
        with pytest.raises(TimeoutError, match="too long"):
            TidemarkStorage("silent.sock").poll_invalidations()
    signal.signal(signal.SIGALRM, previous_handler)


def test_silent_agent_times_out(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("tidemark_zodb.transport._REPLY_TIMEOUT_SECONDS", 1)
    with (
        socket.create_server("silent.sock", family=socket.AF_UNIX),
        pytest.raises(UnavailableError, match="did not answer"),
    ):
        TidemarkStorage("silent.sock").new_oid()


def test_periodic_signal_does_not_extend_the_reply_timeout(tmp_path, monkeypatch):
    def count_signal(*_):
        assert next(signal_counts) < 100, "The request outlived its timeout"

    signal_counts = itertools.count()
    previous_handler = signal.signal(signal.SIGALRM, count_signal)
    signal.setitimer(signal.ITIMER_REAL, 0.2, 0.2)
    try:
        test_silent_agent_times_out(tmp_path, monkeypatch)
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, previous_handler)


INTERRUPTED_CREATION_PROGRAM = """
import contextlib, gc, sys, transaction, ZODB
from unittest import mock
from persistent.mapping import PersistentMapping
from tidemark_zodb import TidemarkStorage, snapshots

database = ZODB.DB(TidemarkStorage(sys.argv[1]))
root = database.open().root()
disowned = root["account"] = PersistentMapping(balance=1)
with (
    mock.patch.object(snapshots.SnapshotTracker, "record_commit", side_effect=KeyboardInterrupt),
    contextlib.suppress(KeyboardInterrupt),
):
    transaction.commit()
transaction.abort()
assert root["account"]["balance"] == 1
del disowned
gc.collect()
with database.transaction() as connection:
    connection.root()["account"]["balance"] = 2
transaction.begin()
print(root["account"]["balance"])
"""


def test_pure_python_object_of_an_interrupted_finish_is_invalidated(deployment):
    command = [sys.executable, "-c", INTERRUPTED_CREATION_PROGRAM, deployment.socket_path]
    assert subprocess.check_output(command, env=os.environ | {"PURE_PYTHON": "1"}) == b"2\n"
