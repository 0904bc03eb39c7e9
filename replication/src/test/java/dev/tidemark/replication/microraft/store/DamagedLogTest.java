package dev.tidemark.replication.microraft.store;

import static dev.tidemark.base.io.Disk.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.OfflineLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage that destroys whole records, parity included, before the end of the log. */
class DamagedLogTest {
  private static final int SEGMENT_BYTES = 256 << 10;
  private static final long LAST_INDEX = 20;
  private static final LogPosition CHECKPOINT = new LogPosition(1, 10);

  private SimulatedLog simulation;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void skipsDamageThatTheCheckpointCovers(int voterCount) throws IOException {
    for (long firstIndex = 2; firstIndex <= CHECKPOINT.index(); firstIndex++) {
      for (long lastIndex : List.of(firstIndex, CHECKPOINT.index())) {
        writeLog(voterCount);
        destroyRecords(firstIndex, lastIndex);

        for (int start = 0; start < 2; start++) {
          assertThat(simulation.recoverLog(CHECKPOINT)).isEqualTo(LAST_INDEX);
          simulation.checkCommands(CHECKPOINT.index() + 1);
        }
      }
    }
  }

  @Test
  void staysVerifiedAfterDamageThatTheCheckpointCovers() throws IOException {
    writeLog(3);
    destroyRecords(4, 5);

    simulation.recoverLog(CHECKPOINT);

    assertThat(simulation.log.isVerifiedAtStart()).isTrue();
  }

  /** The next segment's commit point then lies before the oldest entry. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void skipsLostSegmentThatTheCheckpointCovers(int voterCount) throws IOException {
    simulation = new SimulatedLog(1, voterCount, SEGMENT_BYTES);
    while (simulation.listSegments().size() < 2) {
      simulation.commitCommand(30_000);
    }
    LogPosition checkpoint = new LogPosition(1, simulation.log.getDurableIndex());
    simulation.commitCommand(100);
    simulation.disk.deleteFile(simulation.listSegments().getFirst().path());

    assertThat(simulation.recoverLog(checkpoint)).isEqualTo(checkpoint.index() + 1);
    simulation.checkCommands(checkpoint.index() + 1);
  }

  @Test
  void neverSkipsMembershipChange() throws IOException {
    simulation = new SimulatedLog(1, 4, SEGMENT_BYTES);
    simulation.commitCommand(100);
    List<Member> members = simulation.members.subList(0, 3);
    simulation.log.appendEntry(Entry.createMembers(3, 1, members));
    simulation.log.awaitDurable();
    appendCommands();
    destroyRecords(3, 3);

    assertThat(simulation.recoverLog(CHECKPOINT)).isEqualTo(2);
    assertThat(simulation.log.isVerifiedAtStart()).isFalse();
  }

  @Test
  void neverSkipsToEntriesOfAnotherTerm() throws IOException {
    writeLog(3);
    destroyRecords(4, 4);

    assertThat(simulation.recoverLog(new LogPosition(2, CHECKPOINT.index()))).isEqualTo(3);
  }

  @Test
  void standaloneServerRefusesDamageAboveTheCheckpointAndChangesNoFile() throws IOException {
    writeLog(1);
    simulation.rebootMachine();
    destroyRecords(CHECKPOINT.index(), CHECKPOINT.index() + 1);
    Map<Path, byte[]> contents = readFiles(SimulatedLog.DIRECTORY);

    assertThatThrownBy(() -> simulation.recoverLog(CHECKPOINT))
        .hasMessageContaining("missing or damaged");

    assertThat(readFiles(SimulatedLog.DIRECTORY)).usingRecursiveComparison().isEqualTo(contents);
  }

  @Test
  void standaloneServerRefusesMissingSegmentAndChangesNoFile() throws IOException {
    writeLogWithoutThirdSegment(1);
    Map<Path, byte[]> contents = readFiles(SimulatedLog.DIRECTORY);

    assertThatThrownBy(() -> simulation.recoverLog(CHECKPOINT))
        .hasMessageContaining("missing or damaged");

    assertThat(readFiles(SimulatedLog.DIRECTORY)).usingRecursiveComparison().isEqualTo(contents);
  }

  @Test
  void memberWithMissingSegmentStartsUnverifiedAndKeepsTheEarlierSegments() throws IOException {
    writeLogWithoutThirdSegment(3);
    Map<Path, byte[]> contents = readFiles(SimulatedLog.DIRECTORY);
    contents.keySet().removeIf(path -> !path.toString().contains("segment-"));

    simulation.recoverLog(CHECKPOINT);

    assertThat(simulation.log.isVerifiedAtStart()).isFalse();
    assertThat(readFiles(SimulatedLog.DIRECTORY.resolve("damaged")).values())
        .containsAll(contents.values());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void replaysCommandsBeforeMissingSegment(int voterCount) throws IOException {
    long lastIntactIndex = writeLogWithoutThirdSegment(voterCount);

    assertThat(listReplayedIndexes(CHECKPOINT))
        .isEqualTo(LongStream.rangeClosed(CHECKPOINT.index() + 1, lastIntactIndex).boxed().toList())
        .isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void replaysPreservedSegmentsBeforeMissingSegment(int startCount) throws IOException {
    long lastIntactIndex = writeLogWithoutThirdSegment(3);
    for (int start = 0; start < startCount; start++) {
      simulation.recoverLog(CHECKPOINT);
      simulation.commitCommand(100);
    }

    assertThat(listReplayedIndexes(CHECKPOINT))
        .isEqualTo(LongStream.rangeClosed(CHECKPOINT.index() + 1, lastIntactIndex).boxed().toList())
        .isNotEmpty();
    assertThat(listReplayedIndexes(new LogPosition(2, CHECKPOINT.index()))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void replaysPreservedSegmentsIfTheLogDirectoryRetainsOnlyOne(int retainedIndex)
      throws IOException {
    simulation = new SimulatedLog(1, 3, SEGMENT_BYTES);
    List<Segment> segments = writeFiveSegments();
    simulation.disk.deleteFile(segments.get(2).path());
    simulation.recoverLog(CHECKPOINT);
    simulation.commitCommand(100);
    Path preservedDirectory =
        simulation.disk.listDirectory(SimulatedLog.DIRECTORY.resolve("damaged")).getFirst();
    Path retainedPath = segments.get(retainedIndex).path();
    simulation.disk.createLink(
        retainedPath, preservedDirectory.resolve(retainedPath.getFileName()));

    assertThat(listReplayedIndexes(CHECKPOINT))
        .startsWith(CHECKPOINT.index() + 1)
        .endsWith(segments.get(2).previousIndex());
  }

  @Test
  void memberWithoutCheckpointPreservesTheSegmentsBeforeAGap() throws IOException {
    long lastIntactIndex = writeLogWithoutThirdSegment(3);
    long lastIndex = simulation.log.getDurableIndex();

    // Votes compare only the end of the log, so the member may stay verified.
    assertThat(simulation.recoverLog(LogPosition.START)).isEqualTo(lastIndex);
    simulation.commitCommand(100);
    simulation.log.deleteDamagedFiles(CommitPoint.FOUNDING_INDEX);
    while (simulation.log.getDurableIndex() < 2 * lastIndex) {
      simulation.commitCommand(30_000);
    }

    assertThat(listReplayedIndexes(LogPosition.START))
        .isEqualTo(LongStream.rangeClosed(2, lastIntactIndex).boxed().toList());
  }

  @Test
  void verifiedMemberKeepsPreservedSegmentsUntilItsStoreCopyEnds() throws IOException {
    long lastIntactIndex = writeLogWithoutThirdSegment(3);
    simulation.recoverLog(CHECKPOINT);
    simulation.commitCommand(100);
    simulation.log.markVerified();

    simulation.log.deleteDamagedFiles(CHECKPOINT.index());
    assertThat(listReplayedIndexes(CHECKPOINT)).endsWith(lastIntactIndex);

    simulation.recoverLog(CHECKPOINT);
    simulation.log.markVerified();
    simulation.log.deleteDamagedFiles(simulation.log.getBaseIndex());
    assertThat(simulation.disk.fileExists(SimulatedLog.DIRECTORY.resolve("damaged"))).isFalse();
  }

  @Test
  void replaysNoEarlierSegmentOfAnotherHistory() throws IOException {
    writeLogWithoutThirdSegment(3);

    assertThat(listReplayedIndexes(new LogPosition(2, CHECKPOINT.index()))).isEmpty();
  }

  /** Returns the last index before the missing segment. */
  private long writeLogWithoutThirdSegment(int voterCount) throws IOException {
    simulation = new SimulatedLog(1, voterCount, SEGMENT_BYTES);
    Segment missing = writeFiveSegments().get(2);
    simulation.disk.deleteFile(missing.path());
    return missing.previousIndex();
  }

  private List<Segment> writeFiveSegments() throws IOException {
    while (simulation.listSegments().size() < 5) {
      simulation.commitCommand(30_000);
    }
    return simulation.listSegments();
  }

  private List<Long> listReplayedIndexes(LogPosition checkpoint) throws IOException {
    List<Long> indexes = new ArrayList<>();
    try (OfflineLog log = simulation.openOfflineLog(checkpoint)) {
      assertThat(log.isComplete()).isFalse();
      log.replayCommands((position, _) -> indexes.add(position.index()));
    }
    return indexes;
  }

  @Test
  void keepsDroppedRecordsUntilTheServerIsVerified() throws IOException {
    writeLog(3);
    destroyRecords(12, 12);
    byte[] content = simulation.disk.readFile(simulation.listSegments().getLast().path());
    assertThat(simulation.recoverLog(CHECKPOINT)).isEqualTo(11);

    for (int count = 0; count < 50; count++) {
      simulation.commitCommand(30_000);
      simulation.log.purgeThrough(simulation.log.getDurableIndex(), 0);
      simulation.log.deleteDamagedFiles(simulation.log.getDurableIndex());
      simulation.log.maintainSpareFiles();
    }
    Path damaged = SimulatedLog.DIRECTORY.resolve("damaged");
    assertThat(readFiles(damaged).values()).contains(content);

    simulation.log.markVerified();
    simulation.log.deleteDamagedFiles(simulation.log.getDurableIndex());
    assertThat(simulation.disk.fileExists(damaged)).isFalse();
  }

  private void writeLog(int voterCount) throws IOException {
    simulation = new SimulatedLog(1, voterCount, SEGMENT_BYTES);
    appendCommands();
  }

  private void appendCommands() throws IOException {
    while (simulation.log.getDurableIndex() < LAST_INDEX) {
      simulation.commitCommand(100);
    }
  }

  private void destroyRecords(long firstIndex, long lastIndex) throws IOException {
    Segment segment = simulation.listSegments().getLast();
    int recordBytes = segment.getParityBytes() + BLOCK_BYTES;
    simulation.disk.damageBytes(
        segment.path(),
        (int) (segment.getFirstRecordOffset() + (firstIndex - 2) * recordBytes),
        new byte[(int) (lastIndex - firstIndex + 1) * recordBytes]);
  }

  private Map<Path, byte[]> readFiles(Path root) throws IOException {
    Map<Path, byte[]> contents = new HashMap<>();
    for (Path path : simulation.disk.listFiles(root)) {
      contents.put(path, simulation.disk.readFile(path));
    }
    return contents;
  }
}
