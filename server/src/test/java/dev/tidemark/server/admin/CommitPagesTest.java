package dev.tidemark.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.storage.StoreReader;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.UUID;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitPagesTest {
  private static final long TID = 5;
  private static final UUID ID = new UUID(1, 2);

  private long nowNanos;

  /** Bug 1370. The OIDs start at 0, so the next OID equals the number of versions in the page. */
  @ParameterizedTest
  @CsvSource({"0, 1024", "20, 50", "5000, 1"})
  void slowLoadsEndThePageEarly(long loadMillis, long expectedNextOid) {
    var request = new CommitPages.Request(new HistoryPosition(ID, ID, 0), TID, 0, TID, true);
    var builder =
        new CommitPages.PageBuilder(
            new SlowStore(Duration.ofMillis(loadMillis)), request, () -> nowNanos);

    builder.addCommit(
        new ChangeLog.Commit(
            TID,
            new CommitId(0, 1, 1),
            InvalidationRecords.encodeCommit(TID, LongStream.range(0, 1500).toArray()),
            CommitRecord.EMPTY));

    ByteBuffer page = ByteBuffer.wrap(builder.encode(TID));
    assertThat(page.getLong()).isEqualTo(TID);
    assertThat(page.getLong()).isEqualTo(expectedNextOid);
  }

  /** Each load advances the clock, like a request to a peer. */
  private final class SlowStore implements StoreReader {
    private final Duration loadDuration;

    SlowStore(Duration loadDuration) {
      this.loadDuration = loadDuration;
    }

    @Override
    public Version load(long oid, long snapshotTid) {
      nowNanos += loadDuration.toNanos();
      return new Version(oid, TID, Version.OPEN, new byte[16]);
    }

    @Override
    public @Nullable Version loadIfResident(long oid, long snapshotTid) {
      return null;
    }

    @Override
    public long getLastTid() {
      return TID;
    }

    @Override
    public long getCurrentTid(long oid) {
      return TID;
    }

    @Override
    public ObjectKind getCurrentKind(long oid) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long[] listOids(long firstOid, long endOid, int maxCount) {
      throw new UnsupportedOperationException();
    }
  }
}
