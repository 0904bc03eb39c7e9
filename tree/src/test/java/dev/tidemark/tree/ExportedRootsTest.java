package dev.tidemark.tree;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.ObjectKind;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExportedRootsTest {
  private static final long ROOT_OID = 7;

  @ParameterizedTest
  @CsvSource({"0, PLAIN", "1, ROOT", "2, UNCACHED_ROOT", "3, PLAIN", "1000000, PLAIN"})
  void kindIsReadWithoutDecodingALongReferenceList(int referenceCount, ObjectKind expectedKind) {
    AtomicInteger decodedCount = new AtomicInteger();
    LongStream references =
        LongStream.range(0, referenceCount)
            .map(
                _ -> {
                  decodedCount.incrementAndGet();
                  return ROOT_OID;
                });

    assertThat(ExportedRoots.readKind(ROOT_OID, TreeNode.EMPTY, references))
        .isEqualTo(expectedKind);
    assertThat(decodedCount.get()).isLessThanOrEqualTo(3);
  }
}
