package dev.tidemark.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.PrimaryRequest;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.RequestSize;
import dev.tidemark.protocol.Write;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
  private static final long[] NO_OIDS = {};

  @Test
  void outlineMeasuresCompressedEnvelopesWithoutDecodingThem() {
    byte[] map = Envelope.encode(ObjectKind.MAP_WRITE, new byte[5_000], NO_OIDS, true);
    byte[] object = Envelope.encode(new byte[9_000], NO_OIDS);
    byte[] compressedObject = Compression.compress(object);
    List<Write> writes =
        List.of(
            new Write(1, 0, Compression.compress(map)),
            new Write(2, 0, compressedObject),
            new Write(3, 0, null));
    Reserve reserve = new Reserve(7, 8, new long[3], new long[1], NO_OIDS, writes, 0, false);

    MessageCodec.Outline outline =
        MessageCodec.decodeOutline(ByteBuffer.wrap(MessageCodec.encode(reserve)));

    assertThat(outline.size())
        .isEqualTo(new RequestSize(3, 4, compressedObject.length, 1, map.length, object.length));
    assertThat(outline.header())
        .usingRecursiveComparison()
        .isEqualTo(new Reserve(7, 8, NO_OIDS, NO_OIDS, NO_OIDS, List.of(), 0, false));
  }

  @Test
  void collectionOfBlobsIsADryRunForAServerThatDropsTaggedFields() {
    GarbageOptions options = GarbageOptions.createForPack(7, true);
    byte[] encoded = MessageCodec.encode(new Message.CollectGarbage(1, options));
    int untaggedBytes =
        MessageCodec.encode(new Message.CollectGarbage(1, GarbageOptions.DEFAULT)).length;

    assertThat(MessageCodec.decode(ByteBuffer.wrap(encoded)))
        .isEqualTo(new Message.CollectGarbage(1, options));
    assertThat(MessageCodec.decode(ByteBuffer.wrap(Arrays.copyOf(encoded, untaggedBytes))))
        .isEqualTo(
            new Message.CollectGarbage(1, GarbageOptions.createForPack(7, false).withDryRun(true)));
  }

  @Test
  void outlineAndDecodingAgreeOnDamagedRequests() {
    SplittableRandom random = new SplittableRandom(1);
    for (Message sample : SampleMessages.createAll()) {
      byte[] encoded = MessageCodec.encode(sample);
      for (int run = 0;
          (sample instanceof Vote || sample instanceof Reserve) && run < 5_000;
          run++) {
        byte[] damaged = Arrays.copyOf(encoded, encoded.length - (run % 5 == 0 ? run % 60 : 0));
        damaged[random.nextInt(1, damaged.length)] = (byte) random.nextInt(-1, 5);

        assertThat(findSize(() -> MessageCodec.decodeOutline(ByteBuffer.wrap(damaged)).size()))
            .isEqualTo(
                findSize(
                    () ->
                        RequestSize.measure(
                            (PrimaryRequest) MessageCodec.decode(ByteBuffer.wrap(damaged)))));
      }
    }
  }

  private static RequestSize findSize(Supplier<RequestSize> measurement) {
    try {
      return measurement.get();
    } catch (MalformedFrameException _) {
      return null;
    }
  }
}
