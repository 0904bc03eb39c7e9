package dev.tidemark.transport.socket;

import dev.tidemark.protocol.stream.FlowLimits;
import dev.tidemark.protocol.stream.WindowPool;
import dev.tidemark.protocol.wire.BufferCache;
import java.time.Duration;

/**
 * What the connections of one scheduler share.
 *
 * @param stallTimeout how long the preamble, or the next chunk of an upload, may take
 */
public record ConnectionSettings(
    FlowLimits limits,
    WindowPool pool,
    BufferCache inputBuffers,
    BufferCache outputBuffers,
    Duration stallTimeout) {
  public ConnectionSettings(FlowLimits limits, WindowPool pool, Duration stallTimeout) {
    this(limits, pool, new BufferCache(), new BufferCache(), stallTimeout);
  }

  ConnectionSettings withStallTimeout(Duration timeout) {
    return new ConnectionSettings(limits, pool, inputBuffers, outputBuffers, timeout);
  }
}
