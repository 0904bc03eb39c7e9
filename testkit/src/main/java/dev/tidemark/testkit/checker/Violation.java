package dev.tidemark.testkit.checker;

/** One broken promise. */
public record Violation(Kind kind, String description) {
  /** History files carry the ordinal: append only. */
  public enum Kind {
    LOST_COMMIT("P1"),
    CORRUPT_PAYLOAD("P1"),
    STALE_READ("P2"),
    TORN_SNAPSHOT("P2"),
    TID_ORDER("P2"),
    MISSED_OWN_COMMIT("P3"),
    MISSED_INVALIDATION("P3"),
    LOST_UPDATE("P4"),
    READ_WHILE_DISCONNECTED("P5"),
    STALE_SNAPSHOT("P6"),
    WRONG_OUTCOME("P7"),
    UNRESOLVED_OUTCOME("P7");

    private final String promise;

    Kind(String promise) {
      this.promise = promise;
    }
  }

  @Override
  public String toString() {
    return kind.promise + " " + kind + ": " + description;
  }
}
