package dev.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.ForwardingObjectStore;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.StoreStoppedException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StoppedStoreTest {
  @Test
  void loadWhoseRepairCannotBeStoredMayBeRepeated() {
    ObjectStore store =
        new ForwardingObjectStore(TestStores.openStore()) {
          @Override
          public @Nullable Version loadIfResident(long oid, long snapshotTid) {
            return null;
          }

          @Override
          public Version load(long oid, long snapshotTid) {
            throw new StoreStoppedException("The store has stopped", new IOException());
          }
        };
    ScriptedServer.Client client = new ScriptedServer(256 << 20, 64 << 10, store).connect();

    assertThat(client.call(new Load(client.watermark, new long[] {1})))
        .isInstanceOfSatisfying(
            Refused.class, refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.UNAVAILABLE));
  }
}
