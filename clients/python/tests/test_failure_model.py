"""The limits that "Failure model" in docs/consistency.md states."""

import pytest
from helpers import open_connection, open_database

from tidemark_zodb import UnavailableError


def test_only_the_open_transaction_reads_its_objects_in_memory_while_disconnected(deployment):
    with open_database(deployment, timeout=0) as database:
        manager, root = open_connection(database)
        root["balance"] = 100
        manager.commit()
        deployment.kill_agent()
        assert root["balance"] == 100

        manager.begin()
        with pytest.raises(UnavailableError):
            root["balance"]
