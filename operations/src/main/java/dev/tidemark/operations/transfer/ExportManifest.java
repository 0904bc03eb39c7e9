package dev.tidemark.operations.transfer;

import dev.tidemark.operations.archive.Archive;
import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Limits;
import dev.tidemark.server.access.AccessPolicy;
import dev.tidemark.server.command.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The manifest of an export. It is complete when its parts cover the OIDs below {@code nextOid},
 * all at the TID of {@code position}.
 *
 * @param accessPolicy the JSON of the {@link AccessPolicy}; empty if the database has none
 * @param clientState the object {@link Limits#CLIENT_STATE_OID} in hexadecimal; empty if it is
 *     absent
 */
public record ExportManifest(
    String format,
    HistoryPosition position,
    long nextOid,
    List<Part> parts,
    String accessPolicy,
    String clientState) {
  public static final String FORMAT = "tidemark-export/3";
  private static final int VERSION_1_OIDS_PER_PART = 32_768;

  /**
   * The objects from the preceding part's {@code endOid}, or 0, to below this {@code endOid}.
   *
   * @param maxObjectBytes the size of its largest object in memory, or 0 if that is unknown
   * @param nodeDigest see {@link NodeDigest}; 0 if it has no node with its kind
   */
  public record Part(
      long snapshotTid,
      long endOid,
      long objectCount,
      ArchiveFile file,
      long maxObjectBytes,
      long nodeDigest) {}

  /** The fields of version 2, by which the marker of an unfinished import names its export. */
  private record Identity(
      String format, HistoryPosition position, long nextOid, List<PartIdentity> parts) {}

  private record PartIdentity(long snapshotTid, long endOid, long objectCount, ArchiveFile file) {}

  /** Creates the manifest of a database without an access policy and a client's state. */
  public ExportManifest(String format, HistoryPosition position, long nextOid, List<Part> parts) {
    this(format, position, nextOid, parts, "", "");
  }

  public static ExportManifest readFrom(Archive archive) throws IOException {
    return archive
        .readManifest()
        // Release 0.4 omits these fields, and ignores them.
        .addDefault("accessPolicy", "")
        .addDefault("clientState", "")
        .decode(ExportManifest.class, FORMAT, ExportManifest::addMissingFields);
  }

  private static void addMissingFields(ObjectNode fields) {
    long endOid = 0;
    for (JsonNode part : fields.path("parts")) {
      endOid += VERSION_1_OIDS_PER_PART;
      if (part instanceof ObjectNode partFields) {
        partFields.putIfAbsent(
            "endOid", fields.numberNode(Math.min(endOid, fields.path("nextOid").asLong(0))));
        partFields.put("maxObjectBytes", 0).put("nodeDigest", 0);
      }
    }
  }

  Optional<AccessPolicy> findAccessPolicy() {
    return accessPolicy.isEmpty()
        ? Optional.empty()
        : Optional.of(AccessPolicy.decode(accessPolicy.getBytes(StandardCharsets.UTF_8)));
  }

  Optional<byte[]> findClientState() {
    return clientState.isEmpty()
        ? Optional.empty()
        : Optional.of(HexFormat.of().parseHex(clientState));
  }

  boolean isComplete() {
    return !parts.isEmpty()
        && parts.getLast().endOid() == nextOid
        && parts.stream().allMatch(part -> part.snapshotTid() == position.tid());
  }

  UUID computeId() {
    List<PartIdentity> identities =
        parts.stream()
            .map(
                part ->
                    new PartIdentity(part.snapshotTid, part.endOid, part.objectCount, part.file))
            .toList();
    return UUID.nameUUIDFromBytes(
        Json.encode(new Identity("tidemark-export/2", position, nextOid, identities)));
  }
}
