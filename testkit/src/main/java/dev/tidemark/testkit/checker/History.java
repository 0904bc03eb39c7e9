package dev.tidemark.testkit.checker;

import java.util.List;
import java.util.function.Consumer;

/** The events of one client instance, in any order. */
public interface History {
  String getName();

  /** Names the monotonic clock. Only histories with the same ID have directly comparable times. */
  String getClockId();

  /** Passes every event to {@code consumer}. The checker calls it several times. */
  void forEachEvent(Consumer<HistoryEvent> consumer);

  /** Returns a history that is held in memory. */
  static History of(String name, String clockId, List<? extends HistoryEvent> events) {
    return new History() {
      @Override
      public String getName() {
        return name;
      }

      @Override
      public String getClockId() {
        return clockId;
      }

      @Override
      public void forEachEvent(Consumer<HistoryEvent> consumer) {
        events.forEach(consumer);
      }
    };
  }
}
