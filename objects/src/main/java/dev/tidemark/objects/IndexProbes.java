package dev.tidemark.objects;

import dev.tidemark.objects.StoredCollection.ProbeResult;
import dev.tidemark.objects.StoredCollection.StoredIndex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Compares index functions by their results for {@link ProbeValues}, which the definitions store.
 * Only results for equal encoded values are compared, so it never refuses an equal function.
 * Immutable.
 */
final class IndexProbes<T> {
  private static final long PROBE_OID = 1;

  /** The generated members, by a hash of their encoded form. */
  private final Map<Long, T> memberByHash = new HashMap<>();

  IndexProbes(ObjectCodec codec, Class<T> memberType) {
    for (Object value : ProbeValues.listValues(memberType)) {
      try {
        UUID hash = UUID.nameUUIDFromBytes(codec.encodeObject(value, null).data());
        memberByHash.put(hash.getLeastSignificantBits(), memberType.cast(value));
      } catch (RuntimeException | AssertionError _) {
        // No member can have this value.
      }
    }
  }

  /**
   * Returns the results of {@code index} that {@code collection} lacks.
   *
   * @throws SchemaException if it has another result for one of the values
   */
  List<ProbeResult> compareResults(
      StoredCollection collection, StoredIndex stored, Index<T, ?, ?> index) {
    Map<Long, Integer> storedChecksums = new HashMap<>();
    collection.probeResults().stream()
        .filter(result -> result.indexId() == stored.id())
        .forEach(result -> storedChecksums.put(result.valueHash(), result.checksum()));
    List<ProbeResult> missingResults = new ArrayList<>();
    memberByHash.forEach(
        (hash, member) -> {
          int checksum;
          try {
            checksum = MemberEntries.computeEntries(index, PROBE_OID, member).getChecksum();
          } catch (RuntimeException | AssertionError _) {
            return; // This code version stores no entries for that value.
          }
          Integer storedChecksum = storedChecksums.get(hash);
          if (storedChecksum == null) {
            missingResults.add(new ProbeResult(stored.id(), hash, checksum));
          } else if (storedChecksum != checksum) {
            throw Declarations.createMismatchException(
                collection.name(), index, "the generated value " + member);
          }
        });
    return missingResults;
  }
}
