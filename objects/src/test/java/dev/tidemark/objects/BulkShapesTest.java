package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tidemark.client.Change;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs every bulk call on generated members whose sizes jump by a factor of 10,000. Each call's
 * download and allocation must be linear in the data, and what it holds at once must not depend on
 * the data. The client has a JVM of its own, so that it has two workers and only it allocates.
 */
@StartsProcesses
class BulkShapesTest {
  private static final long SEED = Long.getLong("tidemark.seed", 1);
  private static final int SMALL_BYTES = 100;
  private static final int SMALL_COUNT = 3000;
  private static final int LARGE_TOTAL_BYTES = 40 << 20;

  /** Two workers and the stream's reader, each with a commit's worth and one more value. */
  private static final int MAX_READ_AHEAD_BYTES = 16 << 20;

  private static final int MAX_BATCH_BYTES = 4 << 20;
  private static final int MAX_DOWNLOAD_FACTOR = 2;
  private static final int MAX_ALLOCATION_FACTOR = 30;

  enum SizeOrder {
    GROWING,
    SHRINKING,
    RANDOM_RUNS
  }

  enum Content {
    RANDOM,
    ZEROS,
    /** Runs of both, so that no stored size predicts the expanded one. */
    MIXED
  }

  record Document(int number, int group, String summary, int revision, Bytes body) {}

  static Stream<String> generateShapes() {
    return Stream.of(SizeOrder.values())
        .flatMap(
            order ->
                Stream.of(Content.values())
                    .filter(content -> content != Content.MIXED || order == SizeOrder.RANDOM_RUNS)
                    .map(content -> order + " " + content + " " + SEED));
  }

  @ParameterizedTest
  @MethodSource("generateShapes")
  void everyBulkCallIsBoundedByBytes(String shape) throws IOException, InterruptedException {
    try (EmbeddedServer server = EmbeddedServer.start()) {
      ProcessBuilder builder =
          TestDatabase.createClientProcess(server, Application.class, "512m", shape);
      builder.command().add(1, "-XX:ActiveProcessorCount=1");
      Process process = builder.redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

      assertThat(process.waitFor()).as(output).isZero();
    }
  }

  /** The members of one shape. */
  private record Members(List<Integer> sizes, Content content) {
    static Members generateMembers(SizeOrder order, Content content, long seed) {
      Random random = new Random(seed);
      List<List<Integer>> runs = new ArrayList<>();
      for (int count = 0; count < SMALL_COUNT; count += runs.getLast().size()) {
        runs.add(Collections.nCopies(1 + random.nextInt(SMALL_COUNT / 4), SMALL_BYTES));
      }
      for (int totalBytes = 0; totalBytes < LARGE_TOTAL_BYTES; ) {
        int sizeBytes = random.nextInt(40_000, 1_000_000);
        runs.add(Collections.nCopies(random.nextInt(1, 8 << 20) / sizeBytes + 1, sizeBytes));
        totalBytes += runs.getLast().size() * sizeBytes;
      }
      switch (order) {
        case GROWING -> {}
        case SHRINKING -> Collections.reverse(runs);
        case RANDOM_RUNS -> Collections.shuffle(runs, random);
      }
      return new Members(runs.stream().flatMap(List::stream).toList(), content);
    }

    long sumBytes() {
      return sizes.stream().mapToLong(Integer::longValue).sum();
    }

    Document createDocument(int number) {
      byte[] body = new byte[sizes.get(number)];
      if (content == Content.RANDOM || (content == Content.MIXED && number / 7 % 2 == 0)) {
        new Random(number).nextBytes(body);
      }
      // An index stores no included value of this length, so a query loads the member.
      String summary = body.length > SMALL_BYTES ? "s".repeat(600) : "s";
      return new Document(number, number % 3, summary, 0, Bytes.copyOf(body));
    }
  }

  static final class Application {
    private static final Index<Document, Integer, String> BY_NUMBER =
        Index.declareUnique("byNumber", Document.class, int.class, Document::number)
            .including(String.class, Document::summary);
    private static final Index<Document, Integer, Void> BY_GROUP =
        Index.declareNonUnique("byGroup", Document.class, int.class, Document::group);
    private static final Index<Document, Integer, Void> BY_REVISION =
        Index.declareNonUnique("byRevision", Document.class, int.class, Document::revision);

    private final SoftAssertions assertions = new SoftAssertions();
    private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private final Members members;
    private final DownloadCounter proxy;
    private final ObjectDatabase database;
    private final int memberCount;

    private Application(Members members, DownloadCounter proxy, TidemarkClient client) {
      this.members = members;
      this.proxy = proxy;
      database = ObjectDatabase.open(client, Document.class);
      memberCount = members.sizes().size();
    }

    static void main(String[] arguments) throws IOException {
      String[] fields = arguments[1].split(" ", -1);
      Members members =
          Members.generateMembers(
              SizeOrder.valueOf(fields[0]), Content.valueOf(fields[1]), Long.parseLong(fields[2]));
      try (DownloadCounter proxy = new DownloadCounter(arguments[0]);
          TidemarkClient client = TestDatabase.connectClient(proxy.getAddress())) {
        new Application(members, proxy, client).runCalls();
      }
    }

    private void runCalls() {
      long emptyTid = getLastTid();
      IndexedCollection<Document> documents = openCollection("documents");
      checkLoad("insertAll", documents, documents::insertAll);
      checkCall(
          "buildIndex",
          () -> {
            documents.buildIndex(BY_REVISION);
            return database.read(tx -> documents.select(tx, BY_REVISION).countEntries());
          });
      checkCall("checkIndexes", () -> database.read(documents::checkIndexes).memberCount());
      checkCall("scan", this::scanDocuments);
      checkCall("feed of creations", () -> readFeed("feed of creations", emptyTid));
      checkCall("migrateTypes", () -> memberCount + database.migrateTypes().rewrittenCount());
      checkCall("countByKey", () -> database.read(tx -> countByGroup(tx, documents)));
      checkCall(
          "listIncluded",
          () -> database.read(tx -> documents.select(tx, BY_NUMBER).listIncluded()).size());
      checkCall("updateAll", () -> documents.updateAll("revise", Application::raiseRevision));
      long fullTid = getLastTid();
      checkCall("deleteAll", () -> database.read(tx -> documents.select(tx, BY_GROUP)).deleteAll());
      checkCall("feed of deletions", () -> readFeed("feed of deletions", fullTid));
      long[] deletionTids =
          database.getClient().changesSince(fullTid).mapToLong(Change::tid).toArray();
      checkCall(
          "undoCommits",
          () -> {
            database.undoCommits(deletionTids);
            return database.read(documents::countMembers);
          });
      IndexedCollection<Document> copies = openCollection("copies");
      checkLoad(
          "insertAbsent of a flatMap",
          copies,
          values -> copies.insertAbsent(BY_NUMBER, Stream.of(1).flatMap(_ -> values)));
      assertions.assertAll();
    }

    private IndexedCollection<Document> openCollection(String name) {
      IndexedCollection<Document> collection =
          database.openCollection(name, Document.class, BY_NUMBER, BY_GROUP);
      collection.buildMemberCount();
      return collection;
    }

    /** Also compares what the load has read of its stream with what it has saved. */
    private void checkLoad(
        String name, IndexedCollection<Document> target, ToLongFunction<Stream<Document>> load) {
      long[] readAheadBytes = new long[memberCount];
      Stream<Document> values =
          IntStream.range(0, memberCount)
              .mapToObj(
                  number -> {
                    if (members.sizes().get(number) > SMALL_BYTES) {
                      readAheadBytes[number] = sumUnsavedBytes(target, number);
                    }
                    return members.createDocument(number);
                  });
      checkCall(name, () -> load.applyAsLong(values));
      checkBound(
          name, "read ahead", Arrays.stream(readAheadBytes).max().orElse(0), MAX_READ_AHEAD_BYTES);
    }

    private long sumUnsavedBytes(IndexedCollection<Document> target, int endNumber) {
      return database.read(
          tx -> {
            long unsavedBytes = 0;
            for (int number = 0; number < endNumber; number++) {
              int sizeBytes = members.sizes().get(number);
              if (sizeBytes > SMALL_BYTES
                  && target.select(tx, BY_NUMBER).equalTo(number).countEntries() == 0) {
                unsavedBytes += sizeBytes;
              }
            }
            return unsavedBytes;
          });
    }

    private long scanDocuments() {
      try (ObjectScan<Document> scan = database.openScan(database.planScan(), Document.class)) {
        return readBatches(
            "scan", () -> scan.readBatch().stream().map(ObjectScan.Item::value).toList());
      }
    }

    private long readFeed(String name, long afterTid) {
      try (ChangeFeed<Document> feed = database.changesSince(afterTid, Document.class)) {
        return readBatches(
            name,
            () ->
                feed.readBatch().stream()
                    .map(item -> item.value().or(item::previousValue).orElseThrow())
                    .toList());
      }
    }

    private long readBatches(String name, Supplier<List<Document>> reader) {
      long documentCount = 0;
      long maxBatchBytes = 0;
      for (List<Document> batch = reader.get(); !batch.isEmpty(); batch = reader.get()) {
        documentCount += batch.size();
        maxBatchBytes =
            Math.max(
                maxBatchBytes, batch.stream().mapToLong(each -> each.body().getLength()).sum());
      }
      checkBound(name, "returned at once", maxBatchBytes, MAX_BATCH_BYTES);
      return documentCount;
    }

    private static long countByGroup(ObjectSnapshot tx, IndexedCollection<Document> documents) {
      return documents
          .select(tx, BY_GROUP)
          .intersect(documents.select(tx, BY_REVISION).equalTo(0))
          .countByKey()
          .values()
          .stream()
          .mapToLong(Long::longValue)
          .sum();
    }

    private static Document raiseRevision(Document old) {
      return new Document(old.number(), old.group(), old.summary(), 1, old.body());
    }

    /** {@code call} returns the number of members that it has handled. */
    private void checkCall(String name, LongSupplier call) {
      long startAllocatedBytes = threads.getTotalThreadAllocatedBytes();
      long downloadedBytes =
          proxy.measureDownload(
              () -> assertions.assertThat(call.getAsLong()).as(name).isEqualTo(memberCount));
      long allocatedBytes = threads.getTotalThreadAllocatedBytes() - startAllocatedBytes;
      checkBound(name, "downloaded", downloadedBytes, MAX_DOWNLOAD_FACTOR * members.sumBytes());
      checkBound(name, "allocated", allocatedBytes, MAX_ALLOCATION_FACTOR * members.sumBytes());
    }

    private void checkBound(String name, String quantity, long actualBytes, long maxBytes) {
      IO.println(
          "%s %s %s of at most %s KiB"
              .formatted(name, quantity, actualBytes >> 10, maxBytes >> 10));
      assertions
          .assertThat(actualBytes)
          .as("bytes that %s %s", name, quantity)
          .isLessThan(maxBytes);
    }

    private long getLastTid() {
      TestDatabase.catchUp(database);
      return database.getClient().getLastTid();
    }
  }
}
