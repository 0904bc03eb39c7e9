package dev.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectSnapshot;
import dev.tidemark.objects.Ref;
import dev.tidemark.objects.Subscription;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** {@code changes}, {@code undo} and {@code history trim} against a server in this process. */
class HistoryCommandsTest {
  private record Outcome(int exitCode, String output) {}

  record Note(String text) {}

  private final EmbeddedServer server = EmbeddedServer.start(Map.of("history.pin_grace", "1s"));
  private final TidemarkClient client = server.createClientBuilder().name("importer").connect();
  private final long oid = client.allocateOids(2);

  @AfterEach
  void closeServer() {
    client.close();
    server.close();
  }

  @Test
  void changesFiltersByOidLabelClientAndTime() {
    long firstTid = storeValue("a", oid, 1);
    long secondTid = storeValue("b", oid, 2);
    long thirdTid = storeValue("a", oid + 1, 3);
    Instant secondTime = client.findCommit(secondTid).orElseThrow().time();

    assertThat(listChanges()).containsExactly(firstTid, secondTid, thirdTid);
    assertThat(listChanges("--label", "a")).containsExactly(firstTid, thirdTid);
    assertThat(listChanges("--oid", oid)).containsExactly(firstTid, secondTid);
    assertThat(listChanges("--oid", oid, "--label", "a", "--client", "importer"))
        .containsExactly(firstTid);
    assertThat(listChanges("--writer", "importer")).isEmpty();
    assertThat(listChanges("--until", secondTime)).containsExactly(firstTid, secondTid);
    assertThat(run("changes", "--oid", -1).exitCode()).isEqualTo(ExitCode.USAGE.getCode());
  }

  @Test
  void undoesABatchByItsLabelOnlyWithoutDryRun() {
    storeValue("good", oid, 1);
    storeValue("bad", oid, 2);
    storeValue("good", oid + 1, 3);
    storeValue("bad", oid, 4);

    assertThat(run("undo", "--label", "bad", "--dry-run").output())
        .contains("Would undo 2 commits", "1 objects reverted");
    assertThat(readValue(oid)).isEqualTo(4);

    assertThat(run("undo", "--label", "bad").exitCode()).isZero();
    assertThat(readValue(oid)).isEqualTo(1);
    assertThat(readValue(oid + 1)).isEqualTo(3);

    Outcome repeated = run("undo", "--label", "bad");
    assertThat(repeated.exitCode()).isEqualTo(ExitCode.FAILURE.getCode());
    assertThat(repeated.output()).contains("OID: " + oid);
    assertThat(run("undo").exitCode()).isEqualTo(ExitCode.USAGE.getCode());
    assertThat(run("undo", "--label", "absent").exitCode()).isEqualTo(ExitCode.USAGE.getCode());
  }

  @Test
  void undoOfAPeriodOmitsTheCommitsOfSubscriptions() {
    ObjectDatabase database = ObjectDatabase.open(client, Note.class);
    Ref<Note> note = database.run(tx -> tx.create(new Note("good")));
    Instant startTime = findLastCommitTime();
    database.run(tx -> tx.set(note, new Note("bad")));
    runSubscription(database);
    Instant endTime = findLastCommitTime();
    runSubscription(database);

    Outcome outcome = run("undo", "--since", startTime, "--until", endTime);

    assertThat(outcome.output()).contains("Undid 1 commits");
    try (ObjectSnapshot snapshot = database.beginLatest()) {
      assertThat(snapshot.get(note).text()).isEqualTo("good");
    }
  }

  @Test
  void trimEndsTheUndoOfEarlierCommits() {
    storeValue("", oid, 1);
    long tid = storeValue("", oid, 2);

    assertThat(run("history", "trim", "--keep", "1h").exitCode()).isZero();
    assertThat(run("undo", "--tid", tid, "--dry-run").exitCode()).isZero();
    assertThat(run("history", "trim", "--keep", "0s").exitCode()).isZero();

    assertThat(run("undo", "--tid", tid).output()).contains("history no longer has");
    assertThat(readValue(oid)).isEqualTo(2);
  }

  /** Bug 1460. A primary of release 0.4 would collect, so the command itself must refuse. */
  @Test
  void gcRefusesAKeepBeyondTheHistoryBeforeAskingThePrimary() {
    storeValue("", 0, 1);
    storeValue("", oid, 2);
    assertThat(run("history", "trim", "--keep", "0s").exitCode()).isZero();

    Outcome outcome = run("gc", "--keep", "1h");

    assertThat(outcome.output()).contains("--keep starts before the retained history");
    assertThat(outcome.exitCode()).isEqualTo(ExitCode.USAGE.getCode());
  }

  private static void runSubscription(ObjectDatabase database) {
    try (Subscription subscription = database.subscribe("search", Note.class, _ -> {})) {
      await().atMost(Duration.ofMinutes(1)).until(subscription::isDelivering);
    }
  }

  private Instant findLastCommitTime() {
    return client.findCommit(client.getLastTid()).orElseThrow().time();
  }

  private long storeValue(String label, long storedOid, int value) {
    try (Transaction transaction = client.beginLatest()) {
      return transaction.setLabel(label).store(storedOid, new byte[] {(byte) value}).commit();
    }
  }

  private int readValue(long readOid) {
    try (Transaction transaction = client.beginLatest()) {
      return transaction.load(readOid)[0];
    }
  }

  private List<Long> listChanges(Object... options) {
    Outcome outcome = run(Stream.concat(Stream.of("changes"), Stream.of(options)).toArray());
    assertThat(outcome.exitCode()).as(outcome.output()).isZero();
    return outcome.output().lines().map(line -> Long.valueOf(line.split(" ", -1)[1])).toList();
  }

  private Outcome run(Object... arguments) {
    StringWriter output = new StringWriter();
    String[] texts =
        Stream.concat(Stream.of(arguments), Stream.of("--servers", server.getAddress()))
            .map(String::valueOf)
            .toArray(String[]::new);
    int exitCode =
        Main.createCommandLine(texts)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(texts);
    return new Outcome(exitCode, output.toString());
  }
}
