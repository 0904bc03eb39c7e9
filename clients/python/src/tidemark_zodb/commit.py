"""The writes of one two-phase commit, and their vote with conflict resolution."""

from collections.abc import Callable

from ZODB.POSException import ConflictError, ReadConflictError

from tidemark_zodb.agent import AgentConnection, VoteConflict
from tidemark_zodb.serials import to_serial, to_tid

_MAX_VOTES = 100
_ZERO = bytes(8)

# Takes the OID, the committed serial, the serial that was read and the new data.
Resolver = Callable[[bytes, bytes, bytes, bytes], bytes]


class PendingCommit:
    """What ZODB has stored since ``tpc_begin``."""

    def __init__(self, transaction: object) -> None:
        self.transaction = transaction
        self.stores: dict[bytes, tuple[bytes, bytes]] = {}
        self.checks: dict[bytes, bytes] = {}
        self.voted_on: AgentConnection | None = None

    def vote(self, connection: AgentConnection, label: str, resolve: Resolver) -> list[bytes]:
        """Vote, merging refused writes with ``resolve``. Return the OIDs that were merged."""
        checks = {oid: _to_read_tid(serial) for oid, serial in self.checks.items()}
        writes = {oid: (_to_read_tid(serial), data) for oid, (serial, data) in self.stores.items()}
        resolved_oids: set[bytes] = set()
        for _ in range(_MAX_VOTES):
            try:
                connection.vote(label, writes, checks)
            except VoteConflict as conflict:
                current_tids = conflict.current_tids
            else:
                self.voted_on = connection
                return list(resolved_oids)
            for oid, current_tid in current_tids.items():
                writes[oid] = current_tid, self._merge(oid, to_serial(current_tid), resolve)
                resolved_oids.add(oid)
        raise ConflictError(f"The objects changed again in each of {_MAX_VOTES} votes", oid=oid)

    def _merge(self, oid: bytes, current_serial: bytes, resolve: Resolver) -> bytes:
        if oid in self.checks:
            raise ReadConflictError(oid=oid, serials=(current_serial, self.checks[oid]))
        read_serial, data = self.stores[oid]
        if _ZERO in (read_serial, current_serial):
            raise ConflictError(oid=oid, serials=(current_serial, read_serial), data=data)
        return resolve(oid, current_serial, read_serial, data)


def _to_read_tid(serial: bytes) -> int:
    """Return the TID of ``serial``; one that no commit can have gives TID 1, which conflicts."""
    tid = to_tid(serial)
    return tid if tid < 1 << 60 and to_serial(tid) == serial else 1
