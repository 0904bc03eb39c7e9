package dev.tidemark.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CompressionTest {
  @Test
  void expandsWhatItCompressed() {
    byte[] plain = Envelope.encode(new byte[100_000], new long[] {7});
    byte[] compressed = Compression.compress(plain);
    assertThat(compressed).hasSizeLessThan(1000).matches(Envelope::isIntact);
    assertThat(Compression.expand(compressed)).isEqualTo(plain);
  }

  @Test
  void findsReferencesWithinAndBeyondTheFirstLiterals() {
    for (long[] oids : new long[][] {{}, {7}, {1L << 35, 1L << 35, 1L << 35}, new long[300]}) {
      byte[] plain = Envelope.encode(new byte[1000], oids);
      assertThat(Compression.findValidReferences(plain)).isEqualTo(oids);
      assertThat(Compression.findValidReferences(Compression.compress(plain))).isEqualTo(oids);
    }
  }

  @Test
  void leavesIncompressibleDataPlain() {
    byte[] data = new byte[5000];
    new SplittableRandom(1).nextBytes(data);
    byte[] plain = Envelope.encode(data, new long[0]);
    assertThat(Compression.expand(Compression.compress(plain))).isSameAs(plain);
  }

  @Test
  void wronglyBuiltEnvelopeIsNeverReadAsData() {
    byte[] data = new byte[3000];
    byte[] compressed = Compression.compress(Envelope.encode(data, new long[0]));
    for (int index = Envelope.HEADER_BYTES; index < compressed.length; index++) {
      byte[] damaged = compressed.clone();
      damaged[index] ^= 0x55;
      byte[] expanded = Compression.expand(damaged);
      if (Arrays.equals(expanded, damaged)) {
        assertThatThrownBy(() -> Envelope.getData(expanded)).hasMessageContaining("malformed");
      } else {
        assertThat(Envelope.getData(expanded)).isEqualTo(data);
      }
    }
  }

  @Test
  void checksumOfEitherFormIsRecognizedWithoutExpanding() {
    Random random = new Random(1);
    for (int literalBytes : new int[] {0, 5, 20, 300, 5000}) {
      byte[] data = new byte[50_000];
      for (int index = 0; index < literalBytes; index++) {
        data[index] = (byte) random.nextInt();
      }
      byte[] plain = Envelope.encode(data, new long[0]);
      byte[] compressed = Compression.compress(plain);
      byte[] prefix = Arrays.copyOf(compressed, 64);

      assertThat(Compression.mayHaveChecksum(prefix, Envelope.getChecksum(plain))).isTrue();
      assertThat(Compression.mayHaveChecksum(prefix, Envelope.getChecksum(compressed))).isTrue();
      assertThat(Compression.mayHaveChecksum(prefix, Envelope.getChecksum(plain) + 1)).isFalse();
      assertThat(Compression.mayHaveChecksum(plain, Envelope.getChecksum(compressed))).isFalse();
    }
  }
}
