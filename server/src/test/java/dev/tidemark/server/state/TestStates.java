package dev.tidemark.server.state;

import dev.tidemark.replication.LogPosition;

/** States for the tests of other packages. */
public final class TestStates {
  private TestStates() {}

  /** Returns a copy of {@code state} at {@code position}. */
  public static ReplicatedState moveTo(ReplicatedState state, LogPosition position) {
    ReplicatedState moved = state.copy();
    moved.position = position;
    return moved;
  }
}
