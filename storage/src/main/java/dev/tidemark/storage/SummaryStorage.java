package dev.tidemark.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Holds the serialized OID sets of {@link SummaryTiers}. Thread-safe. */
interface SummaryStorage {
  List<SummaryRange> listRanges();

  /** Stores a set durably. */
  void writeParts(SummaryRange range, List<byte[]> parts);

  /** Returns null if the set is deleted or damaged. */
  @Nullable List<byte[]> readParts(SummaryRange range);

  void deleteRange(SummaryRange range);
}
