package dev.tidemark.operations.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.util.JsonGeneratorDelegate;
import tools.jackson.dataformat.cbor.CBORMapper;

class ReferenceListTest {
  private static final CBORMapper CBOR = new CBORMapper();

  @Test
  void hasTheEncodingOfAnArray() {
    for (long[] oids : new long[][] {{}, {0, 127, 128, 7, 7, 1L << 39, -1}, new long[1000]}) {
      byte[] expectedBytes = CBOR.writeValueAsBytes(oids);

      assertThat(CBOR.writeValueAsBytes(ReferenceList.encodeOids(() -> LongStream.of(oids))))
          .isEqualTo(expectedBytes);
      assertThat(CBOR.readValue(expectedBytes, ReferenceList.class).streamOids().toArray())
          .isEqualTo(oids);
    }
  }

  @Test
  void exportedObjectDoesNotCopyItsReferences() {
    long[] oids = createFiveByteOids();

    assertThat(
            measureAllocatedBytes(
                () -> new ArchivedObject(1, new byte[0], oids, true).references(), oids))
        .isLessThan(oids.length);
  }

  @Test
  void encodingAllocatesOnlyTheVarints() {
    long[] oids = createFiveByteOids();

    assertThat(
            measureAllocatedBytes(() -> ReferenceList.encodeOids(() -> LongStream.of(oids)), oids))
        .isLessThan(6L * oids.length);
  }

  /** A generator reuses the context of an array, which would retain its value. */
  @Test
  void generatorContextDoesNotReferToTheList() {
    List<Object> contextValues = new ArrayList<>();
    try (JsonGenerator generator =
        new JsonGeneratorDelegate(CBOR.createGenerator(OutputStream.nullOutputStream())) {
          @Override
          public JsonGenerator writeEndArray() {
            contextValues.add(currentValue());
            return super.writeEndArray();
          }
        }) {
      CBOR.writeValue(generator, ReferenceList.wrapOids(new long[1]));
    }

    assertThat(contextValues).singleElement().isNull();
  }

  @Test
  void rejectsOtherValues() {
    for (Object value : List.of(7, Arrays.asList(7, null), List.of(List.of(7)), List.of("text"))) {
      byte[] bytes = CBOR.writeValueAsBytes(value);
      assertThatThrownBy(() -> CBOR.readValue(bytes, ReferenceList.class))
          .isInstanceOf(JacksonException.class);
    }
  }

  private static long[] createFiveByteOids() {
    return LongStream.range(1L << 30, (1L << 30) + 1_000_000).toArray();
  }

  /** Measures the second call of {@code factory}, because the first one loads classes. */
  private static long measureAllocatedBytes(Supplier<ReferenceList> factory, long[] expectedOids) {
    ReferenceList list = factory.get();
    assertThat(list.streamOids().toArray()).isEqualTo(expectedOids);
    assertThat(list.viewVarints().remaining()).isEqualTo(5 * expectedOids.length);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    var _ = factory.get();
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
