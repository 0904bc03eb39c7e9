package dev.tidemark.client.cache;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A version whose bytes stay unchanged until {@link #close}. Confined to one thread. */
public final class PinnedVersion implements AutoCloseable {
  private final long startTid;
  private final @Nullable ByteBuffer envelope;
  private @Nullable Runnable release;

  PinnedVersion(long startTid, @Nullable ByteBuffer envelope, @Nullable Runnable release) {
    this.startTid = startTid;
    this.envelope = envelope;
    this.release = release;
  }

  public long getStartTid() {
    return startTid;
  }

  /** Returns the verified, read-only envelope, or null for an absence. */
  public @Nullable ByteBuffer getEnvelope() {
    return envelope;
  }

  @Override
  public void close() {
    if (release != null) {
      release.run();
      release = null;
    }
  }
}
