package dev.tidemark.peers;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.stats.CacheStats;
import io.lettuce.core.KeyValue;
import io.lettuce.core.ScriptOutputType;
import io.lettuce.core.TrackingArgs;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.api.push.PushMessage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A Valkey client with a local cache in memory, which client tracking invalidates. Thread-safe.
 *
 * <p>A load enters the cache as a future before its request leaves, so an invalidation that arrives
 * at any later time removes it. A key is an OID; a value is a random version and the payload.
 */
final class ValkeyClient extends PeerClient {
  private static final int VERSION_BYTES = Long.BYTES;
  private static final byte[] ABSENT = {};

  /** ARGV holds the versions that were read, then the new values. */
  private static final String COMMIT_SCRIPT =
      """
      for index, key in ipairs(KEYS) do
        if server.call('GETRANGE', key, 0, 7) ~= ARGV[index] then return 0 end
      end
      for index, key in ipairs(KEYS) do
        server.call('SET', key, ARGV[#KEYS + index])
      end
      return server.call('INCR', 'commit-count')
      """;

  private final StatefulRedisConnection<byte[], byte[]> connection;
  private final AsyncCache<Long, byte[]> cache;
  private final String commitScriptDigest;

  ValkeyClient(StatefulRedisConnection<byte[], byte[]> connection, long cacheBytes) {
    this.connection = connection;
    cache =
        Caffeine.newBuilder()
            .maximumWeight(cacheBytes)
            .<Long, byte[]>weigher((_, value) -> value.length)
            .executor(Runnable::run)
            .recordStats()
            .buildAsync();
    connection.addListener(this::applyInvalidation);
    connection.sync().clientTracking(TrackingArgs.Builder.enabled().noloop());
    commitScriptDigest = connection.sync().scriptLoad(COMMIT_SCRIPT);
  }

  private void applyInvalidation(PushMessage message) {
    if (message.getType().equals("invalidate")) {
      for (Object key : (List<?>) message.getContent().get(1)) {
        cache.synchronous().invalidate(((ByteBuffer) key).getLong());
      }
    }
  }

  @Override
  long runAttempt(Set<Long> contendedOids, ToLongFunction<Attempt> action) {
    return action.applyAsLong(new CheckedAttempt());
  }

  @Override
  public CacheCounts getCacheCounts() {
    CacheStats statistics = cache.synchronous().stats();
    return new CacheCounts(statistics.hitCount(), statistics.missCount(), 0, 0);
  }

  @Override
  public void close() {
    connection.close();
  }

  private byte[] loadValue(long oid) {
    return cache
        .get(
            oid,
            (_, _) ->
                connection
                    .async()
                    .get(encodeLong(oid))
                    .toCompletableFuture()
                    .thenApply(value -> value == null ? ABSENT : value))
        .join();
  }

  private CompletableFuture<Map<Long, byte[]>> fetchValues(Set<? extends Long> oids) {
    return connection
        .async()
        .mget(oids.stream().map(ValkeyClient::encodeLong).toArray(byte[][]::new))
        .toCompletableFuture()
        .thenApply(
            pairs -> {
              Map<Long, byte[]> values = new HashMap<>();
              for (KeyValue<byte[], byte[]> pair : pairs) {
                values.put(ByteBuffer.wrap(pair.getKey()).getLong(), pair.getValueOrElse(ABSENT));
              }
              return values;
            });
  }

  private static byte[] encodeLong(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }

  /** Reads without a snapshot, and commits if every updated object still has the version read. */
  private final class CheckedAttempt extends Attempt {
    private final Map<Long, byte[]> loadedValues = new HashMap<>();

    @Override
    public long read(long oid, ToLongFunction<ByteBuffer> reader) {
      byte[] value = loadValue(oid);
      return value.length == 0
          ? 0
          : reader.applyAsLong(ByteBuffer.wrap(value).position(VERSION_BYTES));
    }

    @Override
    public List<byte @Nullable []> loadAll(long[] oids) {
      if (oids.length == 1) {
        loadedValues.put(oids[0], loadValue(oids[0]));
      } else {
        List<Long> keys = Arrays.stream(oids).boxed().toList();
        loadedValues.putAll(cache.getAll(keys, (missing, _) -> fetchValues(missing)).join());
      }
      List<byte @Nullable []> payloads = new ArrayList<>(oids.length);
      for (long oid : oids) {
        byte[] value = loadedValues.getOrDefault(oid, ABSENT);
        payloads.add(
            value.length == 0 ? null : Arrays.copyOfRange(value, VERSION_BYTES, value.length));
      }
      return payloads;
    }

    @Override
    long commit() {
      Map<Long, byte[]> writes = new HashMap<>(updates);
      writes.putAll(creates);
      byte[][] keys = new byte[writes.size()][];
      byte[][] arguments = new byte[2 * keys.length][];
      long version = ThreadLocalRandom.current().nextLong();
      int index = 0;
      for (Map.Entry<Long, byte[]> write : writes.entrySet()) {
        byte[] loaded = loadedValues.getOrDefault(write.getKey(), ABSENT);
        if (loaded.length > 0
            && !cache.asMap().containsKey(write.getKey())
            && isStale(write.getKey(), loaded)) {
          return CONFLICT;
        }
        keys[index] = encodeLong(write.getKey());
        arguments[index] = Arrays.copyOf(loaded, Math.min(loaded.length, VERSION_BYTES));
        arguments[keys.length + index++] =
            ByteBuffer.allocate(VERSION_BYTES + write.getValue().length)
                .putLong(version)
                .put(write.getValue())
                .array();
      }
      long commitId =
          connection
              .async()
              .<Long>evalsha(commitScriptDigest, ScriptOutputType.INTEGER, keys, arguments)
              .toCompletableFuture()
              .join();
      if (commitId != CONFLICT) {
        // A write ends the tracking of its key, so the new value must not be cached.
        cache.synchronous().invalidateAll(writes.keySet());
      }
      return commitId;
    }

    /** Detects a conflict before the upload, for an object that has left the cache. */
    private boolean isStale(long oid, byte[] loaded) {
      return !Arrays.equals(loadValue(oid), 0, VERSION_BYTES, loaded, 0, VERSION_BYTES);
    }
  }
}
