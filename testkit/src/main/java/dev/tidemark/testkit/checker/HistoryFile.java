package dev.tidemark.testkit.checker;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A history on disk. An incomplete last event, as a killed process leaves it, is ignored.
 *
 * <pre>
 * magic:4  version:4  clockId:utf  event ...
 * </pre>
 */
public final class HistoryFile implements History {
  static final String SUFFIX = ".history";
  private static final int MAGIC = 0x544d4849;
  private static final int FORMAT_VERSION = 1;

  private final Path path;
  private final String clockId;

  private HistoryFile(Path path) throws IOException {
    this.path = path;
    try (DataInputStream input = openInput()) {
      clockId = readHeader(input);
    }
  }

  /** Opens every history in or below {@code directories}. */
  public static List<HistoryFile> openAll(List<Path> directories) throws IOException {
    Set<Path> paths = new TreeSet<>();
    for (Path directory : directories) {
      try (Stream<Path> files = Files.walk(directory.toRealPath())) {
        files.filter(file -> file.toString().endsWith(SUFFIX)).forEach(paths::add);
      }
    }
    List<HistoryFile> histories = new ArrayList<>();
    for (Path path : paths) {
      try {
        histories.add(new HistoryFile(path));
      } catch (EOFException _) {
        // Its process was killed while it wrote the header, before any event.
      }
    }
    return histories;
  }

  static void writeHeader(OutputStream output, String clockId) throws IOException {
    DataOutputStream header = new DataOutputStream(output);
    header.writeInt(MAGIC);
    header.writeInt(FORMAT_VERSION);
    header.writeUTF(clockId);
  }

  @Override
  public String getName() {
    return path.getFileName().toString().replace(SUFFIX, "");
  }

  @Override
  public String getClockId() {
    return clockId;
  }

  @Override
  public void forEachEvent(Consumer<HistoryEvent> consumer) {
    try (DataInputStream input = openInput()) {
      readHeader(input);
      for (byte[] event = readEvent(input); event != null; event = readEvent(input)) {
        consumer.accept(HistoryCodec.decode(ByteBuffer.wrap(event)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read history " + path, e);
    }
  }

  private static byte @Nullable [] readEvent(DataInputStream input) throws IOException {
    try {
      byte[] event = new byte[input.readInt()];
      input.readFully(event);
      return event;
    } catch (EOFException _) {
      return null;
    }
  }

  private DataInputStream openInput() throws IOException {
    return new DataInputStream(new BufferedInputStream(Files.newInputStream(path), 1 << 16));
  }

  private String readHeader(DataInputStream input) throws IOException {
    if (input.readInt() != MAGIC || input.readInt() != FORMAT_VERSION) {
      throw new IOException(path + " is not a history of format version " + FORMAT_VERSION);
    }
    return input.readUTF();
  }
}
