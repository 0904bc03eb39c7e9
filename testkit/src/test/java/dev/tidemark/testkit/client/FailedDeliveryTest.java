package dev.tidemark.testkit.client;

import static dev.tidemark.testkit.client.Texts.createText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.Change;
import dev.tidemark.client.InvalidationListener;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.cache.CacheLimits;
import dev.tidemark.client.cache.ObjectCache;
import dev.tidemark.client.cache.ObjectCaches;
import dev.tidemark.client.core.ClientCore;
import dev.tidemark.client.session.SessionObserver;
import dev.tidemark.client.session.SessionOptions;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.transport.socket.SocketTransport;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** An {@link OutOfMemoryError} ends the delivery of one batch, and then its log call. */
class FailedDeliveryTest implements SessionObserver {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final AtomicBoolean deliveryFails = new AtomicBoolean();
  private final AtomicBoolean logCallFails = new AtomicBoolean(true);

  private final AtomicBoolean laterBatchBeforeReset = new AtomicBoolean();
  private final CompletableFuture<Long> resetTid = new CompletableFuture<>();
  private volatile long undeliveredTid;

  @Test
  void sessionDoesNotContinueBehindAnUndeliveredBatch() {
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient writer = server.createClientBuilder().connect();
        ObjectCache cache = ObjectCaches.openInMemory(CacheLimits.ofCapacity(1 << 20));
        SocketTransport transport = new SocketTransport("test", 1)) {
      SessionOptions options =
          new SessionOptions(
              "test",
              "",
              List.of(server.getAddress()),
              null,
              false,
              TIMEOUT,
              TIMEOUT,
              TIMEOUT,
              TIMEOUT,
              TIMEOUT,
              Duration.ZERO);
      ClientCore core =
          new ClientCore(
              options, transport.createScheduler(), transport, new Random(1), cache, this);
      core.chooseSnapshot().join();
      deliveryFails.set(true);
      createText(writer, "undelivered");

      assertThat(resetTid).succeedsWithin(TIMEOUT);
      assertThat(resetTid.join()).isEqualTo(undeliveredTid);
      assertThat(laterBatchBeforeReset).isFalse();
      // This call runs after the restart, which fails all earlier ones.
      assertThat(core.chooseLatestSnapshot()).succeedsWithin(TIMEOUT);
    }
    assertThat(logCallFails).isFalse();
  }

  @Test
  void listenerGetsAGapForAnInterruptedBatch() {
    CompletableFuture<Long> gapTid = new CompletableFuture<>();
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient client = server.createClientBuilder().connect()) {
      long startTid =
          client.addListener(
              new InvalidationListener() {
                @Override
                public void onCommit(Change change) {
                  throw createError();
                }

                @Override
                public void onGap(long previousTid, long lastTid) {
                  gapTid.complete(lastTid);
                }

                @Override
                public void onReset(long cacheGeneration, long lastTid) {}
              });
      createText(client, "undelivered");

      assertThat(gapTid).succeedsWithin(TIMEOUT);
      assertThat(gapTid.join()).isGreaterThan(startTid);
    }
  }

  @Override
  public void onReset(long cacheGeneration, long lastTid) {
    if (undeliveredTid != 0) {
      resetTid.complete(lastTid);
    }
  }

  @Override
  public void onInvalidations(Invalidations batch) {
    if (undeliveredTid != 0 && !resetTid.isDone()) {
      laterBatchBeforeReset.set(true);
    }
    if (deliveryFails.getAndSet(false)) {
      undeliveredTid = batch.lastTid();
      throw createError();
    }
  }

  private OutOfMemoryError createError() {
    return new OutOfMemoryError() {
      @Override
      public String getMessage() {
        if (logCallFails.getAndSet(false)) {
          throw new OutOfMemoryError("injected into the log call");
        }
        return "injected into the delivery";
      }
    };
  }
}
