package dev.tidemark.client.core;

import java.util.function.Supplier;

/**
 * Where a session stands. Only {@link Serving} can hold a lease.
 *
 * <pre>
 * Disconnected --Hello--&gt; Verifying --Welcome--&gt; CatchingUp --Pong--&gt; Serving
 * a state with a link --closed, silent, or protocol violation--&gt; Disconnected
 * any state --close(), diverged history, or broken invariant--&gt; Stopped
 * </pre>
 */
sealed interface SessionState {
  sealed interface Linked extends SessionState {
    Link link();
  }

  record Disconnected() implements SessionState {}

  record Verifying(Link link) implements Linked {}

  record CatchingUp(Link link) implements Linked {}

  record Serving(Link link) implements Linked {}

  record Stopped(Supplier<RuntimeException> cause) implements SessionState {}
}
