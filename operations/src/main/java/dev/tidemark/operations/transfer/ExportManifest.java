package dev.tidemark.operations.transfer;

import dev.tidemark.operations.archive.Archive;
import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.protocol.HistoryPosition;
import java.io.IOException;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The manifest of an export. It is complete when its parts cover the OIDs below {@code nextOid},
 * all at the TID of {@code position}.
 */
public record ExportManifest(
    String format, HistoryPosition position, long nextOid, List<Part> parts) {
  public static final String FORMAT = "tidemark-export/3";
  private static final int VERSION_1_OIDS_PER_PART = 32_768;

  /** The objects from the preceding part's {@code endOid}, or 0, to below this {@code endOid}. */
  public record Part(long snapshotTid, long endOid, long objectCount, ArchiveFile file) {}

  public static ExportManifest readFrom(Archive archive) throws IOException {
    return archive.readManifest(ExportManifest.class, FORMAT, ExportManifest::addEndOids);
  }

  private static void addEndOids(ObjectNode fields) {
    long endOid = 0;
    for (JsonNode part : fields.path("parts")) {
      endOid += VERSION_1_OIDS_PER_PART;
      if (part instanceof ObjectNode partFields && !partFields.has("endOid")) {
        partFields.put("endOid", Math.min(endOid, fields.path("nextOid").asLong(0)));
      }
    }
  }

  boolean isComplete() {
    return !parts.isEmpty()
        && parts.getLast().endOid() == nextOid
        && parts.stream().allMatch(part -> part.snapshotTid() == position.tid());
  }
}
