package dev.tidemark.agent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.CommitDetails;
import dev.tidemark.client.CommitSummary;
import dev.tidemark.protocol.CommitRecord;
import org.junit.jupiter.api.Test;

class CommitPagesTest {
  @Test
  void commitWithoutARecordMayHaveLinkedAnyObject() {
    CommitDetails details = CommitDetails.fromRecord(8, CommitRecord.EMPTY);
    CommitSummary commit = new CommitSummary(details, new long[] {1}, new long[0], new long[0]);

    assertThat(CommitPages.listLinkedOids(commit)).containsExactly(-1);
  }
}
