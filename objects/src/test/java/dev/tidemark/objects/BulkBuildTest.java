package dev.tidemark.objects;

import static dev.tidemark.objects.BulkFixture.BY_SECTION;
import static dev.tidemark.objects.BulkFixture.BY_SLUG;
import static dev.tidemark.objects.BulkFixture.BY_WORD;
import static dev.tidemark.objects.BulkFixture.assertIndexesMatch;
import static dev.tidemark.objects.BulkFixture.createStory;
import static dev.tidemark.objects.BulkFixture.streamStories;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.TransactionFunction;
import dev.tidemark.objects.BulkFixture.Story;
import dev.tidemark.objects.index.StoredCollection;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The parallel rounds of index builds, beside writers and with interruptions. */
class BulkBuildTest {
  private static final class Crash extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private final ObjectDatabase database = SERVER.openDatabase(Story.class);
  private final IndexedCollection<Story> stories =
      database.openCollection(UUID.randomUUID().toString(), Story.class);
  private final List<Ref<Story>> members = new ArrayList<>();

  @Test
  void buildOfSeveralRoundsBesideAWriterIsExact() {
    insertStories(22_000);
    AtomicBoolean finished = new AtomicBoolean();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              for (Random random = new Random(1); !finished.get(); ) {
                writeRandomMember(random);
              }
            },
            Thread.ofPlatform()::start);
    try {
      BulkFixture.INDEXES.forEach(stories::defineIndex);
      stories.admin.finishBuilds();
    } finally {
      finished.set(true);
    }
    writer.join();

    assertIndexesMatch(stories, members.size());
  }

  @Test
  void buildCommitsLargeBatchesAndKeepsItsProgress() {
    insertStories(10_000);
    BulkFixture.INDEXES.forEach(stories::defineIndex);
    AtomicInteger commitCount = new AtomicInteger();

    assertThatThrownBy(
            () ->
                runBuild(
                    () -> {
                      if (commitCount.incrementAndGet() == 12) {
                        throw new Crash();
                      }
                    }))
        .isInstanceOf(Crash.class);

    assertThat(getNextOid()).isGreaterThan(members.get(4096).oid());
    runBuild(commitCount::incrementAndGet);
    assertThat(commitCount.get()).isLessThan(40);
    assertIndexesMatch(stories, 10_000);
  }

  /** A seed decides the writes before each commit of the build, and the commits that crash it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void noEntryIsStaleWhateverPrecedesEachCommit(int seed) {
    Random random = new Random(seed);
    insertStories(300);
    BulkFixture.INDEXES.forEach(stories::defineIndex);
    int[] remainingWriteCount = {200};
    for (boolean isFinished = false; !isFinished; ) {
      try {
        runBuild(
            () -> {
              if (random.nextInt(25) == 0) {
                throw new Crash();
              }
              for (int count = random.nextInt(4);
                  count > 0 && remainingWriteCount[0]-- > 0;
                  count--) {
                writeRandomMember(random);
              }
            });
        isFinished = true;
      } catch (Crash _) {
        // The next call resumes.
      }
    }
    assertIndexesMatch(stories, members.size());
  }

  @Test
  void buildStopsAtEachInvalidMemberAndResumesThere() {
    insertStories(3000);
    Story original = database.read(tx -> tx.get(members.get(100)));
    database.run(tx -> tx.set(members.get(1000), original));
    database.run(tx -> tx.set(members.get(2000), new Story("s".repeat(600), 0, "all a b")));
    BulkFixture.INDEXES.forEach(stories::defineIndex);

    assertThatThrownBy(stories.admin::finishBuilds)
        .isInstanceOf(UniqueViolationException.class)
        .hasMessageContaining("so object " + members.get(1000).oid());
    assertThat(getNextOid()).isEqualTo(members.get(1000).oid());
    database.run(tx -> tx.set(members.get(1000), createStory(-1)));
    assertThatThrownBy(stories.admin::finishBuilds)
        .hasMessageContaining("cannot hold object " + members.get(2000).oid());
    database.run(tx -> tx.set(members.get(2000), createStory(-2)));
    stories.admin.finishBuilds();

    assertIndexesMatch(stories, 3000);
  }

  @Test
  void anIndexThatIsReplacedDuringARoundGetsNoneOfItsProgress() {
    insertStories(2000);
    BulkFixture.INDEXES.forEach(stories::defineIndex);
    AtomicInteger commitCount = new AtomicInteger();

    runBuild(
        () -> {
          if (commitCount.incrementAndGet() == 4) {
            stories.dropIndex(BY_WORD.getName());
            stories.defineIndex(BY_WORD);
          }
        });

    assertIndexesMatch(stories, 2000);
  }

  @Test
  void uniqueKeysCanBeTakenDuringARebuild() {
    insertStories(100);
    BulkFixture.INDEXES.forEach(stories::buildIndex);
    Story first = database.read(tx -> tx.get(members.get(0)));
    Story second = database.read(tx -> tx.get(members.get(1)));
    startRebuild();

    assertIsDuplicate(first);
    database.run(tx -> stories.insert(tx, createStory(-1)));
    database.run(tx -> tx.set(members.get(0), createStory(-2)).delete(members.get(2)));
    database.run(tx -> stories.insert(tx, first));
    startRebuild();
    List.of(first, second, createStory(-1), createStory(-2)).forEach(this::assertIsDuplicate);
    assertThat(stories.insertAll(streamStories(200).skip(100))).isEqualTo(100);
    stories.admin.finishBuilds();

    assertIndexesMatch(stories, 201);
    assertThat(database.<StoredCollection>read(tx -> tx.get(stories.definitions)).indexes())
        .hasSize(3);
  }

  @Test
  void dropDuringARebuildAlsoRemovesTheReplacedIndex() {
    insertStories(10);
    List.of(BY_SLUG, BY_SECTION).forEach(stories::buildIndex);
    startRebuild();

    stories.dropIndex(BY_SLUG.getName());

    assertThat(database.<StoredCollection>read(tx -> tx.get(stories.definitions)).indexes())
        .hasSize(1);
  }

  private void startRebuild() {
    database.execute(
        tx -> stories.admin.openLifecycle(tx).startRebuild(Set.of("bySlug"), List.of(), Set.of()));
  }

  private void assertIsDuplicate(Story story) {
    assertThatThrownBy(() -> database.run(tx -> stories.insert(tx, story)))
        .isInstanceOf(UniqueViolationException.class);
  }

  private void insertStories(int count) {
    stories.insertAll(streamStories(count));
    long[] oids =
        database.read(tx -> new MemberMap(tx.get(stories.definitions)).listOids(tx, 0, count));
    Arrays.stream(oids).mapToObj(Ref<Story>::new).forEach(members::add);
  }

  private long getNextOid() {
    return database.read(
        tx -> IndexBatches.findNextOid(tx, tx.get(stories.definitions).listIndexes()));
  }

  /** New slugs are random, and so distinct. */
  private void writeRandomMember(Random random) {
    Story story = createStory(random.nextInt(1 << 20, Integer.MAX_VALUE));
    int index = random.nextInt(members.size());
    Ref<Story> member = members.get(index);
    switch (random.nextInt(6)) {
      case 0 -> members.add(database.run(tx -> stories.insert(tx, story)));
      case 1 -> {
        database.run(tx -> tx.delete(member));
        members.remove(index);
      }
      case 2 -> database.run(tx -> tx.set(member, story));
      default ->
          database.run(
              tx -> tx.update(member, old -> new Story(old.slug(), old.section(), story.body())));
    }
  }

  /** Builds on one thread of another client, and runs {@code hook} before each of its commits. */
  private void runBuild(Runnable hook) {
    TidemarkClient client = SERVER.connectClient();
    client.beginLatest().close();
    TidemarkClient hookedClient =
        (TidemarkClient)
            Proxy.newProxyInstance(
                TidemarkClient.class.getClassLoader(),
                new Class<?>[] {TidemarkClient.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("run")) {
                    return runWithHook(client, arguments[0], hook);
                  }
                  try {
                    return method.invoke(client, arguments);
                  } catch (InvocationTargetException e) {
                    throw e.getCause();
                  }
                });
    new IndexBuild(
            ObjectDatabase.open(hookedClient), stories.definitions.oid(), new BatchWorkers(1))
        .finishBuilds(_ -> true);
  }

  /** A retry may hold a reservation, for which a write of {@code hook} would wait. */
  @SuppressWarnings("unchecked")
  private static Object runWithHook(TidemarkClient client, Object body, Runnable hook) {
    AtomicInteger attemptCount = new AtomicInteger();
    return client.run(
        (Transaction transaction) -> {
          if (attemptCount.incrementAndGet() == 1) {
            transaction.beforeCommit(hook);
          }
          return ((TransactionFunction<Transaction, Object>) body).apply(transaction);
        });
  }
}
