package dev.tidemark.server.session;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.Fetched;
import dev.tidemark.protocol.Message.Reserved;
import dev.tidemark.protocol.Version;
import dev.tidemark.server.state.ImportGuard;
import dev.tidemark.server.state.ReplicatedState;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.StoreReader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The current versions that precede a conflict or a grant, so that the next attempt needs no load
 * (I7). The client's own server reads them as it sends the reply, which keeps them off the commit
 * scheduler and leaves their ranges open at the client.
 */
final class ContendedVersions {
  private static final int MAX_OIDS = 64;

  /** A larger message would travel in chunks, and the reply would overtake it. */
  private static final int MAX_BYTES = 60 << 10;

  private ContendedVersions() {}

  /** Returns what should precede {@code reply}, or null. It never waits for the disk. */
  static @Nullable Fetched findVersions(Message reply, SessionContext context) {
    return switch (reply) {
      case Conflict conflict when !conflict.cacheFault() -> readVersions(conflict.oids(), context);
      case Reserved grant -> readVersions(grant.changedOids(), context);
      default -> null;
    };
  }

  private static @Nullable Fetched readVersions(long[] oids, SessionContext context) {
    StoreReader store = context.environment().store();
    long publishedTid = context.tail().getLastTid();
    List<Version> versions = new ArrayList<>();
    int remainingBytes = MAX_BYTES;
    try {
      for (int index = 0; index < Math.min(oids.length, MAX_OIDS); index++) {
        // A conflict in a map names its root, which says nothing about the key.
        if (!store.getCurrentKind(oids[index]).isObject()) {
          continue;
        }
        Version version = store.loadIfResident(oids[index], publishedTid);
        byte[] envelope = version == null ? null : version.envelope();
        if (envelope != null && envelope.length <= remainingBytes) {
          versions.add(version);
          remainingBytes -= envelope.length;
        }
      }
    } catch (DamagedRecordException | UncheckedIOException _) {
      return null; // The client's own load repairs or reports it.
    }
    ReplicatedState state = context.state().get();
    boolean readable =
        state.findSnapshotError(publishedTid) == null
            && ImportGuard.findSnapshotRefusal(publishedTid, store, state) == null;
    return readable && !versions.isEmpty() ? new Fetched(publishedTid, versions) : null;
  }
}
