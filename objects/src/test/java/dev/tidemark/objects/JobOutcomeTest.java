package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.UnavailableException;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the result or exception of each job with what it has saved. */
class JobOutcomeTest {
  record Item(int number, List<String> tags) {
    Item {
      tags = new ArrayList<>(tags);
    }
  }

  enum Job {
    INSERT_ALL,
    INSERT_ABSENT,
    UPDATE_ALL,
    DELETE_ALL
  }

  enum Fault {
    OUTAGE,
    INTERRUPT,
    UNKNOWN_SAVED,
    UNKNOWN_UNSAVED
  }

  private static final int ITEM_COUNT = 40;
  private static final BatchWorkers ONE_WORKER = new BatchWorkers(1);
  private static final Index<Item, Integer, Void> BY_NUMBER =
      Index.declareUnique("byNumber", Item.class, int.class, Item::number);

  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  /** The client's calls of {@code run} and {@code read} until the fault; negative for none. */
  private final AtomicInteger remainingCallCount = new AtomicInteger(-1);

  private Fault fault = Fault.OUTAGE;
  private final ObjectDatabase database = ObjectDatabase.open(createFailingClient(), Item.class);

  @ParameterizedTest
  @EnumSource
  void aFaultAtAnyStepIsReportedWithWhatTheJobHasSaved(Job job) {
    for (Fault nextFault : Fault.values()) {
      fault = nextFault;
      int callCount = 0;
      while (checkFaultAtStep(job, callCount)) {
        callCount++;
      }
      assertThat(callCount).isGreaterThan(1);
    }
  }

  @Test
  void anOutageAtAnyStepOfAnIndexBuildTellsWhetherTheIndexIsStored() {
    Index<Item, String, Void> byTag =
        Index.declareMultiValued("byTag", Item.class, String.class, Item::tags);
    int storedCount = 0;
    for (int callIndex = 0; ; callIndex++) {
      IndexedCollection<Item> items = createItems(ITEM_COUNT);
      remainingCallCount.set(callIndex);
      Throwable failure = catchThrowable(() -> items.buildIndex(byTag));
      remainingCallCount.set(-1);
      if (failure == null) {
        break;
      }
      if (items.admin.listIndexes().size() > 1) {
        storedCount++;
        assertThat(failure).hasMessageNotContaining("nothing was saved");
      }
    }
    assertThat(storedCount).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"dropIndex", "dropMemberCount", "rebuildIndexes", "finishBuilds"})
  void anOutageAfterAChangeOfTheDefinitionsIsAnIncompleteJob(String methodName) {
    int changedCount = 0;
    for (int callIndex = 0; ; callIndex++) {
      IndexedCollection<Item> items = createItems(ITEM_COUNT);
      items.buildMemberCount();
      if (methodName.equals("finishBuilds")) {
        items.defineIndex(Index.declareMultiValued("byTag", Item.class, String.class, Item::tags));
      }
      Object definitions = database.read(tx -> tx.get(items.definitions));
      remainingCallCount.set(callIndex);
      Throwable failure =
          catchThrowable(
              () -> {
                switch (methodName) {
                  case "dropIndex" -> items.dropIndex(BY_NUMBER.name);
                  case "dropMemberCount" -> items.dropMemberCount();
                  case "rebuildIndexes" -> items.admin.rebuildIndexes(Set.of(BY_NUMBER.name));
                  default -> items.admin.finishBuilds();
                }
              });
      remainingCallCount.set(-1);
      if (failure == null) {
        break;
      }
      if (!definitions.equals(database.read(tx -> tx.get(items.definitions)))) {
        changedCount++;
        assertThat(failure)
            .isInstanceOf(IncompleteJobException.class)
            .hasMessageStartingWith(methodName)
            .hasCauseInstanceOf(UnavailableException.class);
      }
    }
    assertThat(changedCount).isPositive();
  }

  @Test
  void anOutageOfAMigrationReportsTheRewrittenObjects() {
    // An Item of release 0.1, in CBOR. A batch has at most 1,000.
    byte[] untyped = HexFormat.of().parseHex("d9d9f78301644974656da2666e756d62657201647461677380");
    database.execute(tx -> IntStream.range(0, 1500).forEach(_ -> tx.unwrap().create(untyped)));
    ScanPosition all = database.planScan();

    remainingCallCount.set(0);
    assertThatThrownBy(() -> database.migrateTypes(all)).isInstanceOf(UnavailableException.class);
    remainingCallCount.set(1);
    IncompleteJobException failure =
        catchThrowableOfType(IncompleteJobException.class, () -> database.migrateTypes(all));

    assertThat(failure.getSavedCount()).isPositive();
    assertThat(database.migrateTypes().rewrittenCount()).isEqualTo(1500 - failure.getSavedCount());
  }

  @Test
  void aChangeInPlaceIsSaved() {
    IndexedCollection<Item> items = createItems(ITEM_COUNT);
    long changedCount =
        items.updateAll(
            "tag",
            item -> {
              if (item.number() % 2 == 0) {
                item.tags().add("tag");
              }
              return item;
            });
    assertThat(changedCount).isEqualTo(ITEM_COUNT / 2);
    assertThat(countSaved(Job.UPDATE_ALL, items)).isEqualTo(ITEM_COUNT / 2);
  }

  @Test
  void aCallOfAFinishedJobReportsNoChange() {
    IndexedCollection<Item> items = createItems(ITEM_COUNT);
    assertThat(items.updateAll("job", JobOutcomeTest::addTag)).isEqualTo(ITEM_COUNT);
    assertThat(items.updateAll("job", item -> new Item(item.number(), List.of()))).isZero();
  }

  @Test
  void aCheckedExceptionOfTheFunctionNamesTheMember() {
    IndexedCollection<Item> items = createItems(ITEM_COUNT);
    BulkUpdate<Item> update =
        new BulkUpdate<>(database, items, "job", _ -> throwUndeclared(new IOException()));
    assertThatThrownBy(() -> update.updateMembers(ONE_WORKER, null))
        .isInstanceOf(MemberUpdateException.class)
        .hasCauseInstanceOf(IOException.class);
  }

  @Test
  void aCheckedExceptionOnAnotherThreadEndsTheCall() {
    CompletableFuture<Boolean> workerStart = new CompletableFuture<>();
    Runnable job =
        () -> {
          Thread caller = Thread.currentThread();
          new BatchWorkers(2)
              .processBatches(
                  () -> 1,
                  _ -> {
                    if (!Thread.currentThread().equals(caller)) {
                      workerStart.complete(true);
                      throwUndeclared(new IOException());
                    }
                    workerStart.join();
                  });
        };
    CompletableFuture<Void> call =
        CompletableFuture.runAsync(job, Thread.ofPlatform().daemon()::start);
    assertThatThrownBy(() -> call.get(1, TimeUnit.MINUTES)).hasCauseInstanceOf(IOException.class);
  }

  /** Returns false if the job ends before the call with the index {@code callIndex}. */
  private boolean checkFaultAtStep(Job job, int callIndex) {
    IndexedCollection<Item> items =
        createItems(job == Job.UPDATE_ALL || job == Job.DELETE_ALL ? ITEM_COUNT : 0);
    Supplier<Long> call = prepareJob(job, items);
    remainingCallCount.set(callIndex);
    Throwable failure = catchThrowable(call::get);
    boolean wasInjected = remainingCallCount.getAndSet(-1) < 0;
    long savedCount = countSaved(job, items);

    String step = "%s, %s at call %s, %s saved".formatted(job, fault, callIndex, savedCount);
    assertThat(failure != null).as(step).isEqualTo(wasInjected);
    if (failure == null) {
      assertThat(savedCount).as(step).isEqualTo(ITEM_COUNT);
      return false;
    }
    if (savedCount > 0) {
      assertThat(failure).as(step).hasMessageNotContaining("nothing was saved");
      assertThat(failure).as(step).isInstanceOf(IncompleteJobException.class);
    }
    if (failure instanceof IncompleteJobException incomplete) {
      boolean isLowerBound = incomplete.getMessage().contains("at least");
      assertThat(incomplete.getSavedCount())
          .as(step)
          .isBetween(isLowerBound ? 0 : savedCount, savedCount);
    }
    var _ = prepareJob(job == Job.INSERT_ALL ? Job.INSERT_ABSENT : job, items).get();
    assertThat(countSaved(job, items)).as(step).isEqualTo(ITEM_COUNT);
    return true;
  }

  private Supplier<Long> prepareJob(Job job, IndexedCollection<Item> items) {
    IndexQuery<Item, Integer, Void> query = database.read(tx -> items.select(tx, BY_NUMBER));
    return () ->
        switch (job) {
          case INSERT_ALL, INSERT_ABSENT ->
              new BulkLoad<>(database, items, job == Job.INSERT_ALL ? null : BY_NUMBER)
                  .insertValues(streamItems(ITEM_COUNT), ONE_WORKER);
          case UPDATE_ALL ->
              new BulkUpdate<>(database, items, "job", JobOutcomeTest::addTag)
                  .updateMembers(ONE_WORKER, null);
          case DELETE_ALL -> new BulkDelete<>(database, query).deleteMembers(ONE_WORKER, null);
        };
  }

  private long countSaved(Job job, IndexedCollection<Item> items) {
    List<Item> members = database.read(tx -> items.select(tx, BY_NUMBER).listValues());
    return switch (job) {
      case INSERT_ALL, INSERT_ABSENT -> members.size();
      case UPDATE_ALL -> members.stream().filter(item -> item.tags().size() == 1).count();
      case DELETE_ALL -> ITEM_COUNT - members.size();
    };
  }

  private TidemarkClient createFailingClient() {
    TidemarkClient client = SERVER.connectClient();
    return (TidemarkClient)
        Proxy.newProxyInstance(
            TidemarkClient.class.getClassLoader(),
            new Class<?>[] {TidemarkClient.class},
            (_, method, arguments) -> {
              boolean isFailing =
                  Set.of("run", "runIndependently", "read").contains(method.getName())
                      && remainingCallCount.getAndDecrement() == 0;
              try {
                if (isFailing && fault != Fault.UNKNOWN_SAVED) {
                  throw createFailure();
                }
                Object result = method.invoke(client, arguments);
                if (isFailing) {
                  throw createFailure();
                }
                return result;
              } catch (InvocationTargetException wrapper) {
                throw wrapper.getCause();
              }
            });
  }

  private TidemarkException createFailure() {
    return switch (fault) {
      case OUTAGE -> new UnavailableException("No server answered; nothing was saved");
      case INTERRUPT ->
          new TidemarkException("Interrupted; nothing was saved", new InterruptedException());
      case UNKNOWN_SAVED, UNKNOWN_UNSAVED -> new CommitOutcomeUnknownException();
    };
  }

  private IndexedCollection<Item> createItems(int count) {
    IndexedCollection<Item> items =
        database.openCollection(UUID.randomUUID().toString(), Item.class, BY_NUMBER);
    database.execute(tx -> streamItems(count).forEach(item -> items.insert(tx, item)));
    return items;
  }

  private static Stream<Item> streamItems(int count) {
    return IntStream.range(0, count).mapToObj(number -> new Item(number, List.of()));
  }

  private static Item addTag(Item item) {
    return new Item(item.number(), Stream.concat(item.tags().stream(), Stream.of("tag")).toList());
  }

  @SuppressWarnings("unchecked")
  private static <E extends Throwable> Item throwUndeclared(Throwable failure) throws E {
    throw (E) failure;
  }
}
