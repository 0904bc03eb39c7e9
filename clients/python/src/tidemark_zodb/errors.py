"""The errors that the storage adds to ZODB's."""

from transaction.interfaces import TransientError
from ZODB.POSException import StorageError


class AgentError(StorageError):
    """The agent refused a request, and repeating it will not help."""


class UnavailableError(StorageError, TransientError):
    """The agent is gone or cannot verify its cache. Nothing was saved; retry the transaction."""


class CommitOutcomeUnknownError(StorageError):
    """The commit may be saved. Pass ``commit_id`` to ``TidemarkStorage.resolve_commit``."""

    def __init__(self, commit_id: bytes) -> None:
        super().__init__(f"The outcome of commit {commit_id.hex()} is unknown; call resolve_commit")
        self.commit_id = commit_id


class FinishFailedError(StorageError):
    """``tpc_finish`` saved nothing after a successful vote.

    It is not transient: another resource of the transaction may have committed, and a retry would
    commit that resource twice.
    """
