package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.cache.ObjectCache;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Write;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Events between the slices in which a large commit's versions enter the cache (I3, I5, P7). */
class SlicedInstallTest extends ScriptedSession {
  private static final long LAST_OID = 100;

  private Runnable afterFirstSlice;

  @Override
  void startClient(ObjectCache clientCache) {
    Runnable onInstall =
        () -> {
          if (afterFirstSlice != null) {
            scheduler.execute(afterFirstSlice);
            afterFirstSlice = null;
          }
        };
    super.startClient(new InterceptedCache(clientCache, "install", onInstall).create());
  }

  @Test
  void invalidationClosesAVersionThatIsNotInstalledYet() {
    commitLargeTransaction(() -> invalidate(30, LAST_OID));

    expectHit(begin(), LAST_OID - 1, 20);
    expectMiss(begin(), LAST_OID, 30);
  }

  @Test
  void lostConnectionEndsTheInstallsButNotTheCommit() {
    commitLargeTransaction(() -> server.close());

    assertThat(cache.contains(1, 20)).isTrue();
    assertThat(cache.contains(LAST_OID, 20)).isFalse();
  }

  @Test
  void closedClientReportsTheCommitAsSaved() {
    commitLargeTransaction(
        () -> {
          var _ = core.close();
        });

    assertThat(cache.contains(LAST_OID, 20)).isFalse();
  }

  private void commitLargeTransaction(Runnable event) {
    long[] oids = LongStream.rangeClosed(1, LAST_OID).toArray();
    WritableSnapshot transaction = begin();
    for (long oid : oids) {
      transaction.write(oid, Write.CREATE, encodeVersion(oid, 20));
    }
    CompletableFuture<Long> commit = transaction.commit();
    var vote = server.expect(Vote.class);
    invalidate(20, oids);
    afterFirstSlice = event;
    server.reply(vote, new Saved(20));

    assertThat(getResult(commit)).isEqualTo(20);
  }
}
