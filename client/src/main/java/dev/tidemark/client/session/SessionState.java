package dev.tidemark.client.session;

import dev.tidemark.transport.discovery.ClusterSurvey;
import java.util.function.Supplier;

/**
 * Where a session stands. Only {@link Serving} can hold a lease.
 *
 * <pre>
 * Disconnected --Hello--&gt; Verifying --Welcome--&gt; CatchingUp --Pong--&gt; Serving
 * Disconnected --the cluster is in doubt--&gt; Surveying --&gt; Verifying or Disconnected
 * a state with a link --closed, silent, or protocol violation--&gt; Disconnected
 * any state --OutOfMemoryError--&gt; Disconnected, with an empty cache
 * any state --close(), diverged history, or broken invariant--&gt; Stopped
 * </pre>
 */
sealed interface SessionState {
  sealed interface Linked extends SessionState {
    Link link();
  }

  record Disconnected() implements SessionState {}

  record Surveying(ClusterSurvey survey) implements SessionState {}

  record Verifying(Link link) implements Linked {}

  record CatchingUp(Link link) implements Linked {}

  record Serving(Link link) implements Linked {}

  record Stopped(Supplier<RuntimeException> cause) implements SessionState {}
}
