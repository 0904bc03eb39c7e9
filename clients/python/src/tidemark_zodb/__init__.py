"""A ZODB storage for Tidemark: ``ZODB.DB(TidemarkStorage(socket_path))``."""

from tidemark_zodb.errors import (
    AgentError,
    CommitOutcomeUnknownError,
    FinishFailedError,
    UnavailableError,
)
from tidemark_zodb.pure_python_cache import patch_pure_python_cache
from tidemark_zodb.storage import TidemarkStorage
from tidemark_zodb.working_copies import patch_blob_class
from tidemark_zodb.wrapper_checks import patch_blob_wrapper

patch_blob_class()
patch_blob_wrapper()
patch_pure_python_cache()

__all__ = [
    "AgentError",
    "CommitOutcomeUnknownError",
    "FinishFailedError",
    "TidemarkStorage",
    "UnavailableError",
]
