"""The TID that an agent must have reached before this process reads from it.

A stopping agent finishes its granted votes while its successor already serves, so the successor
may not know yet of a commit that this process has saved.
"""


class TidFloor:
    """The highest TID seen so far. Thread-safe, without a lock that a fork could leave held."""

    def __init__(self) -> None:
        self._tids = {0}

    def get_tid(self) -> int:
        return max(self._tids.copy())

    def record_tid(self, tid: int) -> None:
        if tid not in self._tids:
            self._tids.add(tid)
            self._tids.difference_update(sorted(self._tids.copy())[:-1])


_floors: dict[str, TidFloor] = {}


def get_tid_floor(socket_path: str) -> TidFloor:
    return _floors.setdefault(socket_path, TidFloor())
