"""The marker for the tests of the README's known issues."""

import functools

import pytest


def expected_failure(*, bug, message, race=False):
    """Marks a test that asserts the correct behavior and fails because of an open bug.

    The test runs, and counts as xfailed if its exception contains `message`. Any other failure
    fails the build. So does a pass, unless `race` says that the bug depends on timing.
    """
    if not message.strip():
        raise ValueError(f"The message of bug {bug} is blank")

    def decorate_test(test):
        @functools.wraps(test)
        def run_test(*arguments, **keywords):
            try:
                test(*arguments, **keywords)
            except (Exception, pytest.fail.Exception) as failure:
                if message in f"{type(failure).__name__}: {failure}":
                    pytest.xfail(f"Expected failure: bug {bug}")
                raise
            if not race:
                pytest.fail(f"The test of bug {bug} passed: remove expected_failure if it is fixed")

        return run_test

    return decorate_test
