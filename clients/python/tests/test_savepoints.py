from contextlib import suppress

import pytest
from BTrees.Length import Length
from helpers import Resource, open_connection, open_database
from persistent.mapping import PersistentMapping
from test_blobs import read_blob, write_blob
from ZODB.blob import Blob


def test_object_that_is_reloaded_during_its_commit_loses_no_update(deployment):
    with open_database(deployment) as database:
        manager, root = open_connection(database)
        with manager:
            root["account"] = account = PersistentMapping(balance=100)
        with manager as batch:
            account["balance"] += 1
            batch.savepoint()
            account._p_deactivate()
            batch.join(Resource(on_vote=account._p_activate))
        with manager:
            account["balance"] += 10
        assert open_connection(database)[1]["account"]["balance"] == 111


@pytest.mark.parametrize("is_saved", [True, False])
def test_object_that_is_reloaded_during_its_commit_has_the_written_state(deployment, is_saved):
    def read_values():
        return root["account"]["balance"], root["count"](), read_blob(root["file"]), len(root)

    def read_in_vote():
        root._p_jar.cacheMinimize()
        values_in_vote.extend([read_values(), root["new"]["title"]])
        if not is_saved:
            raise InterruptedError

    values_in_vote = []
    with open_database(deployment) as database:
        manager, root = open_connection(database)
        with manager:
            root.update(account=PersistentMapping(balance=100), count=Length(), file=Blob(b"old"))
        with suppress(InterruptedError), manager as batch:
            root["account"]["balance"] += 1
            root["count"].change(1)
            root["new"] = PersistentMapping(title="created")
            write_blob(root["file"], b"new")
            batch.savepoint()
            with database.transaction() as other:
                other.root()["count"].change(10)
            batch.join(Resource("~", on_vote=read_in_vote))
        assert values_in_vote == [(101, 11, b"new", 4), "created"]
        assert read_values() == ((101, 11, b"new", 4) if is_saved else (100, 10, b"old", 3))
