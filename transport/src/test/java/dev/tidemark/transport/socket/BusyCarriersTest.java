package dev.tidemark.transport.socket;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.base.concurrent.SpinLock;
import dev.tidemark.testing.ExpectedFailure;
import dev.tidemark.testing.FullHeap;
import dev.tidemark.testing.StartsProcesses;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;

/** A virtual thread that gets no carrier stops no other thread. */
@StartsProcesses
class BusyCarriersTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Test
  void schedulerContinuesAfterAVirtualThreadHasBlockedInATask() throws Exception {
    assertThat(FullHeap.runApplication(BlockedHolder.class)).contains("The timer ran: true");
  }

  @Test
  void platformThreadGetsALockForWhichAVirtualThreadHasWaitedLonger() throws Exception {
    assertThat(FullHeap.runApplication(UnmountedWaiter.class)).contains("Acquired: true");
  }

  @Test
  void pinnedTaskRunsOnceWithoutHeapAndItsErrorReachesTheCaller() throws Exception {
    assertThat(FullHeap.runApplication(PinWithoutHeap.class)).contains("Runs: 1000, errors: 1000");
  }

  @Test
  void stackOverflowAtAnyDepthReachesTheCallerOfAPinnedTask() throws Exception {
    assertThat(FullHeap.runApplication(PinWithoutStack.class)).contains("Survived, pins: true");
  }

  @Test
  void tasksThatWaitForAVirtualThreadLeaveItTheOnlyCarrier() throws Exception {
    assertThat(FullHeap.runApplication(WaitersOnOneCarrier.class)).contains("Tasks ended: true");
  }

  @Test
  void tasksThatWaitForAVirtualThreadLeaveItOneOfThreeCarriers() throws Exception {
    assertThat(FullHeap.runApplication(WaitersOnThreeCarriers.class)).contains("Tasks ended: true");
  }

  @Test
  void tasksThatWaitForAVirtualThreadLeaveItACarrierOfALimitedPool() throws Exception {
    assertThat(FullHeap.runApplication(WaitersInLimitedPool.class)).contains("Tasks ended: true");
  }

  @Test
  @ExpectedFailure(bug = 1422, message = "Tasks ended: false")
  void tasksThatWaitForAVirtualThreadLeaveItACarrierAfterTheParallelismIsLowered()
      throws Exception {
    assertThat(FullHeap.runApplication(WaitersAfterLoweredParallelism.class))
        .contains("Tasks ended: true");
  }

  /** Blocks a task of each of four schedulers until a later virtual thread has run. */
  private static void runTasksThatWaitForAVirtualThread(Duration timeout) throws Exception {
    int schedulerCount = 4;
    CountDownLatch startedTasks = new CountDownLatch(schedulerCount);
    CountDownLatch endedTasks = new CountDownLatch(schedulerCount);
    Semaphore permits = new Semaphore(0);
    for (int count = 0; count < schedulerCount; count++) {
      InlineScheduler scheduler = new InlineScheduler(new EventLoop("test", new SelectorPoller()));
      Thread.startVirtualThread(
          () ->
              scheduler.execute(
                  () -> {
                    startedTasks.countDown();
                    permits.acquireUninterruptibly();
                    endedTasks.countDown();
                  }));
    }
    boolean started = startedTasks.await(timeout.toSeconds(), TimeUnit.SECONDS);
    Thread.startVirtualThread(() -> permits.release(schedulerCount));
    boolean ended = started && endedTasks.await(timeout.toSeconds(), TimeUnit.SECONDS);
    System.out.println("Tasks ended: " + ended);
  }

  private static void setCarrierCount(int carrierCount) {
    System.setProperty("jdk.virtualThreadScheduler.parallelism", Integer.toString(carrierCount));
  }

  private static void startEndlessComputation(Runnable onStart) {
    Thread.startVirtualThread(
        () -> {
          onStart.run();
          while (!Thread.currentThread().isInterrupted()) {
            Thread.onSpinWait();
          }
        });
  }

  static final class BlockedHolder {
    private BlockedHolder() {}

    static void main() throws Exception {
      // One carrier is never pinned, so a computation occupies it.
      setCarrierCount(2);
      CountDownLatch carrierTaken = new CountDownLatch(1);
      startEndlessComputation(carrierTaken::countDown);
      carrierTaken.await();
      InlineScheduler scheduler = new InlineScheduler(new EventLoop("test", new SelectorPoller()));
      CountDownLatch timerRun = new CountDownLatch(1);
      Thread.startVirtualThread(
          () ->
              scheduler.execute(
                  () -> {
                    startEndlessComputation(() -> {});
                    scheduler.schedule(0, timerRun::countDown);
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
                  }));
      System.out.println("The timer ran: " + timerRun.await(TIMEOUT.toSeconds(), TimeUnit.SECONDS));
    }
  }

  static final class WaitersOnOneCarrier {
    private WaitersOnOneCarrier() {}

    static void main() throws Exception {
      setCarrierCount(1);
      runTasksThatWaitForAVirtualThread(TIMEOUT);
    }
  }

  static final class WaitersOnThreeCarriers {
    private WaitersOnThreeCarriers() {}

    static void main() throws Exception {
      setCarrierCount(3);
      runTasksThatWaitForAVirtualThread(TIMEOUT);
    }
  }

  static final class WaitersInLimitedPool {
    private WaitersInLimitedPool() {}

    static void main() throws Exception {
      System.setProperty("jdk.virtualThreadScheduler.maxPoolSize", "2");
      runTasksThatWaitForAVirtualThread(TIMEOUT);
    }
  }

  static final class WaitersAfterLoweredParallelism {
    private WaitersAfterLoweredParallelism() {}

    static void main() throws Exception {
      setCarrierCount(3);
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class).setParallelism(2);
      // The deadlock is permanent, so the expected failure takes the whole timeout.
      runTasksThatWaitForAVirtualThread(Duration.ofSeconds(2));
    }
  }

  static final class UnmountedWaiter {
    private UnmountedWaiter() {}

    static void main() throws Exception {
      setCarrierCount(1);
      SpinLock lock = new SpinLock();
      CountDownLatch carrierTaken = new CountDownLatch(1);
      lock.lock();
      Thread.startVirtualThread(
          () -> {
            startEndlessComputation(carrierTaken::countDown);
            lock.lock();
          });
      carrierTaken.await();
      Thread waiter = Thread.ofPlatform().daemon().start(lock::lock);
      var _ = waiter.join(Duration.ofMillis(200));
      lock.unlock();
      System.out.println("Acquired: " + waiter.join(TIMEOUT));
    }
  }

  static final class PinWithoutHeap {
    private static final int CALL_COUNT = 1000;

    private PinWithoutHeap() {}

    static void main() throws Exception {
      setCarrierCount(2);
      AtomicInteger runCount = new AtomicInteger();
      AtomicInteger errorCount = new AtomicInteger();
      OutOfMemoryError error = new OutOfMemoryError("the heap is full");
      Runnable failingTask =
          () -> {
            if (runCount.incrementAndGet() == CALL_COUNT - 10) {
              FullHeap.fillHeap();
            }
            throw error;
          };
      Thread.startVirtualThread(
              () -> {
                for (int count = 0; count < CALL_COUNT; count++) {
                  try {
                    var _ = CarrierPinning.tryRunPinned(failingTask);
                  } catch (OutOfMemoryError _) {
                    errorCount.incrementAndGet();
                  }
                }
                FullHeap.releaseHeap();
              })
          .join();
      System.out.println("Runs: " + runCount + ", errors: " + errorCount);
    }
  }

  static final class PinWithoutStack {
    private PinWithoutStack() {}

    static void main() throws Exception {
      setCarrierCount(2);
      Thread.startVirtualThread(
              () -> {
                for (int count = 0; count < 20; count++) {
                  try {
                    pinAtEveryDepth();
                  } catch (StackOverflowError _) {
                    // An error inside the upcall would have ended the JVM.
                  }
                }
                System.out.println("Survived, pins: " + CarrierPinning.tryRunPinned(() -> {}));
              })
          .join();
    }

    @SuppressWarnings("InfiniteRecursion")
    private static void pinAtEveryDepth() {
      var _ = CarrierPinning.tryRunPinned(() -> {});
      pinAtEveryDepth();
    }
  }
}
