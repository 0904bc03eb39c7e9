package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.UnavailableException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a target with the database after takeovers, closes, resets and partitions. */
class SubscriptionScheduleTest {
  record Note(int revision) {}

  private static final Duration TICK = Duration.ofMillis(2);
  private static final Set<String> LOCAL_METHODS = Set.of("getLastTid", "getCacheGeneration");

  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private final String name = UUID.randomUUID().toString();
  private final ObjectDatabase database = SERVER.openDatabase(Note.class);
  private final Map<Ref<Note>, Note> target = new ConcurrentHashMap<>();
  private final Map<Ref<Note>, Note> expected = new ConcurrentHashMap<>();

  /** A process whose handler can be blocked before its writes, and that can be partitioned. */
  private final class Subscriber {
    final TidemarkClient client = SERVER.connectClient();
    final AtomicInteger refusedCallCount = new AtomicInteger();
    final Subscription subscription;
    volatile CompletableFuture<Boolean> handlerPermit = CompletableFuture.completedFuture(true);
    volatile boolean isInHandler;
    volatile boolean isPartitioned;
    @Nullable CompletableFuture<Void> closeResult;

    Subscriber(Duration tickInterval) {
      ObjectDatabase source = ObjectDatabase.open(createProxy(), Note.class);
      subscription = new Subscription(source, name, Note.class, this::handleChanges, tickInterval);
    }

    void blockHandler() {
      if (handlerPermit.isDone()) {
        handlerPermit = new CompletableFuture<>();
      }
    }

    void releaseHandler() {
      handlerPermit.complete(true);
    }

    CompletableFuture<Void> startClose() {
      if (closeResult == null) {
        closeResult = CompletableFuture.runAsync(subscription::close, Thread.ofPlatform()::start);
      }
      return closeResult;
    }

    private void handleChanges(List<ChangeFeed.Item<Note>> changes) {
      isInHandler = true;
      handlerPermit.join();
      changes.forEach(change -> target.put(change.reference(), change.value().orElseThrow()));
      isInHandler = false;
    }

    private TidemarkClient createProxy() {
      return (TidemarkClient)
          Proxy.newProxyInstance(
              TidemarkClient.class.getClassLoader(),
              new Class<?>[] {TidemarkClient.class},
              (_, method, arguments) -> {
                if (isPartitioned && !LOCAL_METHODS.contains(method.getName())) {
                  refusedCallCount.incrementAndGet();
                  throw new UnavailableException("The client is partitioned");
                }
                try {
                  return method.invoke(client, arguments);
                } catch (InvocationTargetException wrapper) {
                  throw wrapper.getCause();
                }
              });
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 8);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void anyScheduleLeavesTheCurrentValuesInTheTarget(int seed) throws InterruptedException {
    Random random = new Random(seed);
    List<Subscriber> all = new ArrayList<>(List.of(new Subscriber(TICK), new Subscriber(TICK)));
    List<Subscriber> running = new ArrayList<>(all);
    Ref<Note> note = createNote();
    FeedPosition scanPosition = null;
    for (int step = 0; step < 50; step++) {
      int index = random.nextInt(running.size());
      Subscriber subscriber = running.get(index);
      switch (random.nextInt(8)) {
        // A later change would correct an old value, so each note is changed for a while only.
        case 0, 1 -> {
          running.forEach(Subscriber::blockHandler);
          note = createNote();
        }
        case 2, 3 -> changeNote(note);
        case 4 -> all.get(random.nextInt(all.size())).releaseHandler();
        case 5 -> subscriber.isPartitioned = !subscriber.isPartitioned;
        case 6 -> {
          subscriber.releaseHandler();
          var _ = subscriber.startClose();
          running.set(index, new Subscriber(TICK));
          all.add(running.get(index));
        }
        default -> {
          if (scanPosition == null) {
            scanPosition = scanIntoTarget();
          } else {
            database.resetSubscription(name, scanPosition);
            scanPosition = null;
          }
        }
      }
      // This only lets takeovers happen. The result must be right after any delay.
      Thread.sleep(TICK.multipliedBy(random.nextInt(15)));
    }
    for (Subscriber subscriber : all) {
      subscriber.isPartitioned = false;
      subscriber.releaseHandler();
    }
    all.forEach(subscriber -> subscriber.subscription.close());
    if (scanPosition != null) {
      database.resetSubscription(name, scanPosition);
    }
    assertTargetConverges();
  }

  @Test
  void aResetAfterACloseCorrectsAHandlerThatRanDuringTheScan() {
    Subscriber owner = new Subscriber(Duration.ofHours(1));
    changeNote(blockOnNewNote(owner));
    FeedPosition scanPosition = scanIntoTarget();
    // The partition keeps the owner from delivering the correction before it closes.
    owner.isPartitioned = true;
    owner.releaseHandler();
    waitUntil(() -> owner.refusedCallCount.get() > 0);
    owner.isPartitioned = false;
    owner.subscription.close();
    assertThat(target).isNotEqualTo(expected);

    database.resetSubscription(name, scanPosition);
    assertTargetConverges();
  }

  @Test
  void aResetOfAClosedSubscriptionSkipsTheChangesBeforeTheScan() {
    new Subscriber(TICK).subscription.close();
    expected.remove(createNote());
    TestDatabase.catchUp(database);
    database.resetSubscription(name, database.planScan().toFeedPosition());
    assertTargetConverges();
  }

  @Test
  void aCloseDuringAPartitionRecordsTheLastCallAfterwards() {
    Subscriber former = overwriteAfterTakeover();
    CompletableFuture<Void> closeResult = former.startClose();
    int refusedCount = former.refusedCallCount.get();
    waitUntil(() -> closeResult.isDone() || former.refusedCallCount.get() > refusedCount + 50);
    former.isPartitioned = false;
    closeResult.join();
    assertTargetConverges();
  }

  @Test
  void aCloseThatCannotRecordTheLastCallThrows() {
    Subscriber former = overwriteAfterTakeover();
    waitUntil(
        () ->
            Thread.getAllStackTraces().keySet().stream()
                .noneMatch(thread -> thread.getName().equals("tidemark-delivery-" + name)));
    former.client.close();
    former.isPartitioned = false;
    assertThatThrownBy(former.subscription::close).hasMessageContaining("could not record");
  }

  @Test
  void aFormerOwnerNeverRewindsThePosition() {
    Subscriber former = overwriteAfterTakeover();
    former.isPartitioned = false;
    former.subscription.close();
    assertTargetConverges();
    Ref<StoredSubscription> reference =
        database.read(
            tx ->
                TaskDirectory.findDirectory(tx)
                    .flatMap(tasks -> tasks.subscriptions().get(tx, name))
                    .orElseThrow());
    assertThat(database.listRevisions(reference, 10_000).reversed())
        .extracting(revision -> revision.value().orElseThrow().position().tid())
        .isSorted();
  }

  @Test
  void aStandbyAdvancesTheIdlePositionOfADeadOwner() {
    long lastTid = killIdleOwner();
    try (Subscription standby = new Subscriber(TICK).subscription) {
      waitUntil(() -> standby.getPosition().tid() > lastTid);
    }
  }

  @Test
  void subscribersThatRunForLessThanTheIdleIntervalAdvanceItToo() {
    long lastTid = killIdleOwner();
    waitUntil(
        () -> {
          try (Subscription standby = new Subscription(database, name, Note.class, _ -> {}, TICK)) {
            Thread.sleep(TICK.multipliedBy(150));
            return standby.getPosition().tid() > lastTid;
          }
        });
  }

  /** Returns the last TID. */
  private long killIdleOwner() {
    Subscriber owner = new Subscriber(TICK);
    waitUntil(owner.subscription::isDelivering);
    owner.client.close();
    TestDatabase.catchUp(database);
    return database.getClient().getLastTid();
  }

  /** Returns a partitioned former owner, whose handler has overwritten a newer value. */
  private Subscriber overwriteAfterTakeover() {
    Subscriber former = new Subscriber(TICK);
    Ref<Note> note = blockOnNewNote(former);
    former.isPartitioned = true;
    changeNote(note);
    assertTargetConverges();
    former.releaseHandler();
    waitUntil(() -> !former.isInHandler);
    assertThat(target).isNotEqualTo(expected);
    return former;
  }

  private Ref<Note> blockOnNewNote(Subscriber subscriber) {
    subscriber.blockHandler();
    Ref<Note> note = createNote();
    waitUntil(() -> subscriber.isInHandler);
    return note;
  }

  /** Lets one more subscriber deliver everything, and then compares the target. */
  private void assertTargetConverges() {
    try (Subscription last = new Subscriber(TICK).subscription) {
      TestDatabase.catchUp(database);
      createNote();
      long lastTid = database.getClient().getLastTid();
      waitUntil(() -> last.getPosition().tid() >= lastTid);
    }
    assertThat(target).isEqualTo(expected);
  }

  private FeedPosition scanIntoTarget() {
    ScanPosition plan = database.planScan();
    try (ObjectSnapshot snapshot = database.beginAt(plan.snapshotTid())) {
      expected.keySet().forEach(note -> target.put(note, snapshot.get(note)));
    }
    return plan.toFeedPosition();
  }

  private Ref<Note> createNote() {
    Ref<Note> note = database.run(tx -> tx.create(new Note(0)));
    expected.put(note, new Note(0));
    return note;
  }

  private void changeNote(Ref<Note> note) {
    Note changed = expected.merge(note, new Note(0), (old, _) -> new Note(old.revision() + 1));
    database.run(tx -> tx.set(note, changed));
  }

  private static void waitUntil(Callable<Boolean> condition) {
    Awaitility.await().pollInterval(TICK).atMost(Duration.ofMinutes(1)).until(condition);
  }
}
