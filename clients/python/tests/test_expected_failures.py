import pytest
from expected_failures import expected_failure


def raise_error(text):
    raise ValueError(text)


@pytest.mark.parametrize("race", [False, True])
def test_only_the_declared_failure_is_tolerated(race):
    test = expected_failure(bug=0, message="stale value", race=race)(raise_error)
    with pytest.raises(pytest.xfail.Exception):
        test("stale value 3")
    with pytest.raises(BaseException, match="timeout"):
        test("timeout")


def test_a_pass_is_tolerated_only_for_a_race():
    expected_failure(bug=0, message="stale value", race=True)(lambda: None)()
    with pytest.raises(pytest.fail.Exception, match="bug 0 passed"):
        expected_failure(bug=0, message="stale value")(lambda: None)()
