package dev.tidemark.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PreambleTest {
  @ParameterizedTest
  @ValueSource(strings = {"54444d4b00030003", "54444d4b00090001", "54444d4b00040003"})
  void overlappingRangeIsAcceptedOnceItIsComplete(String hex) {
    ByteBuffer input = ByteBuffer.wrap(HexFormat.of().parseHex(hex));
    for (int limit = 0; limit < Preamble.BYTES; limit++) {
      assertThat(Preamble.read(input.limit(limit))).isFalse();
    }
    assertThat(Preamble.read(input.limit(Preamble.BYTES))).isTrue();
    assertThat(input.remaining()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "54444d4b0002, protocol version 2, Upgrade the remote end",
    "54444d4b00060005, protocol versions 5 to 6, Upgrade this program"
  })
  void refusalNamesTheVersionsAndTheOlderEnd(String hex, String remoteVersions, String remedy) {
    assertThatThrownBy(() -> Preamble.read(ByteBuffer.wrap(HexFormat.of().parseHex(hex))))
        .hasMessageContainingAll(remoteVersions, "supports version 3", remedy);
  }
}
