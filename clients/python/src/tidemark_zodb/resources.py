"""What a vote has to allow for the other resources of its transaction."""

import secrets

from ZODB.Connection import Connection
from ZODB.DB import TransactionalUndo

from tidemark_zodb.callers import find_finishing_resource, list_resources


class TransactionResources:
    """The resources of the calling two-phase commit. Create it during a vote."""

    def __init__(self) -> None:
        resources = list_resources()
        # A single resource loses nothing with its vote, and so saves the log's round trip.
        self.logged_locks_id = _create_locks_id() if len(resources) > 1 else 0
        # Only ZODB's resources are known to save nothing before tpc_finish.
        self._may_commit_in_vote = bool(
            [each for each in resources if not isinstance(each, (Connection, TransactionalUndo))]
        )
        # A connection forgets its new objects in tpc_finish.
        self._has_writes_by_id = {
            id(each): not isinstance(each, Connection) or bool(each._modified or each._creating)
            for each in resources
        }

    def may_have_committed(self) -> bool:
        """Return whether a resource may have saved a change before the calling ``tpc_finish``."""
        finishing_id = id(find_finishing_resource())
        for resource_id, has_writes in self._has_writes_by_id.items():
            if resource_id == finishing_id:
                break
            if has_writes:
                return True
        return self._may_commit_in_vote


def _create_locks_id() -> int:
    return secrets.randbits(63) | 1
