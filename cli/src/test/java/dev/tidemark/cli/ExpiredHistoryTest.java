package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.BlobUpload;
import dev.tidemark.client.Change;
import dev.tidemark.client.CommitHistory;
import dev.tidemark.client.CommitSummary;
import dev.tidemark.client.MapHandle;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.ObjectNotFoundException;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.References;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.Transaction;
import dev.tidemark.protocol.CommitFilter;
import dev.tidemark.protocol.ImportMarker;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.tree.TreeEntry;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * No read takes what is absent or expired for empty. A read that names a bound equals its result on
 * the whole history, or throws. A list of the latest entries may end early only below the horizon.
 */
class ExpiredHistoryTest {
  enum Loss {
    TRIM,
    CHANGE_LOG_EXPIRY,
    RESTORE
  }

  private static final String LABEL = "edit";
  private static final CommitFilter FILTER = CommitFilter.ALL.withLabel(LABEL);
  private static final byte[] KEY = {1};

  /** Each commit fills most of a page of a listing, so a stream makes several requests. */
  private static final int METADATA_BYTES = 200 << 10;

  private static final int COMMIT_COUNT = 12;

  @TempDir Path directory;
  private EmbeddedServer server;
  private TidemarkClient client;
  private MapHandle map;
  private long deletedOid;
  private long blobOid;
  private Instant time;
  private final List<Long> tids = new ArrayList<>();

  @BeforeEach
  void writeHistory() throws IOException {
    startServer("source", Map.of());
    map = client.run(writer -> writer.createMap(4096));
    deletedOid = client.run(writer -> writer.create(new byte[1], References.of()));
    try (BlobUpload upload = client.uploadBlob(new ByteArrayInputStream(new byte[100_000]))) {
      blobOid = client.run((Transaction writer) -> writer.createBlob(upload));
    }
    for (int index = 0; index < COMMIT_COUNT; index++) {
      Transaction writer = client.begin().setLabel(LABEL).setMetadata(new byte[METADATA_BYTES]);
      writer.store(0, new byte[index + 1], References.of(map.rootOid()));
      writer.openMap(map, NodeCache.NONE).put(TreeEntry.ofCounter(KEY, index));
      if (index == COMMIT_COUNT / 2) {
        writer.delete(deletedOid).delete(blobOid);
      }
      tids.add(writer.commit());
    }
    time = client.findCommit(tids.get(1)).orElseThrow().time();
  }

  @AfterEach
  void stopServer() {
    client.close();
    server.close();
  }

  @ParameterizedTest
  @EnumSource
  void readsEqualTheWholeHistoryOrThrow(Loss loss) {
    Map<String, Object> expectedResults = new HashMap<>();
    createBoundedReads().forEach((name, read) -> expectedResults.put(name, read.get()));
    createLatestLists().forEach((name, list) -> expectedResults.put(name, list.get().toList()));

    loseHistory(loss);

    SoftAssertions.assertSoftly(
        softly -> {
          createBoundedReads()
              .forEach(
                  (name, read) ->
                      tryRead(read)
                          .ifPresent(
                              result ->
                                  softly
                                      .assertThat(result)
                                      .as(name)
                                      .isEqualTo(expectedResults.get(name))));
          createLatestLists()
              .forEach(
                  (name, list) ->
                      tryRead(() -> list.get().toList())
                          .ifPresent(listed -> checkLatestList(softly, name, listed)));
        });
  }

  @Test
  void streamsThatATrimInterruptsAreCompleteOrThrow() {
    Map<String, Iterator<Long>> iterators = new LinkedHashMap<>();
    Map<String, Long> firstTids = new HashMap<>();
    createLatestLists()
        .forEach(
            (name, list) -> {
              iterators.put(name, list.get().iterator());
              firstTids.put(name, iterators.get(name).next());
            });

    loseHistory(Loss.TRIM);

    SoftAssertions.assertSoftly(
        softly ->
            iterators.forEach(
                (name, iterator) -> {
                  List<Long> listed = new ArrayList<>(List.of(firstTids.get(name)));
                  tryRead(
                          () -> {
                            iterator.forEachRemaining(listed::add);
                            return listed;
                          })
                      .ifPresent(_ -> checkLatestList(softly, name, listed));
                }));
  }

  /** An import fills another database, in which the earlier TIDs mean nothing. */
  @Test
  void snapshotsWithinAnImportAreCompleteOrThrow() {
    Path archive = directory.resolve("archive");
    var _ = runOrThrow("export", "--output", archive);
    stopServer();
    startServer("imported", Map.of());
    var _ = runOrThrow("import", "--input", archive);

    CommitHistory history = client.getHistory();
    List<Long> importTids =
        history
            .listLatestCommits(CommitFilter.ALL.withLabel(ImportMarker.LABEL))
            .map(CommitSummary::getTid)
            .toList();
    assertThat(importTids).hasSizeGreaterThan(2);
    for (long tid : importTids) {
      tryRead(() -> readAt(tid, snapshot -> snapshot.load(0).length))
          .ifPresent(length -> assertThat(length).isEqualTo(COMMIT_COUNT));
    }
    assertThat(history.listRevisions(0)).hasSize(1);
  }

  @Test
  void readsOfAbsentObjectsThrow() {
    long unusedOid = client.allocateOids(1);
    try (ReadTransaction latest = client.beginLatest()) {
      for (long oid : new long[] {unusedOid, deletedOid, blobOid}) {
        assertThatThrownBy(() -> latest.load(oid)).isInstanceOf(ObjectNotFoundException.class);
        assertThatThrownBy(() -> readBlob(latest, oid)).isInstanceOf(ObjectNotFoundException.class);
        assertThatThrownBy(() -> latest.getBlobSize(oid))
            .isInstanceOf(ObjectNotFoundException.class);
      }
    }
    try (ReadTransaction beforeCreation = client.beginAt(0)) {
      assertThatThrownBy(() -> beforeCreation.openMap(map, NodeCache.NONE).findEntry(KEY))
          .isInstanceOf(TidemarkException.class);
    }
    long futureTid = tids.getLast() + 1_000_000;
    assertThatThrownBy(() -> client.getHistory().listCommits(0, futureTid, FILTER).toList())
        .isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> client.beginAt(futureTid))
        .isInstanceOf(IllegalArgumentException.class);
  }

  private Map<String, Supplier<Object>> createBoundedReads() {
    CommitHistory history = client.getHistory();
    long tid = tids.get(1);
    Map<String, Supplier<Object>> reads = new LinkedHashMap<>();
    reads.put("load", () -> readAt(tid, snapshot -> snapshot.load(0).length));
    reads.put("exists", () -> readAt(tid, snapshot -> snapshot.exists(deletedOid)));
    reads.put("openBlob", () -> readAt(tid, snapshot -> readBlob(snapshot, blobOid)));
    reads.put(
        "findEntry",
        () ->
            readAt(
                tid,
                snapshot ->
                    Optional.ofNullable(snapshot.openMap(map, NodeCache.NONE).findEntry(KEY))
                        .map(entry -> Arrays.toString(entry.value()))));
    reads.put("listOids", () -> client.listOids(tid, 0, 1 << 20).anyMatch(o -> o == deletedOid));
    reads.put(
        "listCommits",
        () -> history.listCommits(tid, tids.getLast(), FILTER).map(CommitSummary::getTid).toList());
    reads.put(
        "listCommits from 0",
        () -> history.listCommits(0, tids.getLast(), FILTER).map(CommitSummary::getTid).toList());
    reads.put(
        "changesSince",
        () -> client.changesSince(tid).map(Change::tid).filter(tids::contains).toList());
    reads.put("findTidAt", () -> history.findTidAt(time));
    reads.put(
        "undoCommits",
        () -> {
          try (Transaction undo = client.beginLatest()) {
            undo.undoCommits(tids.stream().skip(2).mapToLong(Long::longValue).toArray());
            return undo.load(0).length;
          }
        });
    reads.put("changes --since", () -> countPrintedCommits("changes", "--since", time));
    reads.put(
        "undo --since", () -> runOrThrow("undo", "--dry-run", "--label", LABEL, "--since", time));
    return reads;
  }

  /** Each list has the TIDs of the edits, newest first. */
  private Map<String, Supplier<Stream<Long>>> createLatestLists() {
    CommitHistory history = client.getHistory();
    return Map.of(
        "listLatestCommits",
        () -> history.listLatestCommits(FILTER).map(CommitSummary::getTid),
        "listRevisions of an object",
        () -> history.listRevisions(0).map(revision -> revision.version().startTid()),
        "listRevisions of a key",
        () -> history.listRevisions(map, KEY).map(revision -> revision.commit().tid()));
  }

  private void checkLatestList(SoftAssertions softly, String name, List<Long> listedTids) {
    long horizonTid = client.getHistory().getHorizonTid();
    int retainedCount = (int) tids.stream().filter(tid -> tid > horizonTid).count();
    // An object that exists has a revision, however old it is.
    int minCount = Math.max(retainedCount, name.endsWith("object") ? 1 : 0);
    int count = Math.clamp(listedTids.size(), minCount, tids.size());
    softly.assertThat(listedTids).as(name).isEqualTo(tids.reversed().subList(0, count));
  }

  private void loseHistory(Loss loss) {
    switch (loss) {
      case TRIM -> trimHistory();
      case CHANGE_LOG_EXPIRY -> {
        stopServer();
        startServer("source", Map.of("changes.exact_retention", "1s"));
        trimHistory();
        await().atMost(Duration.ofMinutes(2)).until(() -> client.findCommit(tids.get(2)).isEmpty());
      }
      case RESTORE -> {
        Path archive = directory.resolve("archive");
        var _ = runOrThrow("backup", "--output", archive);
        Path restored = directory.resolve("restored");
        assertThat(CommandResult.runCommand("restore", "--input", archive, "--directory", restored))
            .returns(0, CommandResult::exitCode);
        stopServer();
        startServer("restored", Map.of());
      }
    }
  }

  /** Keeps the last two edits. */
  private void trimHistory() {
    long horizonTid = tids.get(COMMIT_COUNT - 3);
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> client.getHistory().trimHistory(horizonTid) >= horizonTid);
  }

  private void startServer(String name, Map<String, String> settings) {
    Map<String, String> allSettings = new HashMap<>(settings);
    allSettings.put("history.pin_grace", "1s");
    server = EmbeddedServer.start(directory.resolve(name), allSettings);
    client = server.createClientBuilder().connect();
  }

  private Object readAt(long tid, Function<ReadTransaction, Object> read) {
    try (ReadTransaction snapshot = client.beginAt(tid)) {
      snapshot.setCacheAdmission(false);
      return read.apply(snapshot);
    }
  }

  private static int readBlob(ReadTransaction snapshot, long oid) {
    try (InputStream input = snapshot.openBlob(oid)) {
      return input.readAllBytes().length;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns nothing if {@code read} is refused, other than for an absent object. */
  private static <T> Optional<T> tryRead(Supplier<T> read) {
    try {
      return Optional.of(read.get());
    } catch (ObjectNotFoundException e) {
      throw new AssertionError("Expired data was reported as absent", e);
    } catch (TidemarkException | IllegalArgumentException | CommandFailedException _) {
      return Optional.empty();
    }
  }

  private long countPrintedCommits(Object... arguments) {
    String output = runOrThrow(arguments);
    return tids.stream().filter(tid -> output.contains("TID " + tid)).count();
  }

  private String runOrThrow(Object... arguments) {
    CommandResult result =
        CommandResult.runCommand(
            Stream.concat(Stream.of(arguments), Stream.of("--servers", server.getAddress()))
                .toArray());
    if (result.exitCode() != 0) {
      throw new CommandFailedException(result.errors());
    }
    return result.output();
  }

  private static final class CommandFailedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    CommandFailedException(String errors) {
      super(errors);
    }
  }
}
