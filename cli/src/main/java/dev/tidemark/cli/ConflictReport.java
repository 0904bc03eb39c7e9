package dev.tidemark.cli;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.command.Table;
import dev.tidemark.server.commit.validation.ConflictStatistics.ContendedObject;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.transport.control.ControlClient;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.dataformat.cbor.CBORMapper;

/** The most contended objects that the primary has seen since it started. */
record ConflictReport(List<Row> conflicts) {
  /**
   * One object, with the commit labels of its latest conflict.
   *
   * @param type the registered type name, or null unless it is an existing typed object
   */
  record Row(
      long oid, long conflictCount, @Nullable String type, String loserLabel, String winnerLabel) {}

  /** The self-described CBOR tag that starts a typed object, {@code [format, typeName, fields]}. */
  private static final byte[] TYPED_OBJECT_PREFIX = {(byte) 0xd9, (byte) 0xd9, (byte) 0xf7};

  static ConflictReport fetch(ControlClient primary) {
    ContendedObject[] objects =
        Json.decode(
            primary.runCommand(ServerStatus.CONFLICTS_COMMAND, new byte[0]),
            ContendedObject[].class);
    return new ConflictReport(
        Stream.of(objects)
            .map(
                object ->
                    new Row(
                        object.oid(),
                        object.count(),
                        fetchTypeName(primary, object.oid()),
                        object.loserLabel(),
                        object.winnerLabel()))
            .toList());
  }

  String formatText() {
    Table table = new Table("OID", "CONFLICTS", "TYPE", "LOSER", "WINNER");
    conflicts.forEach(
        row ->
            table.addRow(
                row.oid(), row.conflictCount(), row.type(), row.loserLabel(), row.winnerLabel()));
    return conflicts.isEmpty() ? "No conflicts since the primary started" : table.toString();
  }

  private static @Nullable String fetchTypeName(ControlClient server, long oid) {
    Load load = new Load(ServerStatus.fetch(server).lastTid(), new long[] {oid});
    byte[] envelope = server.call(load, Loaded.class).versions().getFirst().envelope();
    return envelope == null ? null : parseTypeName(Envelope.getData(Compression.expand(envelope)));
  }

  private static @Nullable String parseTypeName(byte[] data) {
    if (Arrays.mismatch(data, TYPED_OBJECT_PREFIX) != TYPED_OBJECT_PREFIX.length) {
      return null;
    }
    try (JsonParser parser = new CBORMapper().createParser(data)) {
      return parser.nextToken() == JsonToken.START_ARRAY
              && parser.nextToken() == JsonToken.VALUE_NUMBER_INT
          ? parser.nextStringValue()
          : null;
    } catch (JacksonException _) {
      return null;
    }
  }
}
