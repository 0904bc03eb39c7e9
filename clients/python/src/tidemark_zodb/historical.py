"""The storage of a historical connection, ``db.open(at=...)``."""

from ZODB.mvccadapter import HistoricalStorageAdapter


class HistoricalInstance(HistoricalStorageAdapter):
    """Passes on the transaction boundaries that ZODB's adapter omits.

    A restore changes the past. The snapshot of each transaction identifies the history that its
    loads must come from.
    """

    _copy_methods = (*HistoricalStorageAdapter._copy_methods, "afterCompletion")

    def sync(self, force: bool = True) -> None:
        self._storage.sync(force)

    def poll_invalidations(self) -> list[bytes] | None:
        return None if self._storage.poll_invalidations() is None else []
