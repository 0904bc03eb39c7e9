package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.GarbageReport;
import dev.tidemark.protocol.Message.CollectGarbage;
import dev.tidemark.protocol.Message.DescribeObjects;
import dev.tidemark.protocol.Message.GarbageStatus;
import dev.tidemark.protocol.Message.ObjectDescriptions;
import dev.tidemark.protocol.ObjectDescription;
import dev.tidemark.protocol.ObjectKind;
import java.util.ArrayList;
import java.util.List;

/** The fields of the messages that describe objects and collect garbage. */
final class MaintenanceCodec {
  private static final int DESCRIPTION_BYTES = 2 * Long.BYTES + 1 + Integer.BYTES;
  private static final ObjectKind[] KINDS = ObjectKind.values();
  private static final GarbageReport.Phase[] PHASES = GarbageReport.Phase.values();

  private MaintenanceCodec() {}

  static FieldWriter encodeRequest(CollectGarbage request, FieldWriter out) {
    GarbageOptions options = request.options();
    return out.putLong(request.runId())
        .putLong(options.snapshotTid())
        .putBoolean(options.dryRun())
        .putBoolean(options.importedReferencesVerified());
  }

  static CollectGarbage decodeRequest(FieldReader in) {
    return new CollectGarbage(
        in.getLong(), new GarbageOptions(in.getLong(), in.getBoolean(), in.getBoolean()));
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
