package dev.tidemark.server.commit.budget;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.ErrorCode;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskBudgetTest {
  private static final long AMPLE_BYTES = 1L << 40;
  private static final long LATER_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final DiskBudget budget = new DiskBudget(() -> List.of(0, 1, 2), 0);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneFullVoterRefusesNothing(int fullId) {
    for (int id = 0; id < 3; id++) {
      budget.recordReport(id, id == fullId ? 0 : AMPLE_BYTES, LATER_NANOS);
    }
    assertThat(budget.findRefusal(100, LATER_NANOS)).isNull();
  }

  @Test
  void promotedReplicasHaveRoomUntilTheirNextReport() {
    budget.recordAdmitted(100);
    budget.recordApplied(100, 100);
    budget.advanceTick();
    budget.advanceTick();

    // This is what a read replica reports.
    budget.recordReport(1, Long.MAX_VALUE, LATER_NANOS);
    budget.recordReport(2, Long.MAX_VALUE, LATER_NANOS);

    assertThat(budget.findRefusal(1000, LATER_NANOS)).isNull();
  }

  @Test
  void refusesWhatOnlyAMinorityHasRoomFor() {
    budget.recordReport(0, AMPLE_BYTES, LATER_NANOS);
    budget.recordReport(1, 1000, LATER_NANOS);
    budget.recordReport(2, 0, LATER_NANOS);
    assertThat(budget.findRefusal(1000, LATER_NANOS)).isNull();
    assertThat(budget.findRefusal(1001, LATER_NANOS).code()).isEqualTo(ErrorCode.DISK_FULL);
  }

  @Test
  void neitherASilentVoterNorAReadReplicaMakesAMajority() {
    budget.recordReport(2, AMPLE_BYTES, 0);
    budget.recordReport(0, AMPLE_BYTES, LATER_NANOS);
    budget.recordReport(1, 0, LATER_NANOS);
    budget.recordReport(3, Long.MAX_VALUE, LATER_NANOS);
    assertThat(budget.findRefusal(1, LATER_NANOS).toString())
        .contains("server 1 is nearly full", "1 of 3 voters");
  }

  @Test
  void newPrimaryThatIsFullExpectsRoomOnTheOthersUntilTheirReportsAreOverdue() {
    budget.recordReport(0, 0, 0);
    assertThat(budget.findRefusal(1, 0)).isNull();
    budget.recordReport(0, 0, LATER_NANOS);
    assertThat(budget.findRefusal(1, LATER_NANOS)).isNotNull();
  }
}
