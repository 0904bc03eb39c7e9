package dev.tidemark.replication.microraft.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.OfflineLog;
import dev.tidemark.testing.MemoryDisk;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;

/** One member's {@link DurableLog} on a {@link MemoryDisk}, without threads. */
final class SimulatedLog {
  static final Path DIRECTORY = Path.of("/data/log");
  static final Path MARKER_DIRECTORY = Path.of("/");

  final MemoryDisk disk;
  final List<Member> members;

  /** The writer's steps, which run only if a test runs them. */
  final Queue<Runnable> steps = new ArrayDeque<>();

  DurableLog log;
  private final SplittableRandom random;
  private final long retainedBytes;
  MemoryDisk markerDisk = new MemoryDisk(0);
  HostTime hostTime = new HostTime(0, 0);

  /** Founds a log whose segments have {@code segmentBytes}. */
  SimulatedLog(long seed, int voterCount, int segmentBytes) throws IOException {
    disk = new MemoryDisk(seed);
    random = new SplittableRandom(seed);
    retainedBytes = 16L * segmentBytes;
    members =
        IntStream.range(0, voterCount)
            .mapToObj(id -> new Member(id, "client:1", "peer:1", true))
            .toList();
    openLog(true).recover(LogPosition.START);
    log.markVerified();
  }

  /** Clears the disk marker, and drops a part of the unsynced writes. */
  void rebootMachine() {
    disk.losePower();
    markerDisk = new MemoryDisk(0);
  }

  /** Starts a new process, and returns the last index of its log. */
  long recoverLog(LogPosition checkpoint) throws IOException {
    openLog(false).recover(checkpoint);
    return log.getDurableIndex();
  }

  DurableLog openLog(boolean bootstrap) throws IOException {
    killProcess();
    log =
        new DurableLog(
            createSettings(bootstrap), createEnvironment(), new DurableLog.Listener() {});
    return log;
  }

  OfflineLog openOfflineLog(LogPosition checkpoint) throws IOException {
    killProcess();
    return new OfflineLog(createSettings(false), createEnvironment(), checkpoint);
  }

  private void killProcess() {
    steps.clear();
    disk.killProcess();
    markerDisk.killProcess();
  }

  private LogSettings createSettings(boolean bootstrap) {
    return new LogSettings(
        DIRECTORY,
        new UUID(1, 1),
        0,
        members,
        InetSocketAddress.createUnresolved("unused", 1),
        Duration.ofSeconds(1),
        retainedBytes,
        bootstrap,
        null);
  }

  private LogEnvironment createEnvironment() {
    return new LogEnvironment(
        disk, markerDisk, () -> MARKER_DIRECTORY, steps::add, random, () -> 0, () -> hostTime);
  }

  /** Appends a command without writing it. */
  void appendCommand(int term, int payloadBytes) {
    long index = log.getTail().getLastIndex() + 1;
    log.appendEntry(
        new Entry(index, term, Entry.Kind.COMMAND, createPayload(index, term, payloadBytes)));
  }

  /** Writes and commits a command of term 1 in a record of its own. */
  void commitCommand(int payloadBytes) throws IOException {
    appendCommand(1, payloadBytes);
    log.awaitDurable();
    log.commitThrough(log.getDurableIndex());
  }

  /** Checks that the commands from {@code firstIndex} on can be read from the files unchanged. */
  void checkCommands(long firstIndex) throws IOException {
    try (LogReader reader = log.createReader()) {
      for (long index = firstIndex; index <= log.getDurableIndex(); index++) {
        Batch batch = reader.readEntries(index, index, 1, 1);
        assertThat(batch).as("entry %s", index).isNotNull();
        Entry entry = batch.entries().getFirst();
        if (entry.kind() == Entry.Kind.COMMAND) {
          assertThat(entry.payload())
              .isEqualTo(createPayload(index, entry.term(), entry.payload().length));
        }
      }
    }
  }

  List<Segment> listSegments() throws IOException {
    LogEnvironment environment =
        new LogEnvironment(
            disk, disk, () -> MARKER_DIRECTORY, steps::add, random, () -> 0, () -> hostTime);
    return new SegmentFiles(environment, DIRECTORY, Blocks.BLOCK_BYTES).getList().segments();
  }

  static byte[] createPayload(long index, int term, int payloadBytes) {
    byte[] payload = new byte[payloadBytes];
    new SplittableRandom(index << 16 | term).nextBytes(payload);
    return payload;
  }
}
