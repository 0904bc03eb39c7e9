package dev.tidemark.objects;

import dev.tidemark.client.CommitDetails;
import dev.tidemark.client.CommitSummary;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.value.ObjectHeader;
import dev.tidemark.protocol.BlobManifest;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.ReservedLabels;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Recognizes the commits that change no value of an application, for tools that undo the others. A
 * client chooses its labels, so a commit with a certificate's name counts only if it wrote what its
 * label states. One thread uses it at a time.
 */
public final class HousekeepingCommits {
  private final ObjectDatabase database;
  private final TidemarkClient client;

  /** The objects that were a subscription's record before a commit, and have no other type now. */
  private final LongSet subscriptionOids = new LongOpenHashSet();

  public HousekeepingCommits(TidemarkClient client) {
    this.client = client;
    this.database = ObjectDatabase.open(client);
  }

  public boolean isHousekeeping(CommitSummary commit) {
    CommitDetails details = commit.details();
    // A ZODB transaction's description is its label. It has metadata too, as otherwise only the
    // collector's commit of a retired set has.
    if (details.metadata().length > 0
        && LongStream.of(commit.objectOids())
            .anyMatch(oid -> oid < GarbageOptions.FIRST_RETIRED_SET_OID)) {
      return false;
    }
    // The primary's own commits have no writer. Without TLS, no commit has one.
    boolean trusted = details.writer().isEmpty();
    return switch (details.label()) {
      case BlobManifest.LABEL -> trusted || writesOnlyChunks(commit);
      case GarbageOptions.REFERENCES_LABEL -> trusted || keepsAllData(commit);
      case Subscription.LABEL -> trusted || writesOnlySubscriptions(commit);
      default -> trusted && ReservedLabels.isPrimaryLabel(details.label());
    };
  }

  private boolean writesOnlyChunks(CommitSummary commit) {
    return commit.mapRootOids().length == 0
        && hasOnlyChunks(commit.getTid() - 1, commit.objectOids())
        && hasOnlyChunks(commit.getTid(), commit.objectOids());
  }

  private boolean hasOnlyChunks(long tid, long[] oids) {
    try (ReadTransaction snapshot = client.beginAt(tid)) {
      return snapshot.describeObjects(oids).stream()
          .allMatch(
              object ->
                  !object.exists()
                      || object.kind() == ObjectKind.BLOB_CHUNK
                      || object.kind() == ObjectKind.BLOB_UPLOAD);
    }
  }

  private boolean keepsAllData(CommitSummary commit) {
    try (ReadTransaction before = client.beginAt(commit.getTid() - 1);
        ReadTransaction after = client.beginAt(commit.getTid())) {
      return commit.mapRootOids().length == 0
          && LongStream.of(commit.objectOids())
              .allMatch(
                  oid ->
                      Arrays.equals(before.loadVersion(oid).data(), after.loadVersion(oid).data()));
    }
  }

  private boolean writesOnlySubscriptions(CommitSummary commit) {
    if (commit.mapRootOids().length == 0
        && LongStream.of(commit.objectOids()).allMatch(subscriptionOids::contains)) {
      return true;
    }
    try (ObjectSnapshot before = database.beginAt(commit.getTid() - 1);
        ObjectSnapshot after = database.beginAt(commit.getTid())) {
      LongSet directoryOids = listDirectoryOids(before, after);
      return LongStream.of(commit.mapRootOids()).allMatch(directoryOids::contains)
          && LongStream.of(commit.objectOids())
              .allMatch(oid -> directoryOids.contains(oid) || isSubscription(oid, before, after));
    } catch (SchemaException _) {
      // The roots or the directory have another type.
      return false;
    }
  }

  /** Lists the maps of the {@link TaskDirectory}, or what its creation writes. */
  private static LongSet listDirectoryOids(ObjectSnapshot before, ObjectSnapshot after) {
    Map<String, Ref<?>> roots = new HashMap<>(after.getRoots());
    Ref<?> directory = roots.remove(TaskDirectory.ROOT_NAME);
    if (directory == null || !(after.get(directory) instanceof TaskDirectory)) {
      return LongSet.of();
    }
    LongSet oids =
        new LongOpenHashSet(after.unwrap().loadVersion(directory.oid()).referencedOids());
    if (before.getRoots().containsKey(TaskDirectory.ROOT_NAME)) {
      return oids;
    }
    oids.add(directory.oid());
    if (!roots.equals(before.getRoots())
        || before.unwrap().describeObjects(oids.toLongArray()).stream()
            .anyMatch(object -> object.exists())) {
      return LongSet.of();
    }
    oids.add(TidemarkClient.ROOT_OID);
    return oids;
  }

  private boolean isSubscription(long oid, ObjectSnapshot before, ObjectSnapshot after) {
    if (!isAbsentOrSubscription(before.unwrap().loadVersion(oid))
        || !isAbsentOrSubscription(after.unwrap().loadVersion(oid))) {
      return false;
    }
    try (ReadTransaction latest = client.beginLatest()) {
      if (isAbsentOrSubscription(latest.loadVersion(oid))) {
        subscriptionOids.add(oid);
      }
    }
    return true;
  }

  private static boolean isAbsentOrSubscription(ObjectVersion object) {
    ObjectHeader header = ObjectHeader.findHeader(object);
    return !object.exists()
        || (header != null && header.typeName().equals(StoredSubscription.TYPE_NAME));
  }
}
