package dev.tidemark.objects;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The state of {@link IndexedCollection#updateAll} or {@link IndexQuery#deleteAll}.
 *
 * @param visitedCount members whose result is saved. For {@code updateAll} it includes those of
 *     earlier calls
 * @param changedCount those of them that were replaced or deleted
 * @param totalCount an estimate of the final {@code visitedCount}
 * @param remainingTime at the rate of the last 30 s; null while that is 0
 */
public record JobProgress(
    long visitedCount, long changedCount, long totalCount, @Nullable Duration remainingTime) {}
