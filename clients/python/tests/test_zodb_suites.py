"""ZODB's own storage tests, unmodified, against a real server and agent."""

import pytest
from ZODB.POSException import Unsupported
from ZODB.tests import (
    BasicStorage,
    ConflictResolution,
    MTStorage,
    PersistentStorage,
    ReadOnlyStorage,
    RevisionStorage,
    StorageTestBase,
    Synchronization,
)

from tidemark_zodb import TidemarkStorage

# These assume that the database is empty. The others share one, which saves starting two JVMs each.
NEED_EMPTY_DATABASE = {
    "testBasics",
    "test_checkCurrentSerialInTransaction",
    "test_tid_ordering_w_commit",
}


class TestZodbSuites(
    StorageTestBase.StorageTestBase,
    BasicStorage.BasicStorage,
    ConflictResolution.ConflictResolvingStorage,
    MTStorage.MTStorage,
    PersistentStorage.PersistentStorage,
    ReadOnlyStorage.ReadOnlyStorage,
    RevisionStorage.RevisionStorage,
    Synchronization.SynchronizedStorage,
):
    @pytest.fixture(autouse=True)
    def _select_deployment(self, request):
        is_alone = request.node.name in NEED_EMPTY_DATABASE or "ZODBThreads" in request.node.name
        deployment = request.getfixturevalue("deployment" if is_alone else "shared_deployment")
        self._socket_path = deployment.socket_path

    def setUp(self):
        super().setUp()
        self.open()

    def open(self, read_only=False):
        self._storage = TidemarkStorage(self._socket_path, read_only)

    def _new_storage_client(self):
        return TidemarkStorage(self._socket_path)

    def testLoadBeforeUndo(self):
        """This case needs undo."""
        with pytest.raises(AttributeError, match="undoInfo"):
            super().testLoadBeforeUndo()

    def testLoadBeforeConsecutiveTids(self):
        """This case needs transaction IDs that the client chooses."""
        with pytest.raises(Unsupported):
            super().testLoadBeforeConsecutiveTids()
