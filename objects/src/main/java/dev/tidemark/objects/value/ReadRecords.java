package dev.tidemark.objects.value;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.tidemark.objects.Ref;
import dev.tidemark.objects.schema.RecordShape;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The record instances that one transaction has read. Only identity distinguishes one without
 * {@link RetainedFields} from a new instance, which may be the copy of a record that has some. One
 * thread uses it at a time.
 */
public final class ReadRecords {
  private static final int MAX_PENDING_BYTES = 4 << 20;
  private static final int VALUE_OVERHEAD_BYTES = 64;

  /** The values that have not been traversed yet. Most transactions never need that. */
  private final Deque<Decoded> pendingValues = new ArrayDeque<>(4);

  private long pendingBytes;

  /** A weak identity set, created on first use. */
  private @Nullable Cache<Object, Boolean> instances;

  /**
   * Adds the records inside {@code decoded}. Unless {@code keepsAll}, it forgets the oldest values
   * beyond {@link #MAX_PENDING_BYTES}, whose records then count as new instances.
   */
  public void addValue(Decoded decoded, boolean keepsAll) {
    pendingValues.add(decoded);
    pendingBytes += VALUE_OVERHEAD_BYTES + decoded.sizeBytes();
    if (keepsAll && pendingBytes > MAX_PENDING_BYTES) {
      var _ = traversePendingValues();
    }
    while (pendingBytes > MAX_PENDING_BYTES && pendingValues.size() > 1) {
      pendingBytes -= VALUE_OVERHEAD_BYTES + pendingValues.remove().sizeBytes();
    }
  }

  public boolean containsInstance(Object instance) {
    return traversePendingValues().getIfPresent(instance) != null;
  }

  private Cache<Object, Boolean> traversePendingValues() {
    if (instances == null) {
      instances = Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();
    }
    for (Decoded decoded : pendingValues) {
      if (instances.getIfPresent(decoded.value()) == null) {
        addInstances(decoded, instances);
      }
    }
    pendingValues.clear();
    pendingBytes = 0;
    return instances;
  }

  private static void addInstances(Decoded decoded, Cache<Object, Boolean> instances) {
    // A constructor replaced these records with copies, which only seem to have no fields.
    Set<Class<?>> detachedTypes =
        RetainedFields.listDetached(decoded.unknownFields(), decoded.value()).stream()
            .map(fields -> fields.type)
            .collect(Collectors.toSet());
    RecordShape.visitValues(
        decoded.value(),
        item -> {
          if (item instanceof Record
              && !(item instanceof Ref)
              && !detachedTypes.contains(item.getClass())) {
            instances.put(item, true);
          }
        });
  }
}
