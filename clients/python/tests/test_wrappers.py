from contextlib import closing

import pytest
import ZODB
import ZODB.config
from BTrees.Length import Length
from helpers import open_connection
from ZODB.DemoStorage import DemoStorage
from ZODB.POSException import POSKeyError, ReadOnlyError, Unsupported
from ZODB.tests.hexstorage import HexStorage
from ZODB.utils import p64, z64
from zope.interface import directlyProvides, providedBy

from tidemark_zodb import TidemarkStorage


class InstanceWrappingStorage(HexStorage):
    def new_instance(self):
        return type(self)(self.base.new_instance())

    def load(self, oid, version=""):
        record, serial = self.base.load(oid)
        return self.untransform_record_data(record), serial


class IteratingStorage(HexStorage):
    """Iterates over the invalidations, and loads through ``ZODB.utils.load_current``."""

    def new_instance(self):
        return type(self)(self.base.new_instance())

    def poll_invalidations(self):
        changed_oids = self.base.poll_invalidations()
        self.logged_oids = [oid.hex() for oid in changed_oids or ()]
        return changed_oids


class UnregisteredStorage(HexStorage):
    def __init__(self, base):
        self.base = base
        directlyProvides(self, providedBy(base))


class UnregisteredInstanceWrappingStorage(UnregisteredStorage, InstanceWrappingStorage):
    pass


def hide_interfaces(wrapper):
    directlyProvides(wrapper)
    return wrapper


@pytest.mark.parametrize(
    ("wrap", "prefix"),
    [
        (HexStorage, b".h80"),
        (lambda storage: HexStorage(HexStorage(storage)), b".h2e683830"),
        (InstanceWrappingStorage, b".h80"),
        (IteratingStorage, b".h80"),
    ],
)
def test_records_are_transformed_once_by_each_wrapper(deployment, wrap, prefix):
    with closing(ZODB.DB(wrap(TidemarkStorage(deployment.socket_path)))) as database:
        first, first_root = open_connection(database)
        first_root["count"] = count = Length()
        first.commit()
        created_serial = count._p_serial
        second, second_root = open_connection(database)
        count.change(1)
        first.commit()
        assert second_root["count"]() == 0
        second_root["count"].change(2)
        second.commit()
        assert second_root["count"]() == 3
        first.begin()
        assert count() == 3
        assert database.open(at=created_serial).root()["count"]() == 0
        assert count._p_jar.oldstate(count, created_serial) == 0
        assert TidemarkStorage(deployment.socket_path).load(count._p_oid)[0].startswith(prefix)


class TestWrapperChecks:
    @pytest.mark.parametrize(
        ("wrap", "message"),
        [
            (lambda storage: hide_interfaces(HexStorage(storage)), "hides"),
            (lambda storage: hide_interfaces(HexStorage(HexStorage(storage))), "hides"),
            (UnregisteredStorage, "bypass"),
            (lambda storage: HexStorage(InstanceWrappingStorage(storage)), "bypass"),
            (lambda storage: UnregisteredStorage(HexStorage(storage)), "bypass"),
            (lambda storage: HexStorage(UnregisteredStorage(storage)), "bypass"),
            (lambda storage: InstanceWrappingStorage(UnregisteredStorage(storage)), "bypass"),
        ],
    )
    def test_unsafe_stack_is_refused(self, shared_deployment, wrap, message, tmp_path, monkeypatch):
        monkeypatch.chdir(tmp_path)
        observer = TidemarkStorage(shared_deployment.socket_path)
        last_serial = observer.lastTransaction()
        with pytest.raises(Unsupported, match=message):
            ZODB.DB(wrap(TidemarkStorage(shared_deployment.socket_path)))
        assert observer.lastTransaction() == last_serial


def test_read_only_storage_refuses_only_a_bypassed_wrapper(deployment):
    class WriteRefusingStorage(HexStorage):
        def tpc_begin(self, transaction):
            raise ReadOnlyError()

    def open_stack(inner_wrapper, read_only=True):
        storage = TidemarkStorage(deployment.socket_path, read_only=read_only)
        return ZODB.DB(HexStorage(inner_wrapper(storage)))

    open_stack(HexStorage, read_only=False).close()
    with pytest.raises(Unsupported, match="bypass"):
        open_stack(InstanceWrappingStorage)
    for wrapper in HexStorage, WriteRefusingStorage:
        with closing(open_stack(wrapper)) as database:
            manager, root = open_connection(database)
            root["count"] = 1
            with pytest.raises(ReadOnlyError):
                manager.commit()
            manager.abort()


class ReadOnlyWrapper(HexStorage):
    """Transforms nothing, and refuses every commit."""

    def __init__(self, base):
        self.base = base
        directlyProvides(self, providedBy(base))

    def registerDB(self, database):
        self.base.registerDB(database)

    def loadBefore(self, oid, tid):
        return self.base.loadBefore(oid, tid)

    def transform_record_data(self, data):
        return data

    untransform_record_data = transform_record_data

    def isReadOnly(self):
        return True

    def tpc_begin(self, transaction):
        raise ReadOnlyError()


class UntransformingStorage(UnregisteredStorage):
    """Only decodes records, like a wrapper without the key to write them."""

    def transform_record_data(self, data):
        raise ReadOnlyError()


def open_read_only(deployment, wrap):
    return ZODB.DB(ReadOnlyWrapper(wrap(TidemarkStorage(deployment.socket_path))))


class TestWrapperThatRefusesTheProbe:
    @pytest.fixture(autouse=True)
    def _create_untransformed_root(self, shared_deployment):
        ZODB.DB(TidemarkStorage(shared_deployment.socket_path)).close()

    @pytest.mark.parametrize(
        "wrap",
        [
            UnregisteredStorage,
            lambda storage: HexStorage(InstanceWrappingStorage(storage)),
            lambda storage: UnregisteredStorage(HexStorage(storage)),
            lambda storage: HexStorage(UnregisteredStorage(storage)),
        ],
    )
    def test_bypassed_wrapper_is_refused(self, shared_deployment, wrap):
        with pytest.raises(Unsupported, match="bypass"):
            open_read_only(shared_deployment, wrap)

    def test_stack_without_transformation_is_accepted(self, shared_deployment):
        open_read_only(shared_deployment, lambda storage: storage).close()

    def test_connections_cannot_commit(self, shared_deployment):
        with closing(open_read_only(shared_deployment, lambda storage: storage)) as database:
            manager, root = open_connection(database)
            root["written"] = True
            with pytest.raises(ReadOnlyError):
                manager.commit()
            manager.abort()
            assert "written" not in root


@pytest.mark.parametrize("wrap", [HexStorage, lambda storage: HexStorage(HexStorage(storage))])
def test_applied_wrapper_is_accepted_behind_a_read_only_one(deployment, wrap):
    ZODB.DB(wrap(TidemarkStorage(deployment.socket_path))).close()
    with closing(open_read_only(deployment, wrap)) as database:
        assert dict(open_connection(database)[1]) == {}


def test_transformed_root_shows_a_bypassed_read_only_wrapper(deployment):
    ZODB.DB(HexStorage(TidemarkStorage(deployment.socket_path))).close()
    with pytest.raises(Unsupported, match="bypass"):
        open_read_only(deployment, UntransformingStorage)


class MixedRecordStorage(HexStorage):
    """Also loads the records that were stored without this wrapper."""

    def loadBefore(self, oid, tid):
        record, *serials = self.base.loadBefore(oid, tid)
        return self.untransform_record_data(record), *serials

    def untransform_record_data(self, data):
        return super().untransform_record_data(data) if data.startswith(b".h") else data


def test_bypassed_read_only_wrapper_is_refused_with_an_untransformed_root(deployment):
    with (
        closing(ZODB.DB(TidemarkStorage(deployment.socket_path))) as database,
        database.transaction() as connection,
    ):
        connection.root()["count"] = Length(1)
    # This commit transforms the record of the counter, and does not write the root.
    with (
        closing(ZODB.DB(MixedRecordStorage(TidemarkStorage(deployment.socket_path)))) as database,
        database.transaction() as connection,
    ):
        connection.root()["count"].change(1)

    with (
        pytest.raises(Unsupported, match="bypass"),
        closing(open_read_only(deployment, UntransformingStorage)) as database,
    ):
        open_connection(database)[1]["count"]()


def test_unregistered_wrapper_with_instances_is_accepted(deployment):
    storage = TidemarkStorage(deployment.socket_path)
    with closing(ZODB.DB(UnregisteredInstanceWrappingStorage(storage))):
        assert storage.load(z64)[0].startswith(b".h80")


class TestUnwrappedDatabase:
    def test_demo_storage_finds_large_oids_absent(self, shared_deployment):
        storage = TidemarkStorage(shared_deployment.socket_path)
        ZODB.DB(storage.new_instance()).close()
        for oid in 1 << 40, (1 << 64) - 1:
            with pytest.raises(POSKeyError):
                storage.load(p64(oid))
        with closing(ZODB.DB(DemoStorage(base=storage))) as demo:
            with demo.transaction() as connection:
                connection.root()["count"] = Length(1)
            demo.cacheMinimize()
            assert open_connection(demo)[1]["count"]() == 1


@pytest.mark.parametrize("field", ["user", "description", "extension"])
def test_wrapper_that_encrypts_metadata_is_not_bypassed(shared_deployment, field):
    class EncryptingStorage(HexStorage):
        def __init__(self, base):
            super().__init__(base)
            self.tpc_begin = self.begin_encrypted

        def begin_encrypted(self, transaction, *arguments):
            ciphertext = repr(getattr(transaction, field)).encode().hex().encode()
            setattr(transaction, field, {"all": ciphertext} if field == "extension" else ciphertext)
            self.base.tpc_begin(transaction, *arguments)

    class InstanceEncryptingStorage(EncryptingStorage, InstanceWrappingStorage):
        pass

    with pytest.raises(Unsupported, match="user, description or extension"):
        ZODB.DB(EncryptingStorage(TidemarkStorage(shared_deployment.socket_path)))
    storage = InstanceEncryptingStorage(TidemarkStorage(shared_deployment.socket_path))
    with closing(ZODB.DB(storage)) as database:
        with database.transaction() as connection:
            transaction = connection.transaction_manager.get()
            setattr(transaction, field, {"key": "secret"} if field == "extension" else "secret")
            connection.root()["value"] = field
        assert "secret" not in repr(database.history(z64))


def test_blobstorage_section_is_refused_with_a_message(tmp_path):
    section = f"<blobstorage>\nblob-dir {tmp_path}\n{{}}\n</blobstorage>"
    ZODB.config.storageFromString(section.format("<mappingstorage/>")).close()
    base = "<tidemark>\nsocket agent.sock\n</tidemark>"
    with pytest.raises(Unsupported, match="remove <blobstorage>"):
        ZODB.config.storageFromString("%import tidemark_zodb\n" + section.format(base))
