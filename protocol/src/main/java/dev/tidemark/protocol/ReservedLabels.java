package dev.tidemark.protocol;

import java.util.Set;

/** The labels of commits that undo and garbage collection treat specially. */
public final class ReservedLabels {
  private static final Set<String> PRIMARY_LABELS =
      Set.of(GarbageOptions.LABEL, Message.StoreAccessPolicy.LABEL, MapLabels.HANDOVER);

  private static final Set<String> MAINTENANCE_LABELS =
      Set.of(BlobManifest.LABEL, GarbageOptions.REFERENCES_LABEL, MapLabels.INDEX_BATCH);

  private ReservedLabels() {}

  /** Returns whether only the primary's own commits may have {@code label}. */
  public static boolean isPrimaryLabel(String label) {
    return PRIMARY_LABELS.contains(label);
  }

  /** Returns whether {@code label} belongs to work that needs the right to write everything. */
  public static boolean isMaintenanceLabel(String label) {
    return MAINTENANCE_LABELS.contains(label);
  }
}
