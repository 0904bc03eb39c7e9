package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.GarbageReport;
import dev.tidemark.protocol.Message.CollectGarbage;
import dev.tidemark.protocol.Message.DescribeObjects;
import dev.tidemark.protocol.Message.GarbageStatus;
import dev.tidemark.protocol.Message.ObjectDescriptions;
import dev.tidemark.protocol.ObjectDescription;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.wire.TaggedFields.Tag;
import java.util.ArrayList;
import java.util.List;

/** The fields of the messages that describe objects and collect garbage. */
final class MaintenanceCodec {
  private static final int DESCRIPTION_BYTES = 2 * Long.BYTES + 1 + Integer.BYTES;
  private static final ObjectKind[] KINDS = ObjectKind.values();
  private static final GarbageReport.Phase[] PHASES = GarbageReport.Phase.values();
  private static final long ACCEPTS_LATER_SNAPSHOT = 1;
  private static final long IGNORES_ZODB_STATE = 2;
  private static final long BLOBS_ONLY = 4;

  /**
   * Cancels the field {@code dryRun}. A server of release 0.4 drops the flags, and must not collect
   * everything in place of {@link #BLOBS_ONLY}, so that request reaches it as a dry run.
   */
  private static final long DELETES_BLOBS = 8;

  private MaintenanceCodec() {}

  static FieldWriter encodeRequest(CollectGarbage request, FieldWriter out) {
    GarbageOptions options = request.options();
    out.putLong(request.runId())
        .putLong(options.snapshotTid())
        .putBoolean(options.dryRun() || options.blobsOnly())
        .putBoolean(options.importedReferencesVerified());
    TaggedFields.putLong(
        out,
        Tag.GARBAGE_FLAGS,
        (options.acceptsLaterSnapshot() ? ACCEPTS_LATER_SNAPSHOT : 0)
            | (options.ignoresZodbState() ? IGNORES_ZODB_STATE : 0)
            | (options.blobsOnly() ? BLOBS_ONLY : 0)
            | (options.blobsOnly() && !options.dryRun() ? DELETES_BLOBS : 0),
        getDefaultFlags(options.importedReferencesVerified()));
    return out;
  }

  static CollectGarbage decodeRequest(FieldReader in) {
    long runId = in.getLong();
    long snapshotTid = in.getLong();
    boolean dryRun = in.getBoolean();
    boolean verified = in.getBoolean();
    long flags = TaggedFields.read(in).getLong(Tag.GARBAGE_FLAGS, getDefaultFlags(verified));
    return new CollectGarbage(
        runId,
        new GarbageOptions(
            snapshotTid,
            dryRun && (flags & DELETES_BLOBS) == 0,
            verified,
            (flags & ACCEPTS_LATER_SNAPSHOT) != 0,
            (flags & IGNORES_ZODB_STATE) != 0,
            (flags & BLOBS_ONLY) != 0));
  }

  /** The agent of release 0.4 sends no flags, and its packs have verified the references. */
  private static long getDefaultFlags(boolean importedReferencesVerified) {
    return importedReferencesVerified ? ACCEPTS_LATER_SNAPSHOT | IGNORES_ZODB_STATE : 0;
  }

  static FieldWriter encodeStatus(GarbageStatus status, FieldWriter out) {
    GarbageReport report = status.report();
    return out.putEnum(report.phase())
        .putLong(report.snapshotTid())
        .putLong(report.objectCount())
        .putLong(report.tracedCount())
        .putLong(report.garbageCount())
        .putLong(report.garbageBytes())
        .putLong(report.sweptCount())
        .putLong(status.requiredTid());
  }

  static GarbageStatus decodeStatus(FieldReader in) {
    return new GarbageStatus(
        new GarbageReport(
            in.getEnum(PHASES),
            in.getLong(),
            in.getLong(),
            in.getLong(),
            in.getLong(),
            in.getLong(),
            in.getLong()),
        in.getLong());
  }

  static FieldWriter encodeDescriptions(ObjectDescriptions reply, FieldWriter out) {
    out.putInt(reply.objects().size());
    for (ObjectDescription object : reply.objects()) {
      out.putLong(object.oid()).putLong(object.startTid());
      out.putEnum(object.kind()).putInt(object.storedBytes());
    }
    return out;
  }

  static ObjectDescriptions decodeDescriptions(FieldReader in) {
    int count = in.getCount(DESCRIPTION_BYTES, DescribeObjects.MAX_OIDS);
    List<ObjectDescription> objects = new ArrayList<>(count);
    while (objects.size() < count) {
      objects.add(
          new ObjectDescription(in.getLong(), in.getLong(), in.getEnum(KINDS), in.getInt()));
    }
    return new ObjectDescriptions(objects);
  }
}
