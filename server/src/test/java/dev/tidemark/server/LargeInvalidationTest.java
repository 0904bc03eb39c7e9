package dev.tidemark.server;

import static dev.tidemark.server.ScriptedServer.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.KeepAlive;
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
  void largeRecordWaitsForBufferMemoryAndNoPongPassesIt(int changeTailBytes) {
    ScriptedServer server = new ScriptedServer(1 << 30, changeTailBytes);
    Client writer = server.connect();
    Client reader = server.connect();
    long startTid = reader.watermark;
    reader.largeFrameFits = false;
    writer.call(new AllocateOids(1, (long) OID_COUNT * OID_STRIDE));
    long tid =
        writer.commit(
            LongStream.range(0, OID_COUNT)
                .mapToObj(index -> write(1 + index * OID_STRIDE, Write.CREATE))
                .toArray(Write[]::new));
    reader.submit(new Ping(0, startTid, Long.MAX_VALUE, true));
    server.scheduler.runFor(Duration.ofSeconds(1));

    assertThat(reader.watermark).isEqualTo(startTid);
    assertThat(reader.received).noneMatch(Pong.class::isInstance).endsWith(new KeepAlive());

    reader.largeFrameFits = true;
    reader.onPong = () -> assertThat(reader.watermark).isEqualTo(tid);
    server.scheduler.runFor(Duration.ofMillis(100));
    assertThat(reader.received).anyMatch(Pong.class::isInstance);
  }
}
