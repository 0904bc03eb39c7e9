package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.HistoryDivergedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.protocol.GarbageOptions;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SubscriptionTest {
  record Note(String text) {}

  record Other(int number) {}

  private static final Duration TICK = Duration.ofMillis(20);

  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private final String name = UUID.randomUUID().toString();
  private final ObjectDatabase database = openDatabase();
  private final List<String> texts = new CopyOnWriteArrayList<>();

  @Test
  void resumesAtItsStoredPositionAfterAGarbageCollection() {
    createNote("before");
    Ref<Note> note;
    try (Subscription _ = database.subscribe(name, Note.class, this::recordTexts)) {
      database.run(tx -> tx.create(new Other(1)));
      note = createNote("first");
      waitUntil(() -> texts.contains("first"));
    }
    database.run(tx -> tx.delete(note));
    database.run(tx -> tx.setRoot(name, tx.create(new Note("second"))));
    long lastTid = database.getClient().getLastTid();
    database.getClient().collectGarbage(new GarbageOptions(lastTid, false, false), _ -> {});

    try (Subscription _ = subscribe(openDatabase(), this::recordTexts)) {
      waitUntil(() -> texts.contains("second"));
    }
    assertThat(texts).startsWith("first", "deleted first", "second").doesNotContain("before");
    assertThatThrownBy(() -> database.subscribe(name, Other.class, _ -> {}))
        .isInstanceOf(SchemaException.class);
  }

  @Test
  void deliversAgainAfterTheHandlerThrows() {
    AtomicInteger callCount = new AtomicInteger();
    CountDownLatch repaired = new CountDownLatch(1);
    try (Subscription subscription =
        subscribe(
            database,
            changes -> {
              callCount.incrementAndGet();
              if (repaired.getCount() > 0) {
                throw new IOException("The target is down");
              }
              recordTexts(changes);
            })) {
      createNote("first");
      waitUntil(() -> callCount.get() > 2);
      assertThat(subscription.getFailure()).containsInstanceOf(IOException.class);
      repaired.countDown();
      waitUntil(() -> texts.contains("first") && subscription.getFailure().isEmpty());
    }
  }

  @Test
  void deliversAfterEachCallOfItsClientHasRunOutOfHeap() {
    TidemarkClient client = SERVER.connectClient();
    AtomicInteger remainingErrorCount = new AtomicInteger();
    InvocationHandler failingCalls =
        (_, method, arguments) -> {
          if (remainingErrorCount.getAndDecrement() > 0) {
            throw new OutOfMemoryError("Java heap space");
          }
          try {
            return method.invoke(client, arguments);
          } catch (InvocationTargetException wrapper) {
            throw wrapper.getCause();
          }
        };
    TidemarkClient failingClient =
        (TidemarkClient)
            Proxy.newProxyInstance(
                TidemarkClient.class.getClassLoader(),
                new Class<?>[] {TidemarkClient.class},
                failingCalls);
    try (Subscription subscription =
        subscribe(ObjectDatabase.open(failingClient, Note.class), this::recordTexts)) {
      waitUntil(subscription::isDelivering);
      remainingErrorCount.set(5);
      waitUntil(() -> remainingErrorCount.get() <= 0);

      createNote("first");

      waitUntil(() -> texts.contains("first") && subscription.getFailure().isEmpty());
    }
  }

  @Test
  void idleSubscriptionsCommitNothing() {
    try (Subscription first = subscribe(database, this::recordTexts);
        Subscription _ = subscribe(openDatabase(), this::recordTexts);
        Subscription other = new Subscription(database, name + "2", Note.class, _ -> {}, TICK)) {
      createNote("first");
      long lastTid = database.getClient().getLastTid();
      waitUntil(() -> first.getPosition().tid() >= lastTid && other.getPosition().tid() >= lastTid);
      AtomicInteger equalCount = new AtomicInteger();
      long[] observedTid = {0};
      waitUntil(
          () -> {
            long previousTid = observedTid[0];
            observedTid[0] = database.getClient().getLastTid();
            equalCount.set(observedTid[0] == previousTid ? equalCount.get() + 1 : 0);
            return equalCount.get() == 30;
          });
    }
  }

  @Test
  void aStandbyTakesOverFromAnOwnerThatHasDied() {
    ObjectDatabase dying = openDatabase();
    try (Subscription owner = subscribe(dying, _ -> {})) {
      waitUntil(owner::isDelivering);
      dying.getClient().close();
    }
    try (Subscription standby = subscribe(database, this::recordTexts)) {
      createNote("first");
      waitUntil(() -> texts.contains("first"));
      assertThat(standby.isDelivering()).isTrue();
    }
  }

  /** The first owner's interval exceeds the standby's timeout, as if its process were paused. */
  @Test
  void aStaleDeliveryOfAReplacedOwnerIsCorrected() {
    CountDownLatch entered = new CountDownLatch(1);
    CountDownLatch resumed = new CountDownLatch(1);
    Subscription paused =
        new Subscription(
            openDatabase(),
            name,
            Note.class,
            changes -> {
              entered.countDown();
              resumed.await();
              recordTexts(changes);
            },
            Duration.ofHours(1));
    Ref<Note> note = createNote("old");
    waitUntil(() -> entered.getCount() == 0);
    database.run(tx -> tx.set(note, new Note("new")));
    try (Subscription _ = subscribe(database, this::recordTexts)) {
      waitUntil(() -> texts.contains("new"));
      resumed.countDown();
      paused.close();
      waitUntil(() -> texts.contains("old") && texts.getLast().equals("new"));
    }
  }

  @Test
  void aStaleDeliveryAfterTheScanOfAResetIsCorrected() {
    CountDownLatch entered = new CountDownLatch(1);
    CountDownLatch resumed = new CountDownLatch(1);
    try (Subscription _ =
        subscribe(
            database,
            changes -> {
              entered.countDown();
              resumed.await();
              recordTexts(changes);
            })) {
      Ref<Note> note = createNote("old");
      waitUntil(() -> entered.getCount() == 0);
      database.run(tx -> tx.set(note, new Note("new")));
      database.resetSubscription(name, database.planScan().toFeedPosition());
      // The owner has requested the end of its delivery before its second renewal.
      long renewalCount = readRecord().renewalCount();
      createNote("other");
      waitUntil(() -> readRecord().renewalCount() > renewalCount + 1);
      resumed.countDown();
      createNote("last");
      waitUntil(() -> texts.contains("last"));
    }
    assertThat(texts).containsSubsequence("old", "new");
  }

  @Test
  void aSlowHandlerKeepsRenewingItsOwnership() {
    CountDownLatch resumed = new CountDownLatch(1);
    try (Subscription owner = subscribe(database, _ -> resumed.await())) {
      waitUntil(owner::isDelivering);
      createNote("first");
      long createdTid = database.getClient().getLastTid();
      long renewalCount = readRecord().renewalCount();
      waitUntil(() -> readRecord().renewalCount() > renewalCount + 15);
      assertThat(owner.getPosition().tid()).isLessThan(createdTid);
      resumed.countDown();
    }
  }

  /** A restored record names the cluster of the backup. */
  @Test
  void aPositionOfAnotherClusterFailsUntilItIsReset() {
    subscribe(database, this::recordTexts).close();
    StoredSubscription stored = readRecord();
    database.run(
        tx ->
            tx.set(
                getReference(tx),
                new StoredSubscription(
                    stored.typeNames(),
                    stored.position(),
                    UUID.randomUUID(),
                    0,
                    0,
                    null,
                    0,
                    Set.of())));
    createNote("skipped");

    try (Subscription subscription = subscribe(database, this::recordTexts)) {
      waitUntil(() -> subscription.getFailure().orElse(null) instanceof HistoryDivergedException);
      FeedPosition position = database.planScan().toFeedPosition();
      createNote("first");
      openDatabase().resetSubscription(name, position);
      waitUntil(() -> !texts.isEmpty() && subscription.getFailure().isEmpty());
    }
    assertThat(texts).containsOnly("first");
  }

  @Test
  void aRunningSubscriptionCanBeRewoundAndDeleted() {
    FeedPosition start = database.planScan().toFeedPosition();
    createNote("first");
    try (Subscription subscription = subscribe(database, this::recordTexts)) {
      waitUntil(subscription::isDelivering);
      assertThatThrownBy(
              () ->
                  database.resetSubscription(
                      name, new FeedPosition(start.tid(), UUID.randomUUID())))
          .isInstanceOf(HistoryDivergedException.class);
      database.resetSubscription(name, start);
      waitUntil(() -> texts.contains("first"));

      assertThat(database.deleteSubscription(name)).isTrue();
      waitUntil(() -> subscription.getFailure().orElse(null) instanceof CancellationException);
      assertThat(database.deleteSubscription(name)).isFalse();
    }
  }

  @Test
  void anIndexBuildIsNoChange() {
    IndexedCollection<Note> notes = database.openCollection(name, Note.class);
    notes.insertAll(IntStream.range(0, 500).mapToObj(number -> new Note("note " + number)));
    try (Subscription _ = subscribe(database, this::recordTexts)) {
      notes.buildIndex(Index.declareUnique("byText", Note.class, String.class, Note::text));
      notes.buildIndex(
          Index.declareMultiValued(
                  "byWord", Note.class, String.class, note -> Words.splitText(note.text()))
              .counted());
      notes.updateAll("identity", note -> note);
      notes.dropIndex("byText");
      createNote("last");
      waitUntil(() -> texts.contains("last"));
    }
    assertThat(texts).containsOnly("last");
  }

  private static ObjectDatabase openDatabase() {
    return SERVER.openDatabase(Note.class, Other.class);
  }

  private static void waitUntil(Callable<Boolean> condition) {
    Awaitility.await().pollInterval(TICK).atMost(Duration.ofMinutes(1)).until(condition);
  }

  private Subscription subscribe(ObjectDatabase source, Subscription.Handler<Note> handler) {
    return new Subscription(source, name, Note.class, handler, TICK);
  }

  private Ref<Note> createNote(String text) {
    return database.run(tx -> tx.create(new Note(text)));
  }

  private Ref<StoredSubscription> getReference(ObjectSnapshot snapshot) {
    return TaskDirectory.findDirectory(snapshot)
        .flatMap(tasks -> tasks.subscriptions().get(snapshot, name))
        .orElseThrow();
  }

  private StoredSubscription readRecord() {
    return database.read(tx -> tx.get(getReference(tx)));
  }

  private void recordTexts(List<ChangeFeed.Item<Note>> changes) {
    for (ChangeFeed.Item<Note> change : changes) {
      texts.add(
          change
              .value()
              .map(Note::text)
              .orElseGet(() -> "deleted " + change.previousValue().orElseThrow().text()));
    }
  }
}
