package dev.tidemark.spring;

import dev.tidemark.client.Isolation;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkClientBuilder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.DefaultValue;
import org.springframework.util.unit.DataSize;

/**
 * The {@code tidemark.*} properties. Each has the meaning and the default of its method in {@link
 * TidemarkClientBuilder}. An unknown one fails the start, unless it is from the environment.
 *
 * @param types the record classes to register
 * @param cacheDirectory null for a cache in memory, of 256 MiB unless {@code cacheSize} is set
 */
@ConfigurationProperties(prefix = "tidemark", ignoreUnknownFields = false)
public record TidemarkProperties(
    @DefaultValue List<String> servers,
    @DefaultValue List<Class<?>> types,
    @Nullable String cacheDirectory,
    @Nullable DataSize cacheSize,
    @Nullable String certificates,
    @Nullable String name,
    @Nullable String site,
    @Nullable Isolation isolation,
    @Nullable Duration unavailableTimeout,
    @Nullable Duration commitTimeout,
    @Nullable Duration retryTimeout,
    @Nullable Duration slowTransactionThreshold) {
  private static final long MEMORY_CACHE_BYTES = 256 << 20;

  TidemarkClientBuilder createBuilder() {
    if (servers.isEmpty()) {
      throw new IllegalStateException(
          "Set tidemark.servers to host:port,..., or define a TidemarkClient bean");
    }
    TidemarkClientBuilder builder = TidemarkClient.builder().servers(String.join(",", servers));
    if (cacheDirectory == null) {
      builder.inMemoryCache().cacheSizeBytes(MEMORY_CACHE_BYTES);
    } else {
      builder.cacheDirectory(Path.of(cacheDirectory));
    }
    Optional.ofNullable(cacheSize).map(DataSize::toBytes).ifPresent(builder::cacheSizeBytes);
    Optional.ofNullable(certificates).map(Path::of).ifPresent(builder::certificates);
    Optional.ofNullable(name).ifPresent(builder::name);
    Optional.ofNullable(site).ifPresent(builder::site);
    Optional.ofNullable(isolation).ifPresent(builder::isolation);
    Optional.ofNullable(unavailableTimeout).ifPresent(builder::unavailableTimeout);
    Optional.ofNullable(commitTimeout).ifPresent(builder::commitTimeout);
    Optional.ofNullable(retryTimeout).ifPresent(builder::retryTimeout);
    Optional.ofNullable(slowTransactionThreshold).ifPresent(builder::slowTransactionThreshold);
    return builder;
  }
}
