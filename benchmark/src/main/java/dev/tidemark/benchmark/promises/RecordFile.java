package dev.tidemark.benchmark.promises;

import java.io.BufferedReader;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/**
 * Events as JSON lines. Each is handed to the kernel at once, so a killed process loses none. It is
 * thread-safe.
 */
final class RecordFile implements AutoCloseable {
  private static final JsonMapper MAPPER = new JsonMapper();
  private static final String SUFFIX = ".jsonl";

  // An interrupt would close a FileChannel.
  private final FileOutputStream output;

  /** Creates a file with a new name in {@code directory}. */
  RecordFile(Path directory) throws IOException {
    Files.createDirectories(directory);
    output = new FileOutputStream(Files.createTempFile(directory, "", SUFFIX).toFile(), true);
  }

  static long getTimeMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  void append(Event event) {
    byte[] line = (MAPPER.writeValueAsString(event) + "\n").getBytes(StandardCharsets.UTF_8);
    try {
      output.write(line);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Passes on the events of all files: those of one file in order, and the files in parallel. */
  static void readEvents(Path directory, Consumer<Event> consumer) {
    readLines(directory, "", consumer);
  }

  /** Like {@link #readEvents}, but parses only the attempts. */
  static void readAttempts(Path directory, Consumer<Event.Attempt> consumer) {
    readLines(directory, "{\"Attempt\"", event -> consumer.accept((Event.Attempt) event));
  }

  private static void readLines(Path directory, String prefix, Consumer<Event> consumer) {
    try (Stream<Path> files = Files.list(directory)) {
      files.filter(file -> file.toString().endsWith(SUFFIX)).toList().parallelStream()
          .forEach(file -> readFile(file, prefix, consumer));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void readFile(Path file, String prefix, Consumer<Event> consumer) {
    try (BufferedReader reader = Files.newBufferedReader(file)) {
      String line = reader.readLine();
      while (line != null) {
        String nextLine = reader.readLine();
        // SIGKILL can truncate the last line.
        if (line.startsWith(prefix) && (nextLine != null || line.endsWith("}}"))) {
          consumer.accept(MAPPER.readValue(line, Event.class));
        }
        line = nextLine;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
