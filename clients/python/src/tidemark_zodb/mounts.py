"""Records that a database is open beside others, whose references to it a pack cannot see."""

from ZODB.Connection import Connection

from tidemark_zodb.commit import commit_state
from tidemark_zodb.errors import AgentError
from tidemark_zodb.pool import ConnectionPool, Endpoint
from tidemark_zodb.revisions import RevisionReader


def has_unrecorded_mount(endpoint: Endpoint, connection: Connection) -> bool:
    """A restore may have discarded the record, so each cluster needs its own."""
    return len(connection._db.databases) > 1 and (
        not endpoint.is_mounted or endpoint.mount_cluster_id != endpoint.cluster_id
    )


def record_mount(pool: ConnectionPool, connection: Connection) -> None:
    """Save the record, also for a read-only storage, or raise: no object is read without it."""
    endpoint = pool.endpoint
    if not has_unrecorded_mount(endpoint, connection):
        return
    cluster_id = endpoint.cluster_id
    if not RevisionReader(pool).load_state().is_mounted:
        try:
            commit_state(pool, lambda state: state._replace(is_mounted=True))
        except AgentError as error:
            raise AgentError(
                f"The agent on {endpoint.socket_path} cannot record that its database is open"
                f" beside others ({error}), so a pack could delete what those refer to. Open them"
                " together once through an agent that may write"
            ) from error
    endpoint.is_mounted = True
    endpoint.mount_cluster_id = cluster_id
