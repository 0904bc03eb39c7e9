package dev.tidemark.server.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes resources in the reverse order of their creation, each once. Thread-safe. */
public final class Resources implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Resources.class);

  private final Deque<AutoCloseable> openResources = new ArrayDeque<>();

  public synchronized <T extends AutoCloseable> T add(T resource) {
    openResources.push(resource);
    return resource;
  }

  /** Logs a failure and goes on: the replicated log already holds everything that was saved. */
  @Override
  public synchronized void close() {
    while (!openResources.isEmpty()) {
      try {
        openResources.pop().close();
      } catch (Exception failure) {
        LOGGER.warn("A resource failed to close", failure);
      }
    }
  }
}
