import pickle
from unittest import mock

import pytest

from tidemark_zodb import records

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
