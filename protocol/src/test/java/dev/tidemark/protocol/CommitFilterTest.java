package dev.tidemark.protocol;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class CommitFilterTest {
  @Test
  void constructorRefusesWhatAServerWouldNotDecode() {
    String name = "n".repeat(20_000);
    long[] noOids = {};
    List<ThrowingCallable> creations =
        List.of(
            () -> new CommitFilter(name, null, null, noOids, null, false),
            () -> new CommitFilter(null, name, null, noOids, null, false),
            () -> new CommitFilter(null, null, name, noOids, null, false),
            () ->
                new CommitFilter(
                    null, null, null, new long[CommitFilter.MAX_OID_COUNT + 1], null, false),
            () ->
                new CommitFilter(
                    null,
                    null,
                    null,
                    new long[1],
                    new byte[CommitFilter.MAX_KEY_BYTES + 1],
                    false));

    for (ThrowingCallable creation : creations) {
      assertThatIllegalArgumentException()
          .isThrownBy(creation)
          .withMessageContaining("the limit is");
    }
  }
}
