package dev.tidemark.server.session.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.server.TestStores;
import dev.tidemark.storage.ChangeSet;
import dev.tidemark.storage.ObjectStore;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RecentVersionsTest {
  private static final int CAPACITY_BYTES = 64 << 10;

  @AutoClose private final ObjectStore store = TestStores.openStore();
  private final RecentVersions recent = new RecentVersions(store, CAPACITY_BYTES);

  @Test
  void servesARepeatedVersionOnlyWhileItIsCurrent() {
    writeObject(1, 10);
    recent.offerVersion(store.load(1, 10));
    assertThat(recent.findEntry(1, 10)).isNull();
    recent.offerVersion(store.load(1, 10));

    assertThat(recent.findEntry(1, 10).referencedOids()).containsExactly(7);
    assertThat(recent.findEntry(1, 9)).isNull();
    writeObject(1, 20);
    assertThat(recent.findEntry(1, 20)).isNull();
    assertThat(recent.findEntry(1, 10)).as("its range is no longer open").isNull();
  }

  @Test
  void staysWithinItsCapacity() {
    for (long oid = 1; oid <= 200; oid++) {
      writeObject(oid, oid);
      for (int count = 0; count < 3; count++) {
        recent.offerVersion(store.load(oid, oid));
      }
    }

    assertThat(
            LongStream.rangeClosed(1, 200)
                .mapToObj(oid -> recent.findEntry(oid, 200))
                .filter(Objects::nonNull)
                .mapToInt(entry -> entry.version().envelope().length)
                .sum())
        .isBetween(CAPACITY_BYTES / 2, CAPACITY_BYTES);
  }

  private void writeObject(long oid, long tid) {
    Put put = new Put(oid, Envelope.encode(new byte[4000], new long[] {7}));
    store.apply(ChangeSet.fromVersions(tid, List.of(put), List.of()));
  }
}
