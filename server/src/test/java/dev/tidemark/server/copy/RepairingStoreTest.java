package dev.tidemark.server.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.protocol.Version;
import dev.tidemark.server.TestStores;
import dev.tidemark.storage.ForwardingObjectStore;
import dev.tidemark.storage.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RepairingStoreTest {
  private static final long DAMAGED_OID = 7;

  @Test
  void rewritesRecordThatOnlyThePageCacheHoldsIntact() {
    List<Version> repairs = new ArrayList<>();
    ObjectStore store =
        new ForwardingObjectStore(TestStores.openStore()) {
          @Override
          public boolean verifyOnDevice(long oid) {
            return oid != DAMAGED_OID || !repairs.isEmpty();
          }

          @Override
          public void repair(Version version) {
            repairs.add(version);
          }
        };
    store.apply(1, List.of(new Put(DAMAGED_OID, new byte[] {1})));
    store.apply(2, List.of(new Put(8, new byte[] {2})));
    AtomicInteger repairCount = new AtomicInteger();
    RepairSource noSource =
        (peer, _, _) -> {
          throw new AssertionError("Unexpected request to " + peer);
        };
    RepairingStore repairing =
        new RepairingStore(store, noSource, List::of, repairCount::incrementAndGet);

    for (long oid : new long[] {8, DAMAGED_OID, DAMAGED_OID}) {
      repairing.scrubRecord(oid, 2);
    }

    assertThat(repairs).extracting(Version::envelope).containsExactly(new byte[] {1});
    assertThat(repairCount).hasValue(1);
  }
}
