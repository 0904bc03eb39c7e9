package dev.tidemark.client;

import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Commits cannot be undone, and a retry would not change that. Nothing was saved. */
public final class UndoRefusedException extends TidemarkException {
  private static final int MAX_NAMED_COUNT = 20;

  private final long[] oids;

  /** The message is {@code reason}, followed by the first of {@code oids}. */
  public UndoRefusedException(String reason, long... oids) {
    super("Cannot undo: " + reason + formatOids(oids));
    this.oids = oids.clone();
  }

  /** Returns all objects, and roots of maps, that prevent the undo for this reason. */
  public long[] getOids() {
    return oids.clone();
  }

  private static String formatOids(long[] oids) {
    if (oids.length == 0) {
      return "";
    }
    String names =
        LongStream.of(oids)
            .limit(MAX_NAMED_COUNT)
            .mapToObj(Long::toString)
            .collect(Collectors.joining(", "));
    return (oids.length == 1 ? ". OID: " : ". OIDs: ")
        + names
        + (oids.length > MAX_NAMED_COUNT
            ? " and %s more".formatted(oids.length - MAX_NAMED_COUNT)
            : "");
  }
}
