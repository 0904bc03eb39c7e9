package dev.tidemark.peers;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One connection with its prepared statements. One transaction uses it at a time. */
final class PostgresqlSession {
  /** Serialization failures and deadlocks. */
  private static final String ROLLBACK_STATE_CLASS = "40";

  /** All writes and the commit take one round trip. */
  private static final String COMMIT_SQL =
      """
      WITH inserted AS (INSERT INTO objects SELECT * FROM unnest(?::bigint[], ?::bytea[])),
        updated AS (UPDATE objects SET payload = new.payload
          FROM unnest(?::bigint[], ?::bytea[]) AS new (oid, payload) WHERE objects.oid = new.oid)
      SELECT pg_current_xact_id()::text::bigint;
      COMMIT
      """;

  private final Connection connection;
  private final PreparedStatement selectRow;
  private final PreparedStatement selectRows;
  private final PreparedStatement lockRows;
  private final PreparedStatement commit;

  PostgresqlSession(Connection connection) throws SQLException {
    this.connection = connection;
    connection.setAutoCommit(false);
    selectRow = connection.prepareStatement("SELECT oid, payload FROM objects WHERE oid = ?");
    selectRows = connection.prepareStatement("SELECT oid, payload FROM objects WHERE oid = ANY(?)");
    lockRows =
        connection.prepareStatement(
            "SELECT FROM objects WHERE oid = ANY(?) ORDER BY oid FOR NO KEY UPDATE");
    commit = connection.prepareStatement(COMMIT_SQL);
  }

  List<byte @Nullable []> loadRows(long[] oids) {
    Map<Long, byte[]> payloads = new HashMap<>();
    try {
      PreparedStatement select = oids.length == 1 ? selectRow : selectRows;
      select.setObject(1, oids.length == 1 ? oids[0] : oids);
      try (ResultSet rows = select.executeQuery()) {
        while (rows.next()) {
          payloads.put(rows.getLong(1), rows.getBytes(2));
        }
      }
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
    List<byte @Nullable []> ordered = new ArrayList<>(oids.length);
    for (long oid : oids) {
      ordered.add(payloads.get(oid));
    }
    return ordered;
  }

  /** Returns false if one of the rows changed while this transaction waited for its lock. */
  boolean tryLockRows(Set<Long> oids) {
    try {
      lockRows.setObject(1, toArray(oids));
      lockRows.execute();
      return true;
    } catch (SQLException e) {
      requireConflict(e);
      return false;
    }
  }

  /** Returns the transaction's ID, or {@link PeerClient#CONFLICT}. */
  long commitWrites(Map<Long, byte[]> creates, Map<Long, byte[]> updates) {
    try {
      bindWrites(1, creates);
      bindWrites(3, updates);
      commit.execute();
      try (ResultSet rows = commit.getResultSet()) {
        rows.next();
        return rows.getLong(1);
      }
    } catch (SQLException e) {
      requireConflict(e);
      return PeerClient.CONFLICT;
    }
  }

  /** Sends nothing if the transaction has committed. */
  void endTransaction() {
    try {
      connection.rollback();
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  private void bindWrites(int firstParameter, Map<Long, byte[]> writes) throws SQLException {
    commit.setObject(firstParameter, toArray(writes.keySet()));
    commit.setObject(firstParameter + 1, writes.values().toArray(byte[][]::new));
  }

  private static long[] toArray(Set<Long> oids) {
    return oids.stream().mapToLong(Long::longValue).toArray();
  }

  private static void requireConflict(SQLException failure) {
    if (!String.valueOf(failure.getSQLState()).startsWith(ROLLBACK_STATE_CLASS)) {
      throw new IllegalStateException(failure);
    }
  }
}
