package dev.tidemark.client.core;

import dev.tidemark.protocol.transport.Scheduler;
import java.util.concurrent.CompletableFuture;

/** A result that its waiter can read from the socket itself, as can those of dependent stages. */
public final class ReplyFuture<T> extends CompletableFuture<T> {
  private final Scheduler scheduler;

  ReplyFuture(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** See {@link Scheduler#pollUntilDone}. */
  public void pollUntilDone(boolean durable) {
    scheduler.pollUntilDone(this, durable);
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new ReplyFuture<>(scheduler);
  }
}
