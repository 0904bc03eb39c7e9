package dev.tidemark.server.state;

import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.storage.run.EnvelopeBuffer.BufferedEnvelope;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The whole versions of one commit. Each node is encoded when the store reads it, so the envelopes
 * of a commit's nodes are never in memory together.
 */
final class PendingVersions extends AbstractList<WholeVersion> {
  /** The versions of {@link #getCount} consecutive OIDs, from {@link #getOid}. */
  interface PendingVersion {
    long getOid();

    default int getCount() {
      return 1;
    }

    WholeVersion createWrite(long oid);
  }

  private record EncodedVersion(WholeVersion write) implements PendingVersion {
    @Override
    public long getOid() {
      return write.oid();
    }

    @Override
    public WholeVersion createWrite(long oid) {
      return write;
    }
  }

  private record RunVersion(long oid, BufferedEnvelope envelope) implements PendingVersion {
    @Override
    public long getOid() {
      return oid;
    }

    @Override
    public WholeVersion createWrite(long oid) {
      return WholeVersion.fromEnvelope(oid, envelope.readBytes());
    }
  }

  private record VersionRange(
      long firstOid, int count, LongFunction<byte @Nullable []> envelopeSource)
      implements PendingVersion {
    @Override
    public long getOid() {
      return firstOid;
    }

    @Override
    public int getCount() {
      return count;
    }

    @Override
    public WholeVersion createWrite(long oid) {
      return WholeVersion.fromEnvelope(oid, envelopeSource.apply(oid));
    }
  }

  private final List<PendingVersion> versions;
  private final IntConsumer nodeBytesListener;
  private int versionCount;

  /** The index in this list at which each of {@link #versions} starts; null if none is a range. */
  private int @Nullable [] startIndexes;

  /** {@code nodeBytesListener} gets the size of each node that is encoded. */
  PendingVersions(int expectedCount, IntConsumer nodeBytesListener) {
    this.nodeBytesListener = nodeBytesListener;
    versions = new ArrayList<>(expectedCount);
  }

  void addWrite(WholeVersion write) {
    addVersion(new EncodedVersion(write));
  }

  void addRunVersion(long oid, BufferedEnvelope envelope) {
    addVersion(new RunVersion(oid, envelope));
  }

  /** {@code envelopeSource} returns the envelope of an OID, or null to delete it. */
  void addRange(long firstOid, int count, LongFunction<byte @Nullable []> envelopeSource) {
    addVersion(new VersionRange(firstOid, count, envelopeSource));
  }

  void addVersion(PendingVersion version) {
    versions.add(version);
    versionCount += version.getCount();
  }

  /** Call it after the last addition, and before the first read. */
  void sortByOid() {
    versions.sort(Comparator.comparingLong(PendingVersion::getOid));
    if (versionCount > versions.size()) {
      startIndexes = new int[versions.size()];
      for (int index = 1; index < startIndexes.length; index++) {
        startIndexes[index] = startIndexes[index - 1] + versions.get(index - 1).getCount();
      }
    }
  }

  @Override
  public WholeVersion get(int index) {
    int position = Objects.checkIndex(index, versionCount);
    int offset = 0;
    if (startIndexes != null) {
      int found = Arrays.binarySearch(startIndexes, index);
      position = found >= 0 ? found : -found - 2;
      offset = index - startIndexes[position];
    }
    PendingVersion version = versions.get(position);
    WholeVersion write = version.createWrite(version.getOid() + offset);
    if (version instanceof ChangedNode) {
      nodeBytesListener.accept(Objects.requireNonNull(write.envelope()).length);
    }
    return write;
  }

  @Override
  public int size() {
    return versionCount;
  }
}
