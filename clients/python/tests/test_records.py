import pickle
from contextlib import closing
from unittest import mock

import pytest
from helpers import open_connection, open_database
from persistent.mapping import PersistentMapping
from ZODB.POSException import ConflictError, POSKeyError

from tidemark_zodb import AgentError, conflicts, records
from tidemark_zodb.agent import NO_SNAPSHOT, AgentConnection, VoteOptions, Write
from tidemark_zodb.metadata import CommitDetails
from tidemark_zodb.serials import MAX_TID

PICKLES = pickle.dumps(dict, 3) + pickle.dumps({}, 3)


@pytest.mark.parametrize("error_type", records.PARSE_ERRORS)
def test_exception_of_a_signal_handler_is_no_parse_error(error_type):
    with (
        mock.patch.object(records, "referencesf", side_effect=[error_type(), []]),
        pytest.raises(error_type),
    ):
        records.find_references(PICKLES)


def test_truncated_record_has_unknown_references():
    assert (records.find_references(PICKLES), records.find_references(PICKLES[:-1])) == ([], None)


def test_pack_corrects_a_list_that_was_omitted_after_the_first_pack(deployment):
    with open_database(deployment) as database:
        database.pack()
        manager, root = open_connection(database)
        root["garbage"] = garbage = PersistentMapping()
        manager.commit()
        with mock.patch.object(conflicts, "find_references", return_value=None), manager:
            del root["garbage"]
        with pytest.raises(AgentError, match="references"):
            database.pack()
        database.pack()
        with pytest.raises(POSKeyError):
            database.storage.load(garbage._p_oid)


def test_write_of_a_collected_object_is_a_conflict(deployment):
    """The servers refuse a write of garbage during a sweep with the same code."""
    with open_database(deployment) as database:
        with database.transaction() as zodb_connection:
            zodb_connection.add(garbage := PersistentMapping())
        database.pack()
        connection = AgentConnection(deployment.socket_path)
        deletion_tid = connection.load_at(garbage._p_oid, MAX_TID, NO_SNAPSHOT)[1]
        writes = {garbage._p_oid: Write(deletion_tid, PICKLES, [])}
        with closing(connection), pytest.raises(ConflictError, match="deleted"):
            connection.vote(CommitDetails(), writes, {}, NO_SNAPSHOT, VoteOptions())
