package dev.tidemark.operations.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;
import tools.jackson.dataformat.cbor.CBORMapper;

class ReferenceListTest {
  private static final CBORMapper CBOR = new CBORMapper();

  @Test
  void hasTheEncodingOfAnArray() {
    for (long[] oids : new long[][] {{}, {0, 127, 128, 7, 7, 1L << 39, -1}, new long[1000]}) {
      byte[] expectedBytes = CBOR.writeValueAsBytes(oids);

      assertThat(CBOR.writeValueAsBytes(ReferenceList.encodeOids(LongStream.of(oids))))
          .isEqualTo(expectedBytes);
      assertThat(CBOR.readValue(expectedBytes, ReferenceList.class).streamOids().toArray())
          .isEqualTo(oids);
    }
  }

  @Test
  void rejectsOtherValues() {
    for (Object value : List.of(7, Arrays.asList(7, null), List.of(List.of(7)), List.of("text"))) {
      byte[] bytes = CBOR.writeValueAsBytes(value);
      assertThatThrownBy(() -> CBOR.readValue(bytes, ReferenceList.class))
          .isInstanceOf(JacksonException.class);
    }
  }
}
