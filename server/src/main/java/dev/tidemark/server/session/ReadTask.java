package dev.tidemark.server.session;

import dev.tidemark.protocol.Message;
import org.jspecify.annotations.Nullable;

/**
 * A read request with one reply of at most about 300 KiB. {@link LoadQueue} runs it on the event
 * loop, and again from the start on a load thread if it needs the disk, time or memory. So it must
 * have no side effect. The queue checks the horizon afterwards, and reports a damaged record.
 */
@FunctionalInterface
interface ReadTask {
  /** Returns the reply, or null to run again with a blocking {@code source}, which it must use. */
  @Nullable Message run(VersionSource source);
}
