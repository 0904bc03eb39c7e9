package dev.tidemark.peers;

import dev.tidemark.benchmark.driver.Driver;
import dev.tidemark.benchmark.driver.DriverClient;
import dev.tidemark.benchmark.driver.ProcessUsage;
import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.TimeoutOptions;
import io.lettuce.core.codec.ByteArrayCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Valkey with an fsync before every acknowledgment, and one pipelined connection a client. */
final class ValkeyDriver implements Driver {
  private static final Map<String, String> DEFAULT_SETTINGS =
      Map.of(
          "bind", "127.0.0.1",
          "appendonly", "yes",
          "appendfsync", "always",
          "save", "",
          // No rewrite, and so no fork, happens while a run lasts.
          "auto-aof-rewrite-percentage", "0",
          "tracking-table-max-keys", "0",
          "io-threads", "4");

  private final PeerServer server;
  private final RedisClient redis;

  ValkeyDriver(PeerServer server, Map<String, String> overrides)
      throws IOException, InterruptedException {
    this.server = server;
    String port = Integer.toString(server.getPort());
    List<String> command = new ArrayList<>(List.of("valkey-server", "--port", port));
    Stream.of(DEFAULT_SETTINGS, overrides)
        .forEach(map -> map.forEach((key, value) -> command.addAll(List.of("--" + key, value))));
    server.startServer(command, List.of("valkey-cli", "-p", port, "ping"));
    redis = RedisClient.create(RedisURI.create("127.0.0.1", server.getPort()));
    // A reconnection would lose the tracking; a timer for each command would only cost CPU time.
    redis.setOptions(
        ClientOptions.builder()
            .autoReconnect(false)
            .timeoutOptions(TimeoutOptions.builder().timeoutCommands(false).build())
            .build());
  }

  @Override
  public DriverClient connect(String name, long cacheBytes) {
    return new ValkeyClient(redis.connect(ByteArrayCodec.INSTANCE), cacheBytes);
  }

  @Override
  public boolean hasTransactionIds() {
    return false;
  }

  @Override
  public List<ProcessUsage> getServerUsage() {
    return List.of(server.getUsage());
  }
}
