import tempfile
from pathlib import Path

import pytest
import transaction
from deployment import Deployment


def _deploy(server_count):
    # A socket's path is limited to 107 bytes, which pytest's own directories can exceed.
    with (
        tempfile.TemporaryDirectory() as directory,
        Deployment(Path(directory), server_count) as deployment,
    ):
        yield deployment
        transaction.abort()


@pytest.fixture
def deployment():
    yield from _deploy(1)


@pytest.fixture(scope="class")
def shared_deployment():
    yield from _deploy(1)


@pytest.fixture
def cluster():
    yield from _deploy(3)
