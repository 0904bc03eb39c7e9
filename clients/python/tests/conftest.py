import contextlib
import tempfile
from pathlib import Path

import pytest
import transaction
from deployment import Deployment

# ZODB's tests replace the default directory, and delete theirs before the servers stop.
_TEMPORARY_ROOT = tempfile.gettempdir()


@contextlib.contextmanager
def _deploy(server_count=1, settings=(), **agent_options):
    # A socket's path is limited to 107 bytes, which pytest's own directories can exceed.
    with (
        tempfile.TemporaryDirectory(dir=_TEMPORARY_ROOT) as directory,
        Deployment(Path(directory), server_count, settings, agent_options) as deployment,
    ):
        yield deployment
        transaction.abort()


@pytest.fixture
def create_deployment():
    with contextlib.ExitStack() as deployments:
        yield lambda **options: deployments.enter_context(_deploy(**options))


@pytest.fixture
def deployment(create_deployment):
    return create_deployment()


@pytest.fixture(scope="class")
def shared_deployment():
    with _deploy() as deployment:
        yield deployment


@pytest.fixture
def cluster(create_deployment):
    return create_deployment(server_count=3)


@pytest.fixture
def unlogged_votes(monkeypatch):
    """A lost vote frees its locks, as it does after 15 s, above the limit, and on release 0.4."""
    monkeypatch.setattr("tidemark_zodb.resources._create_locks_id", lambda: 0)
