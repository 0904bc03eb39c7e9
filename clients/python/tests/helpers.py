import multiprocessing
import time
from contextlib import closing

import transaction
import ZODB

from tidemark_zodb import TidemarkStorage


def open_database(deployment, **options):
    return closing(ZODB.DB(TidemarkStorage(deployment.socket_path, **options)))


def open_connection(database, explicit=False):
    manager = transaction.TransactionManager(explicit)
    return manager, database.open(manager).root()


def wait_until(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def call_in_child(function):
    """Return the result of ``function`` in a forked process."""
    context = multiprocessing.get_context("fork")
    receiver, sender = context.Pipe(duplex=False)
    child = context.Process(target=lambda: sender.send(function()))
    child.start()
    sender.close()
    try:
        return receiver.recv()
    finally:
        child.join()


class Resource:
    """Another participant of a two-phase commit. By default it precedes the storage."""

    def __init__(self, sort_key="payments", on_vote=lambda: None, on_finish=lambda: None):
        self.sortKey = lambda: sort_key
        self.tpc_vote = lambda _: on_vote()
        self.tpc_finish = lambda _: on_finish()
        self.abort = self.tpc_begin = self.commit = self.tpc_abort = lambda _: None
