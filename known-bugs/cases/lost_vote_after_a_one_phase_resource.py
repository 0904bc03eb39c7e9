# Promise (agent.md, Commits): "If another resource has committed, it finishes" the later databases.
# Trigger: a transaction writes two databases and SQLite. Like zope.sqlalchemy's default, the SQL
# resource sorts last and commits in tpc_vote. The first database's agent then restarts. Another
# vote holds that database for 3 s and aborts, and a competitor waits in the second database.
# CONTROL=1 sorts the SQL resource first and commits it in tpc_finish.
# Expected: all three are saved, since nothing conflicts while the vote is lost.
# Got: FinishFailedError, with only the SQL row saved.
# The case starts its own servers.
import sqlite3
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import transaction
from support.harness import (
    IS_CONTROL,
    SCRATCH_DIRECTORY,
    Deployment,
    check_setup,
    format_error,
    open_connection,
    open_database,
    report_verdict,
)

from tidemark_zodb import FinishFailedError

HOLD_SECONDS = 3


class Resource:
    def __init__(self, sort_key, on_vote=lambda: None, on_finish=lambda: None):
        self.sortKey = lambda: sort_key
        self.tpc_vote = lambda _: on_vote()
        self.tpc_finish = lambda _: on_finish()
        self.abort = self.tpc_begin = self.commit = self.tpc_abort = lambda _: None


def write_owner(databases, owner, resource):
    manager = transaction.TransactionManager()
    with manager as current:
        for database in databases:
            database.open(manager).root()["owner"] = owner
        current.join(resource)


def abort_after_competitor():
    has_first_vote.set()
    executor.submit(write_owner, [second], "competitor", Resource("~"))
    time.sleep(HOLD_SECONDS)
    raise InterruptedError


def commit_sql_and_lose_vote():
    sql_connection.commit()
    deployments[first].stop_agent()
    deployments[first].start_agent()
    executor.submit(write_owner, [first], "holder", Resource("~", on_vote=abort_after_competitor))
    check_setup(has_first_vote.wait(30), "the holder got no vote")


deployments = {
    open_database(deployment.start_agent()): deployment
    for deployment in (Deployment(name="one"), Deployment(name="other", port_offset=8))
}
first, second = sorted(deployments, key=lambda database: database.storage.sortKey())
sql_connection = sqlite3.connect(SCRATCH_DIRECTORY / "payments.db")
sql_connection.execute("create table payments (amount)")
sql_connection.execute("insert into payments values (1)")
has_first_vote = threading.Event()
sql_resource = (
    Resource("0", on_finish=commit_sql_and_lose_vote)
    if IS_CONTROL
    else Resource("~sqlalchemy", on_vote=commit_sql_and_lose_vote)
)
outcome = "no error"
with ThreadPoolExecutor() as executor:
    try:
        write_owner([first, second], "writer", sql_resource)
    except FinishFailedError as error:
        outcome = format_error(error)
owners = [open_connection(database)[0].get("owner") for database in (first, second)]
report_verdict(owners == ["writer"] * 2, "the writer in both databases", f"{owners} and {outcome}")
