package dev.tidemark.testkit.simulation;

import dev.tidemark.protocol.stream.FlowLimits;
import dev.tidemark.protocol.stream.WindowPool;
import dev.tidemark.protocol.wire.Frames;
import dev.tidemark.transport.socket.ConnectionSettings;
import java.time.Duration;

/**
 * The limits of flow control in one run. Most runs make them so small that ordinary messages travel
 * in parts, wait for credit and make memory scarce.
 *
 * @param socketBytes the unread bytes at which a socket is full
 * @param poolBytes the capacity of each server's {@link WindowPool}
 */
record FlowScenario(int frameBytes, int socketBytes, int poolBytes) {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(20);

  static FlowScenario create(SeededRandom random) {
    int frameBytes = random.choose(64, 256, 1024, Frames.MAX_PAYLOAD_BYTES);
    return new FlowScenario(
        frameBytes,
        random.choose(1000, 4000, 1 << 20),
        random.choose(8, 1024) * Math.max(frameBytes, 512));
  }

  ConnectionSettings createOutgoingSettings() {
    return new ConnectionSettings(
        FlowLimits.OUTGOING.withFrameBytes(frameBytes),
        WindowPool.createUnlimited(),
        STALL_TIMEOUT);
  }

  ConnectionSettings createAcceptedSettings(WindowPool pool) {
    return new ConnectionSettings(
        FlowLimits.ACCEPTED.withFrameBytes(frameBytes), pool, STALL_TIMEOUT);
  }
}
