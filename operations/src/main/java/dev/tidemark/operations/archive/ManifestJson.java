package dev.tidemark.operations.archive;

import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The JSON of a manifest. Its field {@code crc32c} covers the compact JSON of the others. */
public final class ManifestJson {
  private static final String CHECKSUM_FIELD = "crc32c";
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(SerializationFeature.INDENT_OUTPUT)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .changeDefaultNullHandling(_ -> CborRecords.REJECT_NULLS)
          .build();

  private final String location;
  private final ObjectNode fields;
  private final boolean hasChecksum;

  /** Parses {@code content}, and verifies its checksum. {@code location} names it in messages. */
  public ManifestJson(byte[] content, String location) {
    this.location = location;
    try {
      if (!(JSON.readTree(content) instanceof ObjectNode parsed)) {
        throw createDamageError("it is not a JSON object");
      }
      fields = parsed;
      JsonNode checksum = fields.remove(CHECKSUM_FIELD);
      hasChecksum = checksum != null;
      if (checksum != null && checksum.asLong(-1) != computeChecksum(fields)) {
        throw createDamageError("it fails its checksum");
      }
    } catch (JacksonException invalid) {
      throw createDamageError(invalid.getOriginalMessage());
    }
  }

  public static byte[] encode(Object manifest) {
    ObjectNode fields = JSON.valueToTree(manifest);
    return JSON.writeValueAsBytes(fields.put(CHECKSUM_FIELD, computeChecksum(fields)));
  }

  /** Gives the field {@code name} the text {@code value} if the manifest lacks it. */
  public ManifestJson addDefault(String name, String value) {
    fields.putIfAbsent(name, fields.stringNode(value));
    return this;
  }

  public String getFormat() {
    return fields.path("format").asString("");
  }

  /**
   * Decodes a manifest of {@code currentFormat}, or of an earlier version. Only version 1 has no
   * checksum.
   *
   * @param migration adds the current fields that a manifest of an earlier version lacks
   */
  public <M> M decode(Class<M> type, String currentFormat, Consumer<ObjectNode> migration) {
    int versionIndex = currentFormat.indexOf('/') + 1;
    List<String> knownFormats =
        IntStream.rangeClosed(1, Integer.parseInt(currentFormat.substring(versionIndex)))
            .mapToObj(version -> currentFormat.substring(0, versionIndex) + version)
            .toList();
    String format = getFormat();
    if (!hasChecksum && knownFormats.indexOf(format) > 0) {
      throw createDamageError("it fails its checksum");
    }
    if (!knownFormats.contains(format)) {
      throw new CommandException(
          ExitCode.USAGE,
          "%s has the format '%s'; expected '%s'".formatted(location, format, currentFormat));
    }
    try {
      ObjectNode migrated = fields.deepCopy();
      if (!format.equals(currentFormat)) {
        migration.accept(migrated);
      }
      return JSON.treeToValue(migrated.put("format", currentFormat), type);
    } catch (JacksonException invalid) {
      throw createDamageError(invalid.getOriginalMessage());
    }
  }

  private static long computeChecksum(ObjectNode fields) {
    CRC32C crc = new CRC32C();
    crc.update(JSON.writer().without(SerializationFeature.INDENT_OUTPUT).writeValueAsBytes(fields));
    return crc.getValue();
  }

  private CommandException createDamageError(String reason) {
    return new CommandException(ExitCode.CORRUPTION, location + " is damaged: " + reason);
  }
}
