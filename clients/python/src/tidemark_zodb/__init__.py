"""A ZODB storage for Tidemark: ``ZODB.DB(TidemarkStorage(socket_path))``."""

from tidemark_zodb.errors import (
    AgentError,
    CommitOutcomeUnknownError,
    FinishFailedError,
    UnavailableError,
)
from tidemark_zodb.storage import TidemarkStorage

__all__ = [
    "AgentError",
    "CommitOutcomeUnknownError",
    "FinishFailedError",
    "TidemarkStorage",
    "UnavailableError",
]
