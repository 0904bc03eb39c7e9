package dev.tidemark.agent;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HexFormat;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of the {@link BlobCache}, whose name starts with the CRC-32C of its content. A write to it
 * changes its attributes, which each request compares. A fault of the disk does not, so a
 * verification also expires. Thread-safe.
 */
final class BlobFile {
  static final String SUFFIX = ".blob";

  private static final Logger LOG = LoggerFactory.getLogger(BlobFile.class);

  private static final Pattern FILE_NAME = Pattern.compile("\\p{XDigit}{8}\\.(.+)\\.blob");

  /** A verification lasts 1 s, and 1 s more for this many bytes, which bounds its share of CPU. */
  private static final long BYTES_PER_VALID_SECOND = 16 << 20;

  private record Verification(Map<String, Object> attributes, Instant time) {}

  private final Path path;
  private volatile @Nullable Verification verification;

  BlobFile(Path path) {
    this.path = path;
  }

  static String formatFileName(String blobName, Checksum checksum) {
    return HexFormat.of().toHexDigits((int) checksum.getValue()) + "." + blobName + SUFFIX;
  }

  Path getPath() {
    return path;
  }

  /** For a file without a checksum, it returns a name that no request has. */
  String getBlobName() {
    String fileName = path.getFileName().toString();
    Matcher matcher = FILE_NAME.matcher(fileName);
    return matcher.matches() ? matcher.group(1) : fileName;
  }

  /** Returns whether the file is unchanged since a verification that has not expired. */
  boolean isVerifiedAt(Instant now) {
    Verification last = verification;
    try {
      Map<String, Object> attributes = readAttributes();
      long validSeconds = 1 + (long) attributes.getOrDefault("size", 0L) / BYTES_PER_VALID_SECOND;
      return last != null
          && last.attributes().equals(attributes)
          && !now.isBefore(last.time())
          && now.isBefore(last.time().plusSeconds(validSeconds));
    } catch (IOException _) {
      return false;
    }
  }

  /** Reads the file, and returns whether it has {@code sizeBytes} and its name's checksum. */
  boolean verifyContent(long sizeBytes, InstantSource clock) {
    verification = null;
    try (InputStream input = Files.newInputStream(path)) {
      Map<String, Object> attributes = readAttributes();
      Checksum checksum = new CRC32C();
      if (input.transferTo(new CheckedOutputStream(OutputStream.nullOutputStream(), checksum))
              == sizeBytes
          && path.endsWith(formatFileName(getBlobName(), checksum))) {
        verification = new Verification(attributes, clock.instant());
        return true;
      }
      LOG.warn("Downloading {} again, because its size or checksum is wrong", path);
    } catch (NoSuchFileException _) {
      // The directory may be deleted at any time.
    } catch (IOException e) {
      LOG.warn("Downloading {} again: {}", path, e.toString());
    }
    return false;
  }

  /** Notes that the name's checksum was just computed from the written bytes. */
  void recordDownload(InstantSource clock) throws IOException {
    verification = new Verification(readAttributes(), clock.instant());
  }

  private Map<String, Object> readAttributes() throws IOException {
    return Files.readAttributes(path, "unix:size,ino,ctime");
  }
}
