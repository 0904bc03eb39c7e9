package dev.tidemark.replication.microraft.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.base.io.Disk;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.ReplicatedLog;
import dev.tidemark.replication.microraft.MicroRaftLog;
import dev.tidemark.testing.ExpectedFailure;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableLogTest {
  private static final int BLOCK = Blocks.BLOCK_BYTES;
  private static final List<Member> MEMBERS =
      Stream.of(0, 1, 2).map(id -> new Member(id, "client:1", "peer:1", true)).toList();

  @TempDir Path directory;
  private UUID databaseId = UUID.randomUUID();
  private Path markerDirectory = MicroRaftLog.getDefaultMarkerDirectory();
  private DurableLog log;

  @BeforeEach
  void createLog() throws IOException {
    reopenLog();
    log.markVerified();
  }

  @AfterEach
  void closeLog() throws IOException {
    log.close();
  }

  @Test
  void recoversEntriesVoteAndCommitIndex() throws IOException {
    log.saveVote(2, 1);
    appendEntries(30, 2, 10_000);
    log.appendEntry(Entry.createMembers(32, 2, MEMBERS.subList(0, 2)));
    log.commitThrough(32);
    appendEntries(1, 2, ReplicatedLog.MAX_ENTRY_BYTES);
    reopenLog();

    assertThat(log.isVerifiedAtStart()).isTrue();
    assertThat(log.getStateFile().getTerm()).isEqualTo(2);
    assertThat(log.getStateFile().getVotedFor()).isEqualTo(1);
    assertThat(log.getTail().getCommitPoint())
        .isEqualTo(new CommitPoint(32, 2, 32, MEMBERS.subList(0, 2), RejoinNonces.EMPTY));
    assertThat(readTerms()).hasSize(32).containsOnly(2);
  }

  @Test
  void copyPointPrecedesTheStateAfterTheOldestSegmentIsLost() throws IOException {
    assertCopyPointSurvivesLostSegment();
  }

  private void assertCopyPointSurvivesLostSegment() throws IOException {
    Path oldestSegment = findNewestSegment();
    appendEntries(7, 2, 10_000);
    LogPosition state = new LogPosition(2, log.getDurableIndex());
    appendBarrier(3);
    log.commitThrough(log.getDurableIndex());
    appendEntries(1, 3, 100);
    reopenLog(state);
    log.close();
    Files.delete(oldestSegment);

    openLog(state);

    CommitPoint point = log.findCommitPoint(0);
    assertThat(point.index()).as("the copy's index").isBetween(log.getBaseIndex(), state.index());
    assertThat(point.term()).isEqualTo(2);
    assertThat(point.members()).isEqualTo(MEMBERS);
  }

  /** The members and nonces before the second barrier are then unknown. */
  @Test
  @ExpectedFailure(bug = 1276, message = "the copy's index")
  void copyPointPrecedesTheStateAfterASegmentWithABarrierIsLost() throws IOException {
    appendBarrier(2);
    assertCopyPointSurvivesLostSegment();
  }

  private void appendBarrier(int term) throws IOException {
    long index = log.getTail().getLastIndex() + 1;
    log.appendEntry(new Entry(index, term, Entry.Kind.BARRIER, RejoinNonces.EMPTY.encodeNonces()));
    log.awaitDurable();
  }

  @Test
  void neverRevivesTruncatedEntries() throws IOException {
    appendEntries(30, 1, 10_000);
    log.truncateFrom(4);
    appendEntries(2, 2, 100);
    assertThat(readTerms()).containsExactly(1, 1, 2, 2);
    reopenLog();
    assertThat(readTerms()).containsExactly(1, 1, 2, 2);
    assertThat(log.isVerifiedAtStart()).isTrue();
  }

  @Test
  void reusesFilesWithoutAcceptingTheirOldRecords() throws IOException {
    for (int round = 0; round < 20; round++) {
      appendEntries(7, 1, 10_000);
      log.commitThrough(log.getDurableIndex());
      log.purgeThrough(log.getDurableIndex(), 0);
    }
    long lastIndex = log.getDurableIndex();
    assertThat(listSegmentFiles()).hasSizeLessThan(6);
    reopenLog();
    assertThat(log.getDurableIndex()).isEqualTo(lastIndex);
    assertThat(log.isVerifiedAtStart()).isTrue();
  }

  @Test
  void dropsTornWriteAndStaysVerified() throws IOException {
    appendEntries(2, 1, 100);
    Path segment = findNewestSegment();
    byte[] content = Files.readAllBytes(segment);
    System.arraycopy(content, 3 * BLOCK, content, 4 * BLOCK, 40);
    Files.write(segment, content);
    reopenLog();
    assertThat(readTerms()).hasSize(2);
    assertThat(log.isVerifiedAtStart()).isTrue();
  }

  @Test
  void isUnverifiedAfterDamageToAnyAcknowledgedBatch() throws IOException {
    for (int block : new int[] {4, 3, 0}) {
      long lastIndex = log.getDurableIndex();
      appendEntries(3, 1, 100);
      Path segment = findNewestSegment();
      flipBit(segment, block * BLOCK + 20);
      flipBit(segment, BLOCK + 20); // The second copy of the header.
      reopenLog();
      assertThat(log.isVerifiedAtStart()).isFalse();
      assertThat(log.getDurableIndex()).isEqualTo(lastIndex + Math.max(0, block - 2));
      log.markVerified();
    }
  }

  @Test
  void isUnverifiedAfterLosingItsVote() throws IOException {
    byte[] state = Files.readAllBytes(directory.resolve("state"));
    log.saveVote(5, 2);
    Files.write(directory.resolve("state"), state);
    reopenLog();
    assertThat(log.isVerifiedAtStart()).isFalse();
    reopenLog();
    assertThat(log.isVerifiedAtStart()).as("a second start proves nothing").isFalse();
  }

  @Test
  void trustsNoMarkerOnDisk() throws IOException {
    markerDirectory = Path.of("target", "markers");
    reopenLog();
    log.markVerified();
    reopenLog();
    assertThat(log.isVerifiedAtStart())
        .isEqualTo(Files.getFileStore(markerDirectory).type().equals("tmpfs"));
  }

  @Test
  void refusesDirectoryOfAnotherDatabase() {
    databaseId = UUID.randomUUID();
    assertThatThrownBy(this::reopenLog).hasMessageContaining("belongs to member 0 of database");
  }

  @Test
  void boundsMemoryAndReadsEvictedEntriesFromDisk() throws IOException {
    appendEntries(70, 1, 1 << 20);
    log.commitThrough(log.getDurableIndex());
    log.evictEntries(0);
    // With -Xmx3g, each entry occupies a region of 2 MiB, and the tail has 61 MiB.
    assertThat(log.getTail().getBaseIndex()).isBetween(40L, 45L);
    log.evictEntries(Long.MAX_VALUE);
    assertThat(log.getTail().getBaseIndex()).isGreaterThan(65);
    assertThat(readTerms()).hasSize(70);
  }

  @Test
  void purgesWhileTheDiskLagsBehindTheCommitIndex() throws IOException {
    RejoinNonces nonces = new RejoinNonces(Map.of(2, 71L));
    log.appendEntry(new Entry(2, 1, Entry.Kind.BARRIER, nonces.encodeNonces()));
    for (long index = 3; index <= 100; index++) {
      log.appendEntry(new Entry(index, 1, Entry.Kind.COMMAND, new byte[10_000]));
    }
    log.commitThrough(100);
    log.awaitDurable();

    log.purgeThrough(100, 0);

    assertThat(log.getBaseIndex()).isGreaterThan(80);
    reopenLog();
    assertThat(log.getTail().getCommitPoint())
        .isEqualTo(new CommitPoint(100, 1, 1, MEMBERS, nonces));
  }

  private void reopenLog() throws IOException {
    reopenLog(LogPosition.START);
  }

  private void reopenLog(LogPosition checkpoint) throws IOException {
    if (log != null) {
      log.close();
    }
    openLog(checkpoint);
  }

  private void openLog(LogPosition checkpoint) throws IOException {
    LogSettings settings =
        new LogSettings(
            directory,
            databaseId,
            0,
            MEMBERS,
            InetSocketAddress.createUnresolved("unused", 1),
            Duration.ofSeconds(1),
            0,
            true,
            null);
    log = new DurableLog(settings, markerDirectory, new DurableLog.Listener() {});
    log.recover(checkpoint);
  }

  /** Writes one batch per entry. */
  private void appendEntries(int count, int term, int payloadBytes) throws IOException {
    for (int i = 0; i < count; i++) {
      long index = log.getTail().getLastIndex() + 1;
      byte[] payload = ByteBuffer.allocate(payloadBytes).putLong(index).array();
      log.appendEntry(new Entry(index, term, Entry.Kind.COMMAND, payload));
      log.awaitDurable();
    }
  }

  private List<Integer> readTerms() throws IOException {
    List<Integer> terms = new ArrayList<>();
    try (LogReader reader = log.createReader()) {
      for (long index = log.getBaseIndex() + 1; index <= log.getDurableIndex(); index++) {
        Entry entry = reader.readEntries(index, index, 1, 1).entries().getFirst();
        if (entry.kind() == Entry.Kind.COMMAND) {
          assertThat(ByteBuffer.wrap(entry.payload()).getLong()).isEqualTo(index);
        }
        terms.add(entry.term());
      }
    }
    return terms;
  }

  private List<Path> listSegmentFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> !file.endsWith("state")).toList();
    }
  }

  private Path findNewestSegment() throws IOException {
    return new SegmentFiles(
            new LogEnvironment(
                Disk.SYSTEM,
                Disk.SYSTEM,
                () -> directory,
                Runnable::run,
                new Random(),
                () -> 0,
                HostTime::readSystemClocks),
            directory,
            BLOCK)
        .getList()
        .segments()
        .getLast()
        .path();
  }

  private static void flipBit(Path file, int offset) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[offset] ^= 1;
    Files.write(file, content);
  }
}
