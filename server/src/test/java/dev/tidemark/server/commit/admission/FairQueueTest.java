package dev.tidemark.server.commit.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.server.ManualScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When the queue sheds load. One item is served in each millisecond. */
class FairQueueTest {
  private record Request(FlowKey flow, long enqueueNanos) {}

  private final ManualScheduler scheduler = new ManualScheduler();
  private final AdmissionStatistics statistics = new AdmissionStatistics();
  private final List<Request> shedRequests = new ArrayList<>();
  private final FairQueue<Request, String> queue =
      new FairQueue<>(scheduler, new ServiceClock(0), statistics, () -> "", this::recordShed);
  private long maxWaitNanos;
  private long requestCount;

  @Test
  void overloadByManyClientsIsShedWithinHalfASecondAndEndsWithIt() {
    int servedCount = 0;
    for (int millis = 0; millis < 5_000; millis++) {
      for (int index = 0; index < 3; index++) {
        addRequests(createFlow(requestCount % 50), 1);
      }
      servedCount += serveFor(1);
    }
    assertThat(servedCount).isEqualTo(5_000);
    assertThat(shedRequests).hasSizeGreaterThan(8_000);

    serveFor(1_000);

    assertThat(maxWaitNanos).isLessThan(Duration.ofMillis(500).toNanos());
    assertThat(statistics.queuedCount).hasValue(0);
  }

  @Test
  void fewClientsWaitBehindTheirOwnBacklogs() {
    for (int clientId = 1; clientId < LoadShedding.MIN_DELAYED_CLIENTS; clientId++) {
      addRequests(createFlow(clientId), 500);
    }

    assertThat(serveFor(5_000)).isEqualTo(3_500);
  }

  @Test
  void pauseOfTheServiceShedsNothing() {
    for (int clientId = 0; clientId < 100; clientId++) {
      addRequests(createFlow(clientId), 2);
    }
    scheduler.runFor(Duration.ofSeconds(5));

    assertThat(serveFor(1_000)).isEqualTo(200);
  }

  @Test
  void batchJobsAndLockHoldersAreNeverShed() {
    for (int clientId = 0; clientId < 20; clientId++) {
      addRequests(createFlow(clientId), 100);
      addRequests(createFlow(clientId).toLockHolder(), 100);
      addRequests(new FlowKey(clientId, true, false, false), 100);
    }
    serveFor(6_000);

    assertThat(shedRequests).isNotEmpty().allMatch(request -> request.flow().isSheddable());
    assertThat(statistics.queuedCount).hasValue(0);
  }

  private void addRequests(FlowKey flow, int count) {
    for (int index = 0; index < count; index++) {
      requestCount++;
      queue.addItem(flow, 25, new Request(flow, scheduler.getNanos()), scheduler.getNanos());
    }
  }

  private int serveFor(int millis) {
    int servedCount = 0;
    for (int step = 0; step < millis; step++) {
      scheduler.runFor(Duration.ofMillis(1));
      if (queue.hasReadyFlow()) {
        recordWait(queue.serveFlow(queue.getReadyFlows().iterator().next(), scheduler.getNanos()));
        servedCount++;
      }
    }
    return servedCount;
  }

  private void recordShed(Request request, Refused refusal) {
    assertThat(refusal.code()).isEqualTo(ErrorCode.QUEUE_TIMEOUT);
    assertThat(refusal.retryAfterMillis()).isPositive();
    shedRequests.add(request);
    recordWait(request);
  }

  private void recordWait(Request request) {
    maxWaitNanos = Math.max(maxWaitNanos, scheduler.getNanos() - request.enqueueNanos());
  }

  private static FlowKey createFlow(long clientId) {
    return new FlowKey(clientId, false, false, false);
  }
}
