package dev.tidemark.server.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.server.TestStores;
import dev.tidemark.server.state.ChangeTail;
import dev.tidemark.server.state.DataEnd;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.server.state.ServerCounters;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.storage.ForwardingChangeLog;
import dev.tidemark.transport.control.ControlException;
import java.time.Instant;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A server of a restored cluster has lost its change records, and a peer is unavailable. */
class CatchUpReaderTest {
  private static final long SHARED_TID = 800;

  private final ReplicatedState state =
      ReplicatedState.createEmpty(new UUID(1, 1))
          .createSuccessor(
              new DataEnd(SHARED_TID, SHARED_TID, SHARED_TID, 1, Instant.EPOCH),
              new UUID(2, 2),
              Instant.EPOCH);
  private final long restoredTid = state.getRestoredTid();
  private final long lastTid = restoredTid + 80;
  private final ChangeLog changeLog =
      new ForwardingChangeLog(TestStores.openChangeLog(lastTid)) {
        @Override
        public Invalidations readFromPeers(long afterTid, long maxTid, int maxBytes) {
          throw new ControlException(ErrorCode.UNAVAILABLE, "Server 2 is unavailable");
        }
      };
  private final CatchUpReader reader =
      new CatchUpReader(
          changeLog, new ChangeTail(lastTid, 1024), () -> state, () -> 0, new ServerCounters());

  @Test
  void tidThatThePeerMayRetainIsRefused() {
    assertThatThrownBy(() -> findTid(reader, restoredTid + 8)).isInstanceOf(ControlException.class);
  }

  @Test
  void tidsUpToTheRestoreNeedNoPeer() {
    assertThat(findTid(reader, SHARED_TID)).isEqualTo(SHARED_TID);
    assertThat(findTid(reader, restoredTid)).isEqualTo(restoredTid);
    assertThat(reader.readBatch(SHARED_TID)).isNull();
    assertThat(reader.readBatchFromPeers(SHARED_TID)).isNull();
  }

  private static long findTid(CatchUpReader reader, long minimumTid) {
    return reader.findTidLocally(minimumTid).orElseGet(() -> reader.findTidOnPeers(minimumTid));
  }
}
