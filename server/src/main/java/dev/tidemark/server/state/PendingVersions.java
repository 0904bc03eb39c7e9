package dev.tidemark.server.state;

import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.storage.run.EnvelopeBuffer.BufferedEnvelope;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The whole versions of one commit. Each node is encoded when the store reads it, so the envelopes
 * of a commit's nodes are never in memory together.
 */
final class PendingVersions extends AbstractList<WholeVersion> {
  interface PendingVersion {
    long getOid();

    WholeVersion createWrite();
  }

  private record EncodedVersion(WholeVersion write) implements PendingVersion {
    @Override
    public long getOid() {
      return write.oid();
    }

    @Override
    public WholeVersion createWrite() {
      return write;
    }
  }

  private record RunVersion(long oid, BufferedEnvelope envelope) implements PendingVersion {
    @Override
    public long getOid() {
      return oid;
    }

    @Override
    public WholeVersion createWrite() {
      return WholeVersion.fromEnvelope(oid, envelope.readBytes());
    }
  }

  private final List<PendingVersion> versions;
  private final IntConsumer nodeBytesListener;

  /** {@code nodeBytesListener} gets the size of each node that is encoded. */
  PendingVersions(int expectedCount, IntConsumer nodeBytesListener) {
    this.nodeBytesListener = nodeBytesListener;
    versions = new ArrayList<>(expectedCount);
  }

  void addWrite(WholeVersion write) {
    versions.add(new EncodedVersion(write));
  }

  /** Adds a version of an object of a run map; a null {@code envelope} deletes it. */
  void addRunVersion(long oid, @Nullable BufferedEnvelope envelope) {
    versions.add(
        envelope == null
            ? new EncodedVersion(WholeVersion.fromEnvelope(oid, null))
            : new RunVersion(oid, envelope));
  }

  void addVersion(PendingVersion version) {
    versions.add(version);
  }

  void sortByOid() {
    versions.sort(Comparator.comparingLong(PendingVersion::getOid));
  }

  @Override
  public WholeVersion get(int index) {
    PendingVersion version = versions.get(index);
    WholeVersion write = version.createWrite();
    if (version instanceof ChangedNode) {
      nodeBytesListener.accept(Objects.requireNonNull(write.envelope()).length);
    }
    return write;
  }

  @Override
  public int size() {
    return versions.size();
  }
}
