from helpers import Resource, open_connection, open_database
from persistent.mapping import PersistentMapping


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
