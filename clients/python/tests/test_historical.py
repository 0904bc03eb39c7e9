"""Connections that read through ``loadBefore``: historical ones, and those of a DemoStorage."""

import io
from contextlib import closing

import pytest
import transaction
import ZODB
from BTrees.Length import Length
from helpers import open_connection, open_database, wait_until
from ZODB.DemoStorage import DemoStorage
from ZODB.utils import z64

from tidemark_zodb import TidemarkStorage, UnavailableError


def test_export_fails_without_the_agent(deployment):
    base = TidemarkStorage(deployment.socket_path, timeout=0)
    with (
        open_database(deployment, timeout=0) as database,
        closing(ZODB.DB(DemoStorage(base=base))) as demo_database,
    ):
        connections = database.open(at=database.lastTransaction()), demo_database.open()
        for connection in connections:
            assert b"PersistentMapping" in connection.exportFile(z64, io.BytesIO()).getvalue()
        deployment.kill_agent()
        for connection in connections:
            with pytest.raises(UnavailableError):
                connection.exportFile(z64, io.BytesIO())


def test_restore_ends_a_historical_transaction(deployment):
    def is_restored():
        try:
            with manager:
                return (root["first"](), root["second"]()) == (100, 100)
        except UnavailableError:
            return False

    with open_database(deployment) as database:
        manager, root = open_connection(database)
        with manager:
            root.update(first=Length(100), second=Length(100))
        deployment.create_backup()
        with manager:
            root["first"].change(-30)
            root["second"].change(30)
        historical_manager = transaction.TransactionManager()
        historical_root = database.open(historical_manager, at=root["first"]._p_serial).root()
        assert historical_root["first"]() == 70

        deployment.restore_backup()
        wait_until(is_restored)
        with pytest.raises(UnavailableError, match="restored"):
            historical_root["second"]()
        with historical_manager:
            assert (historical_root["first"](), historical_root["second"]()) == (100, 100)
