"""A transaction's user, description and extension."""

from contextlib import closing

import pytest
import ZODB
from expected_failures import expected_failure
from helpers import open_connection, open_database
from persistent.mapping import PersistentMapping
from ZODB.POSException import StorageError
from ZODB.utils import z64

from tidemark_zodb.transfer import export_file_storage


def commit_change(database, user="", description="", **extension):
    manager, root = open_connection(database)
    with manager as transaction:
        transaction.user, transaction.description = user, description
        transaction.extension.update(extension)
        root["page"] = PersistentMapping()


class TestMetadata:
    @pytest.mark.parametrize(
        ("user", "description", "extension"),
        [
            ("", "", {}),
            ("", "edit", {}),
            ("", "\N{WATER WAVE}" * 129, {}),
            ("ann", "", {}),
            ("", "", {"request_id": 7}),
            ("u" * 65535, "d" * 65535, {"request": "e" * 65000}),
        ],
        ids=["none", "label", "long description", "user", "extension", "limits of FileStorage"],
    )
    def test_history_and_export_return_them_whole(
        self, shared_deployment, tmp_path, user, description, extension
    ):
        path = str(tmp_path / "Copy.fs")
        with open_database(shared_deployment) as database:
            commit_change(database, "earlier user")
            commit_change(database, user, description, **extension)
            latest, earlier = database.history(z64, 2)
            export_file_storage(database.storage, path)
        assert earlier["user_name"] == "earlier user"
        assert (latest["user_name"], latest["description"]) == (user, description)
        assert extension.items() <= latest.items()
        with closing(ZODB.DB(path)) as copy:
            assert copy.history(z64) == [latest]

    def test_commit_above_the_limit_is_refused(self, shared_deployment):
        with open_database(shared_deployment) as database:
            history = database.history(z64)
            with pytest.raises(StorageError, match="user, description and extension"):
                commit_change(database, description="d" * (256 << 10))
            assert database.history(z64) == history

    def test_export_shortens_what_a_file_storage_cannot_hold(self, shared_deployment, tmp_path):
        path, text = str(tmp_path / "Copy.fs"), "\N{WATER WAVE}" * 17_000
        with open_database(shared_deployment) as database:
            commit_change(database, text, text, request=text)
            export_file_storage(database.storage, path)
        with closing(ZODB.DB(path)) as copy:
            (entry,) = copy.history(z64)
        assert entry["user_name"] == entry["description"] == text[: 65_535 // 4]
        assert "request" not in entry


@expected_failure(bug=703, message="The current revision's user is lost")
def test_current_revision_keeps_them_after_a_restore(deployment):
    with open_database(deployment, timeout=60) as database:
        commit_change(database, "editor")
        deployment.create_backup()
        deployment.restore_backup()
        deployment.restart_agent()
        (entry,) = database.history(z64)
    assert "tidemark_expired" in entry or entry["user_name"], "It looks like an anonymous commit"
    assert entry["user_name"] == "editor", "The current revision's user is lost"
