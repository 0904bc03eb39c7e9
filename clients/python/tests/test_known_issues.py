"""The README's known issues of the ZODB storage."""

from expected_failures import expected_failure
from helpers import open_connection, open_database

from tidemark_zodb import UnavailableError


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
