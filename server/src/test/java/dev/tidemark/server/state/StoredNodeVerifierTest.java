package dev.tidemark.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Write;
import dev.tidemark.storage.MemoryObjectStore;
import dev.tidemark.storage.ObjectStore;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoredNodeVerifierTest {
  private static final long OID = 7;

  @Test
  void readOrWriteVerifiesNodeUntilNextCheckpoint() {
    List<Write> writes =
        List.of(new Write(OID, Write.BLIND, Envelope.encode(new byte[1], new long[0])));
    ObjectStore store = new MemoryObjectStore();
    store.apply(1, writes);
    StoredNodeVerifier verifier = new StoredNodeVerifier(store, _ -> null, _ -> {});
    assertThat(verifier.isVerified(OID)).isFalse();

    verifier.verifyNode(OID);
    assertThat(verifier.isVerified(OID)).isTrue();
    verifier.startInterval(1);
    assertThat(verifier.isVerified(OID)).isFalse();

    store.apply(2, writes);
    assertThat(verifier.isVerified(OID)).isTrue();
    verifier.startInterval(2);
    assertThat(verifier.isVerified(OID)).isFalse();
  }
}
