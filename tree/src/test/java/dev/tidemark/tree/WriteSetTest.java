package dev.tidemark.tree;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.LoggedCommit;
import dev.tidemark.tree.WrittenMap.Scope;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteSetTest {
  @Test
  void listsObjectsKeysAndAddedAmounts() {
    MapChanges changes = new MapChanges(4096);
    changes.put(TreeEntry.ofKey(new byte[0]));
    changes.remove(new byte[] {1, 2});
    changes.add(new byte[] {1, 2, 3}, Long.MIN_VALUE);
    changes.add(new byte[] {1, 2, 3}, -1);
    WriteSet.Encoder encoder = new WriteSet.Encoder(2);
    encoder.addMap(7, true, false, changes.createWrite(false));
    encoder.addMap(9, false, true, changes.createWrite(false));

    WriteSet decoded = decode(encoder.complete(new long[] {0, 8, 1L << 39}));

    assertThat(decoded.objectOids()).containsExactly(0, 8, 1L << 39);
    WrittenMap map = decoded.maps().getFirst();
    assertThat(map.rootOid()).isEqualTo(7);
    assertThat(map.uncached()).isTrue();
    assertThat(map.maxNodeBytes()).isEqualTo(4096);
    assertThat(map.keys()).hasSize(3);
    assertThat(map.findKey(new byte[0]).addedAmount()).isNull();
    assertThat(map.findKey(new byte[] {1})).isNull();
    assertThat(map.findKey(new byte[] {1, 2}).addedAmount()).isNull();
    assertThat(map.findKey(new byte[] {1, 2, 3}).addedAmount())
        .isEqualTo(BigInteger.valueOf(Long.MIN_VALUE).subtract(BigInteger.ONE));
    assertThat(decoded.maps().getLast())
        .isEqualTo(new WrittenMap(9, Scope.INDEX, 0, false, List.of()));
  }

  @Test
  void mapWhoseKeysExceedTheLimitCountsAsWrittenEntirely() {
    MapChanges large = new MapChanges(4096);
    for (int index = 0; index < WriteSet.MAX_KEY_LIST_BYTES / 500; index++) {
      large.remove(ByteBuffer.allocate(512).putInt(index).array());
    }
    MapChanges small = new MapChanges(4096);
    small.remove(new byte[] {5});
    WriteSet.Encoder encoder = new WriteSet.Encoder(2);
    encoder.addMap(1, false, false, large.createWrite(false));
    encoder.addMap(2, false, false, small.createWrite(false));

    byte[] encoded = encoder.complete(new long[0]);

    assertThat(encoded).hasSizeLessThan(20);
    assertThat(decode(encoded).maps())
        .extracting(WrittenMap::scope)
        .containsExactly(Scope.ALL_KEYS, Scope.KEYS);
  }

  @Test
  void skipsTheKeysAndAmountsOfUnselectedMaps() {
    MapChanges changes = new MapChanges(4096);
    changes.add(new byte[] {1}, 1000);
    changes.remove(new byte[] {1, 2});
    WriteSet.Encoder encoder = new WriteSet.Encoder(2);
    encoder.addMap(1, false, false, changes.createWrite(false));
    encoder.addMap(2, false, false, changes.createWrite(false));

    WriteSet decoded =
        WriteSet.decode(createCommit(encoder.complete(new long[] {5})), oid -> oid == 2);

    assertThat(decoded.maps()).extracting(WrittenMap::rootOid).containsExactly(2L);
    assertThat(decoded.objectOids()).containsExactly(5);
  }

  private static WriteSet decode(byte[] encoded) {
    return WriteSet.decode(createCommit(encoded));
  }

  private static LoggedCommit createCommit(byte[] encoded) {
    CommitRecord record = CommitRecord.EMPTY.withField(CommitRecord.Field.WRITE_SET, encoded);
    return new LoggedCommit(InvalidationRecords.encodeCommit(1, new long[] {3}), record);
  }
}
