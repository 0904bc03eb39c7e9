package dev.tidemark.operations.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.operations.backup.FaultyObjectStore.Interceptor;
import dev.tidemark.operations.backup.FaultyObjectStore.Reply;
import dev.tidemark.operations.backup.FaultyObjectStore.Request;
import dev.tidemark.server.command.ExitCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A transient failure of any kind of request is repeated, and a lasting one ends the command. */
class S3FaultTest {
  enum Fault {
    LOST_REQUEST((_, _) -> Reply.NONE),
    LOST_REPLY(
        (_, execution) -> {
          var _ = execution.get();
          return Reply.NONE;
        }),
    BROKEN_BODY(
        (_, execution) -> {
          Reply reply = execution.get();
          return new Reply(reply.status(), reply.tag(), reply.body(), reply.body().length() / 2);
        }),
    CONFLICT((_, _) -> Reply.createError(409, "ConditionalRequestConflict")),
    EXPIRED_TOKEN((_, _) -> Reply.createError(400, "ExpiredToken"));

    @SuppressWarnings("ImmutableEnumChecker") // No interceptor has a state.
    final Interceptor interceptor;

    Fault(Interceptor interceptor) {
      this.interceptor = interceptor;
    }
  }

  @TempDir Path directory;
  private Path credentialsFile;
  private FaultyObjectStore store;
  private BackupFixture fixture;

  @BeforeEach
  void startServers() throws IOException {
    store = new FaultyObjectStore();
    credentialsFile = directory.resolve("credentials");
    writeCredentials("aws_access_key_id=first\naws_secret_access_key=secret");
    fixture =
        new BackupFixture(
            directory,
            "s3://bucket/backup",
            List.of("--s3-endpoint=" + store.getEndpoint(), "--s3-credentials=" + credentialsFile));
  }

  @AfterEach
  void stopServers() {
    fixture.close();
    store.close();
  }

  @ParameterizedTest
  @EnumSource
  void firstRequestOfEachKindMayFail(Fault fault) {
    Set<String> failedKinds = ConcurrentHashMap.newKeySet();
    store.interceptor =
        (request, execution) ->
            failedKinds.add(formatKind(request))
                ? fault.interceptor.interceptRequest(request, execution)
                : execution.get();
    fixture.createObjects(9);
    fixture.runBackup().assertSuccess();
    long tid = fixture.storeText("in an increment");
    fixture.runBackup().assertSuccess();

    failedKinds.clear();
    fixture.assertRestores(tid);

    assertThat(failedKinds).anyMatch(kind -> kind.startsWith("PUT backup/restore-"));
  }

  @Test
  void followWaitsForAnObjectStoreThatIsUnavailableAtItsStart() throws InterruptedException {
    long tid = fixture.storeText("before the start");
    store.interceptor = (_, _) -> Reply.createError(503, "SlowDown");
    fixture.runBackup("--s3-timeout=500ms").assertFailure(ExitCode.UNAVAILABLE);

    // The store recovers only after a request's retries have timed out.
    AtomicReference<Instant> outageEnd = new AtomicReference<>();
    store.interceptor =
        (_, execution) -> {
          outageEnd.compareAndSet(null, Instant.now().plusSeconds(3));
          return Instant.now().isBefore(outageEnd.get())
              ? Reply.createError(503, "SlowDown")
              : execution.get();
        };
    Thread follower =
        Thread.ofPlatform().start(() -> fixture.runBackup("--follow", "--s3-timeout=500ms"));
    try {
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> !follower.isAlive() || fixture.runRestore("--to=" + tid).exitCode() == 0);
      assertThat(follower.isAlive()).isTrue();
      fixture.assertRestoredState(tid);
    } finally {
      follower.interrupt();
      follower.join();
    }
  }

  @Test
  void unimplementedRequestIsNotRepeated() {
    AtomicInteger requestCount = new AtomicInteger();
    store.interceptor =
        (_, _) -> {
          requestCount.incrementAndGet();
          return Reply.createError(501, "NotImplemented");
        };

    fixture.runBackup().assertFailure(ExitCode.FAILURE, "501");

    assertThat(requestCount).hasValue(1);
  }

  @Test
  void credentialsAreReplacedByAnOlderFileAfterAnInvalidOne() {
    AtomicInteger refusalCount = new AtomicInteger();
    store.interceptor =
        (request, execution) -> {
          if (request.findHeader("Authorization").contains("Credential=second/")) {
            return execution.get();
          }
          writeCredentials(
              refusalCount.incrementAndGet() == 1
                  ? "aws_access_key_id=second\nthe renewal has failed"
                  : "aws_access_key_id=second\naws_secret_access_key=secret");
          return Reply.createError(400, "ExpiredToken");
        };

    fixture.runBackup().assertSuccess();

    assertThat(refusalCount).hasValue(2);
  }

  private void writeCredentials(String lines) {
    try {
      Files.writeString(credentialsFile, "[default]\n" + lines + "\n");
      Files.setLastModifiedTime(credentialsFile, FileTime.fromMillis(0));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static String formatKind(Request request) {
    return "%s %s %s %s"
        .formatted(
            request.method(),
            request.key().replaceAll("\\p{XDigit}{8,}", ""),
            new TreeSet<>(request.query().keySet()),
            request.findHeader("If-Match") != null);
  }
}
