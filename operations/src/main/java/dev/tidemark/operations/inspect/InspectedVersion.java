package dev.tidemark.operations.inspect;

import dev.tidemark.client.CommitDetails;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.objects.ObjectInspector;
import dev.tidemark.server.command.Text;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * One version in the output of {@code inspect}.
 *
 * @param writer like {@code clientName} and {@code label}, empty if the commit is not retained
 * @param data null for a delete
 * @param value null unless the data is CBOR
 * @param description null unless it is a typed object
 */
record InspectedVersion(
    long oid,
    long tid,
    String time,
    String writer,
    String clientName,
    String label,
    long[] references,
    byte @Nullable [] data,
    @Nullable JsonNode value,
    ObjectInspector.@Nullable Description description) {
  private static final byte[] CBOR_MAGIC = HexFormat.of().parseHex("d9d9f7");

  static InspectedVersion create(
      ObjectVersion version,
      String time,
      @Nullable CommitDetails commit,
      ObjectInspector.@Nullable Description description) {
    byte[] data = version.data();
    return new InspectedVersion(
        version.oid(),
        version.startTid(),
        time,
        commit == null ? "" : commit.writer(),
        commit == null ? "" : commit.clientName(),
        commit == null ? "" : commit.label(),
        version.referencedOids(),
        data,
        data == null ? null : decodeCbor(data),
        description);
  }

  String formatHeading() {
    StringBuilder heading = new StringBuilder("TID " + tid + " (" + time + "): ");
    if (data == null) {
      heading.append("deleted");
    } else if (description == null) {
      heading.append(data.length + " bytes, references " + Arrays.toString(references));
    } else {
      heading.append(description.type());
      heading.append(description.collection() == null ? "" : " in " + description.collection());
      heading.append(", " + data.length + " bytes");
    }
    heading.append(writer.isEmpty() ? "" : "; certificate " + writer);
    heading.append(clientName.isEmpty() ? "" : "; client " + clientName);
    heading.append(label.isEmpty() ? "" : "; label " + label);
    return Text.escape(heading.toString());
  }

  /** Returns the fields of a typed object, or else its whole content as one value. */
  Map<String, String> listValues() {
    if (description != null) {
      return description.fields();
    }
    if (data == null) {
      return Map.of();
    }
    return value != null
        ? Map.of("value", value.toString())
        : Map.of("data", ObjectInspector.formatBytes(data));
  }

  /** Almost any bytes start like CBOR, so a value needs the magic tag or must be a container. */
  private static @Nullable JsonNode decodeCbor(byte[] data) {
    try {
      JsonNode value = CBORMapper.shared().readTree(data);
      return value.isContainer() || Arrays.mismatch(data, CBOR_MAGIC) == CBOR_MAGIC.length
          ? value
          : null;
    } catch (JacksonException _) {
      return null;
    }
  }
}
