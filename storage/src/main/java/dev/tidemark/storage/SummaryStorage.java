package dev.tidemark.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Holds the serialized OID sets of {@link SummaryTiers}. Thread-safe. */
interface SummaryStorage {
  /** One part of a stored set. Its OIDs are below the first OID of the next part. */
  interface StoredPart {
    long getFirstOid();

    /** Returns null if the set is deleted or damaged. */
    byte @Nullable [] readBytes();
  }

  List<SummaryRange> listRanges();

  /** Stores a set durably. {@code parts} are disjoint, and in ascending OID order. */
  void writeParts(SummaryRange range, List<byte[]> parts);

  /** Returns null if the set is deleted or damaged. */
  @Nullable List<StoredPart> listParts(SummaryRange range);

  void deleteRange(SummaryRange range);
}
