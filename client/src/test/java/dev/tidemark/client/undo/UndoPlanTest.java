package dev.tidemark.client.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.UndoRefusedException;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.LoggedCommit;
import java.util.List;
import org.junit.jupiter.api.Test;

final class UndoPlanTest {
  /** Release 0.1 stored no record, so the log does not show what the later commits linked. */
  @Test
  void refusesACommitWithoutARecord() {
    LoggedCommit commit =
        new LoggedCommit(InvalidationRecords.encodeCommit(8, new long[] {5}), CommitRecord.EMPTY);

    assertThatThrownBy(() -> new UndoPlan(List.of(commit).iterator()))
        .isInstanceOfSatisfying(
            UndoRefusedException.class,
            refusal -> assertThat(refusal.getOids()).containsExactly(5));
  }
}
