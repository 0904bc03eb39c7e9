package dev.tidemark.replication.microraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.replication.microraft.store.Entry;
import dev.tidemark.replication.microraft.store.RejoinNonces;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BarrierNoncesTest {
  /** Version 0.1.0 draws {@code nextLong() | 1}. */
  @Test
  void barrierOmitsNoncesOfFirstRelease() {
    long currentNonce = DiskFence.createNonce();
    byte[] payload = DiskFence.encodeBarrier(Map.of(0, currentNonce, 1, 7L, 2, -7L));

    RejoinNonces logged =
        RejoinNonces.EMPTY.advanceTo(new Entry(2, 1, Entry.Kind.BARRIER, payload));

    assertThat(logged.noncesById()).isEqualTo(Map.of(0, currentNonce));
  }
}
