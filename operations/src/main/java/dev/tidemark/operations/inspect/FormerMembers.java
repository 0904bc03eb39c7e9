package dev.tidemark.operations.inspect;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.RefusedException;
import dev.tidemark.objects.value.Membership;
import dev.tidemark.objects.value.ObjectHeader;
import dev.tidemark.server.admin.RangeVerifier.DanglingReference;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The members of a deleted collection list it until their next write, which is no damage. */
final class FormerMembers {
  private static final int BATCH_SIZE = 1024;

  private FormerMembers() {}

  /**
   * Returns {@code references} without those of a member to its collection. A server reports only
   * an object's first dangling reference, so the member's next one replaces it.
   */
  static List<DanglingReference> omitMemberships(
      ReadTransaction snapshot, List<DanglingReference> references) {
    return references.stream()
        .gather(Gatherers.windowFixed(BATCH_SIZE))
        .flatMap(batch -> checkBatch(snapshot, batch).stream())
        .toList();
  }

  private static List<DanglingReference> checkBatch(
      ReadTransaction snapshot, List<DanglingReference> references) {
    try {
      List<ObjectVersion> holders =
          snapshot.loadVersions(references.stream().mapToLong(DanglingReference::oid).toArray());
      return IntStream.range(0, references.size())
          .boxed()
          .flatMap(index -> checkHolder(snapshot, holders.get(index), references.get(index)))
          .toList();
    } catch (RefusedException _) {
      // A damaged holder has no readable header, so the servers' findings stand.
      return references;
    }
  }

  private static Stream<DanglingReference> checkHolder(
      ReadTransaction snapshot, ObjectVersion holder, DanglingReference reference) {
    Membership membership = ObjectHeader.findMembership(holder);
    if (membership == null || membership.collectionOid() != reference.targetOid()) {
      return Stream.of(reference);
    }
    long[] otherOids =
        LongStream.of(holder.referencedOids())
            .filter(oid -> oid != reference.targetOid())
            .toArray();
    return otherOids.length == 0
        ? Stream.empty()
        : snapshot.describeObjects(otherOids).stream()
            .filter(target -> !target.exists())
            .limit(1)
            .map(target -> new DanglingReference(holder.oid(), target.oid()));
  }
}
