package dev.tidemark.storage.run;

import static dev.tidemark.storage.run.RunMapFixture.ROOT_OID;
import static dev.tidemark.storage.run.RunMapFixture.createKey;
import static dev.tidemark.storage.run.RunMapFixture.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.tree.KeyOperations.Operation;
import dev.tidemark.tree.MalformedTreeException;
import dev.tidemark.tree.MapWrite;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RunFormatTest {
  private static final int MIB = 1 << 20;

  @ParameterizedTest
  @CsvSource({"LEVEL_3, 8, 20", "LEVEL_4, 1, 4"})
  void indexOfTheLongestKeysIsReadable(RunFormat format, int minIndexMib, int maxIndexMib) {
    RunMapFixture map = new RunMapFixture(65_536, 0, Runnable::run);
    map.format = format;
    byte[] largest = new byte[0];
    for (int start = 0; start < 4400; start += 20) {
      List<Operation> puts =
          IntStream.range(start, start + 20)
              .mapToObj(
                  number ->
                      createPut(ByteBuffer.allocate(8192).putInt(number).array(), new byte[0]))
              .toList();
      for (long oid : map.update(puts).keySet()) {
        byte[] envelope = map.objects.load(oid, map.lastTid).envelope();
        largest = envelope != null && envelope.length > largest.length ? envelope : largest;
      }
    }

    assertThat(largest.length).isBetween(minIndexMib * MIB, maxIndexMib * MIB);
    assertThat(PayloadType.INDEX.decodeEnvelope(0, Compression.compress(largest)))
        .isInstanceOf(RunIndex.class);
    RunMapChecker.checkMap(map.objects, ROOT_OID, map.lastTid, _ -> {});
  }

  @Test
  void commitThatHasCreatedManySlotsLeavesTheNextTableSmall() {
    RunMapFixture map = new RunMapFixture(4096, 0, Runnable::run);
    map.otherMapsSlotCount = RunFormat.LEVEL_4.maxCreatedSlotCount;
    for (int member = 0; member < 40; member++) {
      map.update(List.of(createPut(createKey(0, member), new byte[0])));
    }
    assertThat(map.readRoot().tables()).extracting(LogTable::capacity).containsOnly(4);

    map.otherMapsSlotCount = 0;
    map.update(List.of(createPut(createKey(0, 40), new byte[0])));
    assertThat(map.readRoot().tables().getLast().capacity()).isEqualTo(LogTable.MAX_CAPACITY);
    RunMapChecker.checkMap(map.objects, ROOT_OID, map.lastTid, _ -> {});
  }

  @Test
  void flushOfATableWithFewSlotsIsChargedItsBytes() {
    RunMapFixture map = new RunMapFixture(4096, 0, Runnable::run);
    for (int member = 0; map.readRoot().tables().size() == 1; member++) {
      int ownMember = member;
      map.update(
          IntStream.range(0, 300)
              .mapToObj(word -> createPut(createKey(word, ownMember), new byte[480]))
              .toList());
    }
    LogTable sealed = map.readRoot().tables().getFirst();
    int sealedBytes =
        map.createReader().readSlot(sealed.firstOid() + sealed.sealedCount() - 1).tableBytes();
    assertThat(sealedBytes).isGreaterThan(MIB / 4);
    assertThat(map.sumTaskBytes()).isEqualTo(sealedBytes);

    map.restart(false);
    map.update(List.of(createPut(createKey(0, 0), new byte[0])));
    assertThat(map.sumTaskBytes()).isGreaterThanOrEqualTo(sealedBytes);
  }

  @Test
  void malformedInputOfAMergeRefusesVotesAndIsSkippedByARecovery() {
    RunMapFixture map = new RunMapFixture(512, 0, Runnable::run);
    List<Operation> puts = new ArrayList<>();
    IntStream.range(0, 40).forEach(word -> puts.add(createPut(createKey(word, 0), new byte[0])));
    while (map.readRoot().top().runs().isEmpty()) {
      map.update(puts);
    }
    long indexOid = map.readRoot().top().runs().getFirst().indexOid();
    byte[] otherType = BufferNode.createLeaf(List.of()).encodeEnvelope(ROOT_OID);
    map.objects.apply(++map.lastTid, List.of(WholeVersion.fromEnvelope(indexOid, otherType)));
    while (map.readRoot().merges().isEmpty()) {
      map.update(puts);
    }

    assertThat(map.runs.isKnownWritable(ROOT_OID)).isFalse();
    MapWrite write = map.createWrite(MapWrite.Action.UPDATE, puts);
    assertThatThrownBy(() -> map.runs.readRequiredObjects(ROOT_OID, map.lastTid, write))
        .isInstanceOf(MalformedTreeException.class);

    map.restart(/* skipsDamage= */ true);
    long dueTick = map.readRoot().merges().getFirst().dueTick();
    while (map.readRoot().tick() <= dueTick) {
      map.update(puts);
    }
    assertThat(map.readRoot().top().runs().getFirst().indexOid()).isEqualTo(indexOid);
  }
}
