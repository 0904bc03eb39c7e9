package dev.tidemark.cli;

import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.ConflictSubject;
import dev.tidemark.objects.ObjectInspector;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.command.Table;
import dev.tidemark.server.commit.validation.ConflictStatistics.ContendedObject;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.transport.control.ControlClient;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The most contended objects that the primary has seen since it started. */
record ConflictReport(List<Row> conflicts) {
  /**
   * One object or map, with the key and the commit labels of its latest conflict.
   *
   * @param type the registered type name, or null unless it is an existing typed object
   * @param collection null unless it is a member or a map of a collection
   * @param key hexadecimal unless the map is an index
   */
  record Row(
      long oid,
      long conflictCount,
      @Nullable String type,
      @Nullable String collection,
      @Nullable String index,
      @Nullable String key,
      String loserLabel,
      String winnerLabel) {}

  static ConflictReport fetch(ControlClient primary, TidemarkClient client) {
    ContendedObject[] objects =
        Json.decode(
            primary.runCommand(ServerStatus.CONFLICTS_COMMAND, new byte[0]),
            ContendedObject[].class);
    ObjectInspector inspector = new ObjectInspector(client);
    try (ReadTransaction snapshot = client.beginLatest()) {
      return new ConflictReport(
          Stream.of(objects).map(object -> createRow(object, inspector, snapshot)).toList());
    }
  }

  String formatText() {
    Table table =
        new Table("OID", "CONFLICTS", "TYPE", "COLLECTION", "INDEX", "KEY", "LOSER", "WINNER");
    conflicts.forEach(
        row ->
            table.addRow(
                row.oid(),
                row.conflictCount(),
                row.type(),
                row.collection(),
                row.index(),
                row.key(),
                row.loserLabel(),
                row.winnerLabel()));
    return conflicts.isEmpty() ? "No conflicts since the primary started" : table.toString();
  }

  private static Row createRow(
      ContendedObject object, ObjectInspector inspector, ReadTransaction snapshot) {
    ConflictSubject map = inspector.findMapSubject(object.oid(), object.key());
    if (map != null) {
      return new Row(
          object.oid(),
          object.count(),
          null,
          map.collection(),
          map.index(),
          map.key(),
          object.loserLabel(),
          object.winnerLabel());
    }
    ObjectInspector.Description description =
        inspector.describeObject(snapshot.loadVersion(object.oid()));
    return new Row(
        object.oid(),
        object.count(),
        description == null ? null : description.type(),
        description == null ? null : description.collection(),
        null,
        object.key() == null ? null : "0x" + HexFormat.of().formatHex(object.key()),
        object.loserLabel(),
        object.winnerLabel());
  }
}
