package dev.tidemark.server.backup;

import dev.tidemark.base.io.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time up to which the last reported backup holds every commit. A file keeps it across
 * restarts. Thread-safe.
 */
final class BackupAge {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupAge.class);

  /** A following backup reports every second, and each write costs two syncs. */
  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(30);

  private final Path file;
  private final InstantSource clock;
  private volatile @Nullable Instant coveredTime;
  private Instant savedTime = Instant.EPOCH;

  BackupAge(Path file, InstantSource clock) {
    this.file = file;
    this.clock = clock;
    try {
      coveredTime = Files.exists(file) ? Instant.parse(Files.readString(file)) : null;
    } catch (IOException | DateTimeParseException failure) {
      LOGGER.warn("The time of the last backup cannot be read from {}: {}", file, failure);
    }
  }

  /** Returns infinity if no backup has reported, so that a threshold alerts for that too. */
  double getSeconds() {
    Instant time = coveredTime;
    return time == null
        ? Double.POSITIVE_INFINITY
        : Duration.between(time, clock.instant()).abs().toMillis() / 1000.0;
  }

  synchronized void recordBackup(Duration age) throws IOException {
    if (age.toMillis() / 1000.0 >= getSeconds()) {
      return;
    }
    Instant time = clock.instant().minus(age);
    coveredTime = time;
    if (Duration.between(savedTime, time).abs().compareTo(SAVE_INTERVAL) >= 0) {
      DurableFiles.replaceFile(file, time.toString().getBytes(StandardCharsets.UTF_8));
      savedTime = time;
    }
  }
}
