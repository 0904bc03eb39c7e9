package dev.tidemark.replication.microraft;

/** Whether each of the last five health checks showed a symptom. One stall confirms nothing. */
final class Symptom {
  private static final int HISTORY_MASK = 0b11111;
  private static final int CONFIRMING_CHECK_COUNT = 3;

  private int history;

  void recordCheck(boolean present) {
    history = (history << 1 | (present ? 1 : 0)) & HISTORY_MASK;
  }

  boolean isConfirmed() {
    return Integer.bitCount(history) >= CONFIRMING_CHECK_COUNT;
  }

  void clearHistory() {
    history = 0;
  }
}
