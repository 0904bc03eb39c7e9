package dev.tidemark.server.session;

import dev.tidemark.protocol.transport.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Lets the cursors of one event loop, which owns it, catch up in turns of one batch. A pause as
 * long as the turn follows each, so catch-up gets half of the loop however many clients are behind,
 * and a live request waits for one turn at most. Each cursor queues at most one turn.
 */
final class CatchUpPacer {
  private final Scheduler scheduler;
  private final Queue<Runnable> turns = new ArrayDeque<>();
  private boolean turnScheduled;

  CatchUpPacer(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void addTurn(Runnable turn) {
    turns.add(turn);
    if (!turnScheduled) {
      turnScheduled = true;
      scheduler.execute(this::runTurn);
    }
  }

  private void runTurn() {
    Runnable turn = turns.poll();
    turnScheduled = turn != null;
    if (turn != null) {
      long startNanos = scheduler.getNanos();
      turn.run();
      scheduler.schedule(scheduler.getNanos() - startNanos, this::runTurn);
    }
  }
}
