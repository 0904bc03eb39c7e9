package dev.tidemark.server;

import static dev.tidemark.server.ScriptedServer.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.Invalidations;
import dev.tidemark.protocol.Message.Ping;
import dev.tidemark.protocol.Message.Pong;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.ScriptedServer.Client;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LargeInvalidationTest {
  private static final int OID_COUNT = 150_000;
  private static final int OID_STRIDE = 200;

  /** With the smaller tail, the record comes from the change log. */
  @ParameterizedTest
  @ValueSource(ints = {64 << 10, 4 << 20})
  void cursorsAtDifferentTidsSendItInPartsAndNoPongPassesIt(int changeTailBytes) {
    ScriptedServer server = new ScriptedServer(1 << 30, changeTailBytes);
    Client writer = server.connect();
    Client reader = server.connect();
    Ping ping = new Ping(0, reader.watermark, Long.MAX_VALUE, true);
    writer.submit(ping);
    reader.submit(ping);
    reader.received.clear();
    reader.setWritable(false);
    writer.call(new AllocateOids(1, (long) OID_COUNT * OID_STRIDE));
    writer.commit(write(2, Write.CREATE));
    long largeTid =
        writer.commit(
            LongStream.range(0, OID_COUNT)
                .mapToObj(index -> write(1 + index * OID_STRIDE, Write.CREATE))
                .toArray(Write[]::new));
    long lastTid = writer.commit(write(3, Write.CREATE));
    reader.onPong = () -> assertThat(reader.watermark).isEqualTo(lastTid);
    reader.submit(ping);
    reader.setWritable(true);
    server.scheduler.runFor(Duration.ofMillis(100));

    assertThat(reader.received).anyMatch(Pong.class::isInstance);
    assertThat(findRecords(reader, largeTid)).isEqualTo(findRecords(writer, largeTid));
    assertThat(reader.maxPartBytes).isBetween(1, findRecords(reader, largeTid).length - 1);
  }

  private static byte[] findRecords(Client client, long lastTid) {
    return client.received.stream()
        .filter(message -> message instanceof Invalidations batch && batch.lastTid() == lastTid)
        .map(message -> ((Invalidations) message).records())
        .findFirst()
        .orElseThrow();
  }
}
