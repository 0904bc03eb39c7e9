"""ZODB's own storage tests, unmodified, against a real server and agent."""

import doctest
import itertools
import os
import tempfile
import unittest

import pytest
from ZODB.FileStorage import FileStorage
from ZODB.tests import (
    BasicStorage,
    ConflictResolution,
    HistoryStorage,
    IteratorStorage,
    MTStorage,
    PackableStorage,
    PersistentStorage,
    ReadOnlyStorage,
    RecoveryStorage,
    RevisionStorage,
    StorageTestBase,
    Synchronization,
    TransactionalUndoStorage,
    testblob,
)

from tidemark_zodb import TidemarkStorage


class StorageCase(StorageTestBase.StorageTestBase):
    """Each test gets an empty database."""

    # These share one instead, which saves starting two JVMs each.
    def shares_database(self, name):
        return False

    @pytest.fixture(autouse=True)
    def _select_deployment(self, request, create_deployment):
        self._create_deployment = create_deployment
        is_shared = self.shares_database(request.node.name)
        deployment = request.getfixturevalue("shared_deployment" if is_shared else "deployment")
        self._socket_path = deployment.socket_path

    def setUp(self):
        super().setUp()
        self.open()

    def open(self, read_only=False):
        self._storage = TidemarkStorage(self._socket_path, read_only, pack_gc=True)

    def _new_storage_client(self):
        return TidemarkStorage(self._socket_path)


class TestBasics(
    StorageCase,
    BasicStorage.BasicStorage,
    ConflictResolution.ConflictResolvingStorage,
    HistoryStorage.HistoryStorage,
    MTStorage.MTStorage,
    PersistentStorage.PersistentStorage,
    ReadOnlyStorage.ReadOnlyStorage,
    RevisionStorage.RevisionStorage,
    Synchronization.SynchronizedStorage,
):
    def shares_database(self, name):
        return "ZODBThreads" not in name and name not in {
            "testBasics",
            "testLen",
            "testLoadBeforeConsecutiveTids",
            "test_checkCurrentSerialInTransaction",
            "test_tid_ordering_w_commit",
        }


class TestUndo(
    StorageCase,
    ConflictResolution.ConflictResolvingTransUndoStorage,
    TransactionalUndoStorage.TransactionalUndoStorage,
):
    def shares_database(self, name):
        return any(part in name for part in ("TwoObject", "Creation", "Simple", "NotUndoable"))

    def testTransactionalUndoIterator(self):
        """Its last step expects ``data_txn``, a FileStorage's pointer to an equal record."""

        def compare_without_pointers(actual, expected, msg=None):
            assert actual == [(oid, None) for oid, _ in expected]

        self.addTypeEqualityFunc(list, compare_without_pointers)
        super().testTransactionalUndoIterator()


class TestIterator(
    StorageCase, IteratorStorage.IteratorStorage, IteratorStorage.ExtendedIteratorStorage
):
    use_extension_bytes = True


class TestPack(
    StorageCase, PackableStorage.PackableStorageWithOptionalGC, PackableStorage.PackableUndoStorage
):
    def testPackUndoLog(self):
        """It runs without its decorator, whose mock clock the servers do not follow."""
        PackableStorage.PackableUndoStorage.testPackUndoLog.__wrapped__(self)


class RecoveryCase(StorageCase, RecoveryStorage.RecoveryStorage):
    __test__ = False

    def setUp(self):
        super().setUp()
        self._dst = FileStorage("Data.fs")

    def tearDown(self):
        self._dst.close()
        super().tearDown()


class TestRecoveryIntoFileStorage(RecoveryCase):
    __test__ = True


class TestRecoveryFromFileStorage(RecoveryCase):
    __test__ = True

    def setUp(self):
        super().setUp()
        self._dst, self._storage = self._storage, self._dst

    def compare(self, source, destination):
        """A FileStorage's undo writes records in any order, and may write one OID twice."""
        if "UndoRedo" not in self._testMethodName:
            return super().compare(source, destination)
        expected, actual = (
            [
                (each.tid, {record.oid: record.data for record in each})
                for each in storage.iterator()
            ]
            for storage in (source, destination)
        )
        assert actual == expected


def open_without_privileges(path, mode="r"):
    """A test expects that a read-only file cannot be written, which is false for root."""
    if "w" in mode and os.path.exists(path) and not os.stat(path).st_mode & 0o222:
        raise PermissionError(path)
    return open(path, mode)


def flatten_suite(suite):
    if isinstance(suite, unittest.TestSuite):
        return list(itertools.chain.from_iterable(map(flatten_suite, suite)))
    return [suite]


def list_factory_cases(create_storage):
    blob_suite = testblob.storage_reusable_suite(
        "", create_storage, test_blob_storage_recovery=True
    )
    gc_suite = PackableStorage.IExternalGC_suite(lambda: create_storage("data", "blobs", False))
    return {case.id(): case for case in flatten_suite(blob_suite) + flatten_suite(gc_suite)}


@pytest.mark.parametrize("case_id", list_factory_cases(None))
def test_blobs_and_external_gc(case_id, create_deployment, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", tempfile.tempdir)

    def create_storage(name, blob_directory, pack_gc=True):
        deployment = create_deployment(blob_directory=os.path.abspath(blob_directory))
        # The tests expect uncommitted blobs where a FileStorage keeps them.
        tempfile.tempdir = os.path.abspath(os.path.join(blob_directory, "tmp"))
        os.makedirs(tempfile.tempdir, exist_ok=True)
        return TidemarkStorage(deployment.socket_path, pack_gc=pack_gc)

    result = unittest.TestResult()
    case = list_factory_cases(create_storage)[case_id]
    if isinstance(case, doctest.DocTestCase):
        case._dt_test.globs["open"] = open_without_privileges
    case.run(result)
    assert result.wasSuccessful(), (result.errors + result.failures)[0][1]
    assert (result.testsRun, result.skipped) == (1, [])
