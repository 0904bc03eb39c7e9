package dev.tidemark.objects;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored fields of one record instance that its Java type lacks, each as CBOR.
 *
 * <p>A record has no room for them, so a weak identity map attaches them to the decoded instance.
 * They then follow that instance wherever the application stores it.
 */
record UnknownFields(Class<?> type, Map<String, Bytes> values) {
  private static final Cache<Object, UnknownFields> BY_INSTANCE =
      Caffeine.newBuilder().weakKeys().build();

  static @Nullable UnknownFields find(@Nullable Object instance) {
    return instance == null ? null : BY_INSTANCE.getIfPresent(instance);
  }

  void attachTo(Object instance) {
    BY_INSTANCE.put(instance, this);
  }
}
