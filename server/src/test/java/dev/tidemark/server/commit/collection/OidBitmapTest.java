package dev.tidemark.server.commit.collection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.GarbageReport;
import dev.tidemark.protocol.Write;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OidBitmapTest {
  private static final GarbageReport REPORT =
      new GarbageReport(GarbageReport.Phase.SWEEPING, 1, 2, 3, 4, 5, 0);

  private final BitmapMemory memory = new BitmapMemory();
  private final OidBitmap bitmap = new OidBitmap(memory);

  @AfterEach
  void closeMemory() {
    memory.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 5000, 1 << 19, 1L << 39})
  void equalsASortedSet(long endOid) {
    Random random = new Random(endOid);
    TreeSet<Long> expectedOids = new TreeSet<>();
    for (int step = 0; step < 5000; step++) {
      long oid = random.nextLong(endOid);
      assertThat(bitmap.containsOid(oid)).isEqualTo(expectedOids.contains(oid));
      if (random.nextInt(30) > 0) {
        bitmap.addOid(oid);
        expectedOids.add(oid);
      } else {
        int maxCount = random.nextInt(1, 100);
        LongArrayList oids = bitmap.listOids(oid, maxCount);
        assertThat(List.copyOf(oids))
            .isEqualTo(expectedOids.tailSet(oid).stream().limit(maxCount).toList());
        bitmap.removeOids(oids);
        expectedOids.removeAll(oids);
      }
      assertThat(bitmap.isEmpty()).isEqualTo(expectedOids.isEmpty());
    }
    bitmap.removeOids(bitmap.listOids(0, Integer.MAX_VALUE));
    assertThat(bitmap.isEmpty()).isTrue();
  }

  @Test
  void retiredSetHoldsMoreThanSixteenPagesForEachReservedOid() {
    for (long page = 0; page < 17_000; page++) {
      bitmap.addOid(page * 131_073);
    }

    List<Write> writes = new RetiredSet(1, REPORT, bitmap).encodeWrites(256 << 20);

    assertThat(writes.getLast().oid()).isLessThan(GarbageOptions.END_RETIRED_SET_OID);
    RetiredSet decoded =
        RetiredSet.decodeObjects(
            oid -> {
              int index = (int) (oid - GarbageOptions.FIRST_RETIRED_SET_OID);
              return index == writes.size()
                  ? null
                  : ByteBuffer.wrap(
                      Envelope.getData(Compression.expand(writes.get(index).envelope())));
            });
    assertThat(decoded.oids().listOids(0, 20_000).toLongArray())
        .isEqualTo(bitmap.listOids(0, 20_000).toLongArray());
  }

  @Test
  void retiredSetThatExceedsItsShareOfTheHeapIsRefused() {
    Random random = new Random(1);
    byte[] page = new byte[OidBitmap.ENCODED_PAGE_BYTES];
    for (long number = 0; number < 128; number++) {
      random.nextBytes(page);
      bitmap.readPage(ByteBuffer.wrap(page).putLong(0, number));
    }
    RetiredSet set = new RetiredSet(1, REPORT, bitmap);

    assertThatThrownBy(() -> set.encodeWrites(30 << 20)).hasMessageContaining("more than 32");
    assertThat(set.encodeWrites(33 << 20)).hasSize(9);
  }
}
