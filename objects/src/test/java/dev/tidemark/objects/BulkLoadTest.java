package dev.tidemark.objects;

import static dev.tidemark.objects.BulkFixture.BY_SECTION;
import static dev.tidemark.objects.BulkFixture.BY_SLUG;
import static dev.tidemark.objects.BulkFixture.BY_WORD;
import static dev.tidemark.objects.BulkFixture.assertIndexesMatch;
import static dev.tidemark.objects.BulkFixture.createStory;
import static dev.tidemark.objects.BulkFixture.streamStories;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.tidemark.client.UnavailableException;
import dev.tidemark.objects.BulkFixture.Story;
import dev.tidemark.objects.ObjectDatabase.Action;
import dev.tidemark.objects.index.MemberEntries;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BulkLoadTest {
  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private final ObjectDatabase database = SERVER.openDatabase(Story.class);
  private final IndexedCollection<Story> stories =
      database.openCollection(
          UUID.randomUUID().toString(), Story.class, BY_SLUG, BY_SECTION, BY_WORD);

  @Test
  void insertsEveryValueWithFewRequests() {
    long requestCount = database.getClient().getStatistics().readRequestCount();

    assertThat(stories.insertAll(streamStories(10_000))).isEqualTo(10_000);

    assertThat(database.getClient().getStatistics().readRequestCount() - requestCount)
        .isLessThan(200);
    assertIndexesMatch(stories, 10_000);
    assertThat(stories.insertAll(Stream.empty())).isZero();
  }

  @Test
  void parallelCheckReportsAnAbsentAndASurplusEntry() {
    stories.insertAll(streamStories(20_000));
    StoredIndex index = database.read(tx -> tx.get(stories.definitions).findIndex("byWord"));
    TreeEntry first =
        database.read(
            tx -> tx.openMap(index.getHandle()).openCursor(KeyInterval.ALL, false).readNext());
    TreeEntry last =
        database.read(
            tx -> tx.openMap(index.getHandle()).openCursor(KeyInterval.ALL, true).readNext());
    byte[] surplusKey = last.key().clone();
    surplusKey[0] = 'z';
    database.execute(
        tx ->
            tx.writeProtectedMap(
                index.getHandle(),
                map -> {
                  map.remove(first.key());
                  map.put(TreeEntry.ofKey(surplusKey));
                }));

    IndexReport report = stories.admin.checkIndexes();

    assertThat(report.entryCount()).isEqualTo(100_000);
    assertThat(report.violations())
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(first, last)
                .map(entry -> MemberEntries.readMemberOid(index.getDefinition(), entry))
                .map("byWord: the entries of object %s differ from its value"::formatted)
                .toList());
  }

  @Test
  void insertAbsentResumesAfterAFailureOfTheSource() {
    Stream<Story> failing =
        IntStream.range(0, 3000)
            .mapToObj(
                number -> {
                  if (number == 2000) {
                    throw new IllegalStateException("The archive is truncated");
                  }
                  return createStory(number);
                });
    assertThatThrownBy(() -> stories.insertAll(failing)).hasMessage("The archive is truncated");
    long savedCount = stories.admin.checkIndexes().memberCount();
    assertThat(savedCount).isBetween(1L, 2000L);
    assertIndexesMatch(stories, savedCount);

    assertThat(stories.insertAbsent(BY_SLUG, streamStories(3000))).isEqualTo(3000 - savedCount);

    assertIndexesMatch(stories, 3000);
  }

  @Test
  void failureOfABatchEndsAnEndlessStream() {
    Stream<Story> values =
        IntStream.iterate(0, number -> number + 1)
            .mapToObj(number -> createStory(number == 500 ? 0 : number));

    assertThatThrownBy(
            () -> new BulkLoad<>(database, stories, null).insertValues(values, new BatchWorkers(3)))
        .isInstanceOf(UniqueViolationException.class);
  }

  @Test
  void interruptOfTheReadingThreadEndsTheLoadWithItsCount() {
    Stream<Story> values =
        IntStream.iterate(0, number -> number + 1)
            .mapToObj(
                number -> {
                  if (number == 500) {
                    Thread.currentThread().interrupt();
                  }
                  return createStory(number);
                });

    IncompleteJobException failure =
        catchThrowableOfType(
            IncompleteJobException.class,
            () ->
                new BulkLoad<>(database, stories, null).insertValues(values, new BatchWorkers(3)));

    assertThat(Thread.interrupted()).isTrue();
    assertIndexesMatch(stories, failure.getSavedCount());
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "1, 100", "3, 3", "3, 100"})
  void streamCannotSuppressTheFailureOfABatch(int threadCount, int duplicateIndex) {
    Stream<Story> values =
        IntStream.range(0, 200)
            .mapToObj(number -> createStory(number == duplicateIndex ? 0 : number))
            .mapMulti(
                (story, sink) -> {
                  var _ = catchThrowable(() -> sink.accept(story));
                });

    assertThatThrownBy(
            () ->
                new BulkLoad<>(database, stories, null)
                    .insertValues(values, new BatchWorkers(threadCount)))
        .isInstanceOf(UniqueViolationException.class);
  }

  @Test
  void failureOfABatchEndsAStreamThatSkipsItsOwnExceptions() {
    List<Story> skippedStories = new ArrayList<>();
    Stream<Story> values =
        IntStream.range(0, 200)
            .mapToObj(number -> createStory(number == 3 ? 0 : number))
            .mapMulti(
                (story, sink) -> {
                  try {
                    sink.accept(story);
                  } catch (RuntimeException _) {
                    skippedStories.add(story);
                  }
                });

    assertThatThrownBy(() -> stories.insertAll(values))
        .isInstanceOf(UniqueViolationException.class);
    assertThat(skippedStories).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void sourceOfTheStreamMayRunInATransaction(int threadCount) {
    Stream<Story> values =
        Stream.of(200)
            .mapMulti((count, sink) -> database.execute(_ -> streamStories(count).forEach(sink)));

    new BulkLoad<>(database, stories, null).insertValues(values, new BatchWorkers(threadCount));

    assertIndexesMatch(stories, 200);
  }

  @Test
  void readDoesNotRepeatALoad() {
    Action<ObjectSnapshot> body =
        _ -> {
          stories.insertAll(streamStories(20));
          throw new UnavailableException("No server answered");
        };

    assertThatThrownBy(() -> database.read(body)).hasMessageContaining("It was not repeated");
    assertIndexesMatch(stories, 20);
  }

  @Test
  void aRepeatedKeyIsRefusedOrSkipped() {
    assertThatThrownBy(() -> stories.insertAll(streamRepeatedStories()))
        .isInstanceOf(UniqueViolationException.class);
    long savedCount = stories.admin.checkIndexes().memberCount();

    assertThat(stories.insertAbsent(BY_SLUG, streamRepeatedStories())).isEqualTo(50 - savedCount);

    assertIndexesMatch(stories, 50);
  }

  @Test
  void largeValuesAfterSmallOnesAreDividedAmongCommits() {
    String largeBody = "all a b" + " ".repeat(1 << 20);
    Stream<Story> large =
        IntStream.range(0, 16).mapToObj(number -> new Story("large" + number, 0, largeBody));

    new BulkLoad<>(database, stories, null)
        .insertValues(Stream.concat(streamStories(16), large), new BatchWorkers(1));

    assertIndexesMatch(stories, 32);
    long commitCount =
        database.read(
            tx ->
                stories.select(tx, BY_SLUG).startingWith("large").listMembers().stream()
                    .mapToLong(member -> tx.unwrap().getStartTid(member.reference().oid()))
                    .distinct()
                    .count());
    assertThat(commitCount).isEqualTo(4);
  }

  @Test
  void badArgumentsAreNamed() {
    assertThatThrownBy(() -> stories.insertAbsent(BY_SECTION, streamStories(1)))
        .hasMessageContaining("bySection is not");
    assertThatThrownBy(() -> stories.insertAbsent(BY_SLUG, Stream.of(new Story(null, 0, ""))))
        .hasMessageContaining("null key in the index bySlug");
    Stream<Story> longSlug = Stream.of(createStory(0), new Story("s".repeat(600), 0, ""));
    assertThatThrownBy(() -> stories.insertAll(longSlug))
        .hasMessageContainingAll("At index 1 of values", "bySlug", "the limit is");
    assertThatThrownBy(() -> database.run(_ -> stories.insertAll(streamStories(1000))))
        .hasMessageContaining("inside another run");
    assertIndexesMatch(stories, 0);
  }

  private static Stream<Story> streamRepeatedStories() {
    return IntStream.range(0, 500).mapToObj(number -> createStory(number % 50));
  }
}
