package dev.tidemark.server.session;

import dev.tidemark.base.concurrent.Scheduler;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Sends invalidations to those clients of one event loop, which owns it, that no reply has brought
 * them to. A socket write costs about 10 microseconds, so each client gets at most about one in an
 * interval. The interval grows with the server's clients, up to {@code network.max_fan_out_delay}.
 *
 * <p>Each client has its own deadline, one interval after its stream last advanced. A busy client
 * therefore costs no write at all, and the others' writes are spread over the interval.
 */
final class FanOut {
  private static final long INTERVAL_PER_CLIENT_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

  /** Clients that are due within this fraction of the interval share one wake-up of the loop. */
  private static final int EARLY_DIVISOR = 4;

  /** A client's stream advanced at {@code nanos}, when {@code lastTid} was published. */
  private record Advance(long nanos, long lastTid) {}

  private final Scheduler scheduler;
  private final SessionContext context;
  private final JobQueue jobs;
  private final LongConsumer onIdle;

  /** Oldest first, and so in the order of both deadlines and TIDs. */
  private final SequencedMap<ClientSession, Advance> advances = new LinkedHashMap<>();

  private boolean running;

  /** {@code onIdle} must have {@link #start} called once a TID above its argument is published. */
  FanOut(Scheduler scheduler, SessionContext context, JobQueue jobs, LongConsumer onIdle) {
    this.scheduler = scheduler;
    this.context = context;
    this.jobs = jobs;
    this.onIdle = onIdle;
  }

  /** Notes that the cursor of {@code client} is about to send everything that is published. */
  void recordAdvance(ClientSession client, long nowNanos) {
    advances.putLast(client, new Advance(nowNanos, context.tail().getLastTid()));
  }

  void remove(ClientSession client) {
    advances.remove(client);
  }

  void start() {
    if (!running) {
      running = true;
      flushNextClient();
    }
  }

  private void flushNextClient() {
    long lastTid = context.tail().getLastTid();
    Map.Entry<ClientSession, Advance> oldest = advances.firstEntry();
    if (oldest == null || oldest.getValue().lastTid() >= lastTid) {
      running = false;
      onIdle.accept(lastTid);
      return;
    }
    long intervalNanos =
        Math.min(
            context.clientCount().get() * INTERVAL_PER_CLIENT_NANOS,
            context.settings().maxFanOutDelay().toNanos());
    long remainingNanos = oldest.getValue().nanos() + intervalNanos - scheduler.getNanos();
    if (remainingNanos > intervalNanos / EARLY_DIVISOR) {
      scheduler.schedule(remainingNanos, this::flushNextClient);
    } else {
      jobs.addStep(JobQueue.Kind.FAN_OUT, this::flushNextClient);
      oldest.getKey().flushStream();
    }
  }
}
