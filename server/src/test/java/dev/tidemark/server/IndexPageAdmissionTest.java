package dev.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.OidBlock;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Write;
import dev.tidemark.storage.segment.SegmentObjectStore;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The limit on the index pages that scattered OIDs add. */
class IndexPageAdmissionTest {
  private static final int HEAP_BYTES = 16 << 20;
  private static final int MAX_PAGE_COUNT = 1024;
  private static final long OIDS_PER_PAGE = 131_072;
  private static final long CLAIMED_OID = 1L << 32;

  private SegmentObjectStore store;
  private ScriptedServer server;
  private ScriptedServer.Client client;

  @BeforeEach
  void startServer(@TempDir Path directory) {
    store = SegmentObjectStore.open(directory);
    server = new ScriptedServer(HEAP_BYTES, 1 << 20, store);
    client = server.connect();
    client.call(new AllocateOids(0, CLAIMED_OID));
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void commitAboveTheLimitIsRefusedWithTheRequiredHeap() {
    assertThat(assertRefused(ErrorCode.INVALID_REQUEST, createCommit(0, 2 * MAX_PAGE_COUNT)))
        .contains("2048 pages", "-Xmx40m");
    assertThat(store.listOids(0, CLAIMED_OID, 1)).isEmpty();
  }

  @Test
  void pagesAccumulateOverCommitsAndTerms() {
    client.commit(createWrites(0, MAX_PAGE_COUNT - 1));
    client.commit(createWrites(MAX_PAGE_COUNT - 1, 1));
    assertRefused(ErrorCode.INVALID_REQUEST, createCommit(MAX_PAGE_COUNT, 1));

    server.startNextTerm();

    assertRefused(ErrorCode.INVALID_REQUEST, createCommit(MAX_PAGE_COUNT, 1));
  }

  @Test
  void grantedVoteHoldsItsPagesUntilItIsAborted() {
    Vote granted = client.createVote(false, 0, new long[0], createWrites(0, MAX_PAGE_COUNT));
    assertThat(client.call(granted)).isInstanceOf(Message.Voted.class);
    assertRefused(ErrorCode.OVERLOADED, createCommit(MAX_PAGE_COUNT, 1));

    client.call(new Message.Abort(granted.commitId()));

    assertThat(client.commit(createWrites(MAX_PAGE_COUNT, MAX_PAGE_COUNT))).isPositive();
  }

  @Test
  void indexAboveTheLimitAdmitsExistingPagesAndAllocationsButNoClaim() {
    client.commit(createWrites(0, MAX_PAGE_COUNT));

    for (int blockIndex = 0; blockIndex < 3; blockIndex++) {
      OidBlock block = (OidBlock) client.call(new AllocateOids(1_000_000, 0));
      assertThat(client.commit(ScriptedServer.write(block.firstOid(), Write.BLIND))).isPositive();
    }
    assertThat(client.commit(createWrites(0, MAX_PAGE_COUNT))).isPositive();
    assertThat(client.commit(ScriptedServer.write(2, Write.BLIND))).isPositive();
    assertThat(client.call(new AllocateOids(0, CLAIMED_OID))).isInstanceOf(OidBlock.class);
    assertRefused(ErrorCode.INVALID_REQUEST, new AllocateOids(0, 2 * CLAIMED_OID));
  }

  /** Returns the reason of the refusal. */
  private String assertRefused(ErrorCode expectedCode, Message request) {
    Message reply = client.call(request);
    assertThat(reply)
        .isInstanceOfSatisfying(
            Refused.class, refusal -> assertThat(refusal.code()).isEqualTo(expectedCode));
    return ((Refused) reply).reason();
  }

  private Vote createCommit(int firstPageNumber, int pageCount) {
    return client.createCommit(createWrites(firstPageNumber, pageCount));
  }

  private static Write[] createWrites(long firstPageNumber, int pageCount) {
    return LongStream.range(firstPageNumber, firstPageNumber + pageCount)
        .mapToObj(pageNumber -> ScriptedServer.write(pageNumber * OIDS_PER_PAGE + 1, Write.BLIND))
        .toArray(Write[]::new);
  }
}
