"""The ``<tidemark>`` section of a ZConfig file."""

from ZODB.config import BaseConfig

from tidemark_zodb.storage import TidemarkStorage


class StorageFactory(BaseConfig):
    def open(self, database_name: str = "unnamed", databases: object = None) -> TidemarkStorage:
        config = self.config
        return TidemarkStorage(
            config.socket, config.read_only, config.timeout, config.server_sync, config.pack_gc
        )
