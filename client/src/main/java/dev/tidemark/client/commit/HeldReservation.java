package dev.tidemark.client.commit;

import dev.tidemark.client.session.Link;
import dev.tidemark.client.session.LockRequests;
import dev.tidemark.client.session.Operation;
import dev.tidemark.client.session.ProtocolViolation;
import dev.tidemark.client.session.Session;
import dev.tidemark.client.session.UnnamedVersions;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Fetched;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.RenewReservation;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Reserved;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A reservation, from its request until its release. Its state is confined to the session's
 * scheduler, and any thread may call the public methods.
 *
 * <p>The grant follows the invalidations that precede it (I6), and renewals need a lease. So a
 * client that is dead, cut off or behind does not renew, and delays others by one period at most.
 */
public final class HeldReservation {
  private static final int RENEWALS_PER_PERIOD = 4;

  private final Session session;
  private final Acquisition acquisition;
  private final Renewal renewal = new Renewal();
  private volatile long id;
  private volatile boolean timedOut;
  private boolean ended;

  /** {@code requestFactory} gets the reservation's ID. */
  public HeldReservation(Session session, LongFunction<Reserve> requestFactory, boolean batch) {
    this.session = session;
    this.acquisition = new Acquisition(requestFactory, batch);
  }

  /** Completes once the reservation is held and the watermark has reached its grant. */
  public CompletableFuture<Reserved> getGrant() {
    return acquisition.result;
  }

  /** Returns the ID by which a vote consumes it. Valid once it is granted. */
  public long getId() {
    return id;
  }

  /** Stops renewing, and releases the reservation unless a vote has {@code consumed} it. */
  public void end(boolean consumed) {
    session.execute(() -> endOnScheduler(consumed));
  }

  /** Releases it after {@code delayNanos} if {@code condition} then holds on the scheduler. */
  public void releaseAfter(long delayNanos, BooleanSupplier condition) {
    Runnable release =
        () -> {
          if (!ended && condition.getAsBoolean()) {
            timedOut = true;
            endOnScheduler(false);
          }
        };
    session.execute(() -> session.schedule(delayNanos, release));
  }

  /** Returns whether {@link #releaseAfter} has released it. */
  public boolean hasTimedOut() {
    return timedOut;
  }

  public Operation<Reserved> getAcquisition() {
    return acquisition;
  }

  private void endOnScheduler(boolean consumed) {
    if (!ended && !consumed) {
      sendRelease();
    }
    ended = true;
    session.operations.remove(acquisition);
    acquisition.result.cancel(false);
  }

  /** A release that is lost is harmless, because reservations expire. */
  private void sendRelease() {
    Link link = session.getServingLink();
    if (link != null && id != 0) {
      link.sendAndForget(Reserve.createRelease(id));
    }
  }

  /** Does not wait for the previous reply, which may be queued behind the holder's own loads. */
  private void scheduleRenewal(long intervalNanos) {
    session.schedule(
        intervalNanos,
        () -> {
          if (ended) {
            return;
          }
          Link link = session.getServingLink();
          if (link != null) {
            link.sendRequest(new RenewReservation(id), renewal);
          }
          scheduleRenewal(intervalNanos);
        });
  }

  private final class Acquisition extends Operation<Reserved> implements Link.ReplyHandler {
    private final LongFunction<Reserve> requestFactory;
    private final boolean batch;
    private @Nullable Link link;

    Acquisition(LongFunction<Reserve> requestFactory, boolean batch) {
      super(
          HeldReservation.this.session, HeldReservation.this.session.options.unavailableTimeout());
      this.requestFactory = requestFactory;
      this.batch = batch;
    }

    @Override
    public void start(Link servingLink) {
      link = servingLink;
      id = id != 0 ? id : session.random.nextLong(1, Long.MAX_VALUE);
      long requestId = servingLink.sendRequest(requestFactory.apply(id), this);
      servingLink.lockWaits.addRequest(requestId, () -> new RenewReservation(id), this);
    }

    @Override
    public LockRequests.Kind getLockRequestKind() {
      return batch ? LockRequests.Kind.BATCH : LockRequests.Kind.RESERVATION;
    }

    @Override
    public boolean onReply(Message reply) {
      switch (reply) {
        // The release has overtaken the request, or will follow the timeout.
        case Reserved _ when result.isDone() -> sendRelease();
        case Reserved grant -> {
          scheduleRenewal(
              TimeUnit.MILLISECONDS.toNanos(
                  Math.max(1, grant.periodMillis() / RENEWALS_PER_PERIOD)));
          complete(grant);
        }
        case Fetched current -> {
          UnnamedVersions.install(
              session, Objects.requireNonNull(link), current.publishedTid(), current.versions());
          return false;
        }
        case Refused refused -> handleRefusal(refused);
        default -> throw new ProtocolViolation(reply);
      }
      return true;
    }

    @Override
    public void onLinkLost() {
      restart();
    }
  }

  private final class Renewal implements Link.ReplyHandler {
    @Override
    public boolean onReply(Message reply) {
      ended |= reply instanceof Refused refused && refused.code() == ErrorCode.VOTE_EXPIRED;
      return true;
    }

    @Override
    public void onLinkLost() {}
  }
}
