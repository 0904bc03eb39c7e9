package dev.tidemark.replication.microraft.store;

import dev.tidemark.protocol.io.DurableFiles;
import dev.tidemark.replication.LogSettings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The index of the last committed membership, in a file outside the data directory, so that it
 * survives both a reboot and a rollback of that directory. The file is one line: the cluster's ID
 * and the index. Without it the server only has less evidence, so its errors are warnings.
 */
public final class MembershipRecord {
  private static final Logger LOG = LoggerFactory.getLogger(MembershipRecord.class);

  private final Path file;
  private final String prefix;

  public MembershipRecord(Path file, LogSettings settings) {
    this.file = file;
    prefix = settings.databaseId() + " ";
  }

  /** Returns the recorded index, or 0 if there is none for this cluster. */
  public long readIndex() {
    try {
      Matcher line = Pattern.compile(prefix + "(\\d{1,18})\\s*").matcher(Files.readString(file));
      return line.matches() ? Long.parseLong(line.group(1)) : 0;
    } catch (NoSuchFileException _) {
      return 0;
    } catch (IOException e) {
      LOG.warn("Cannot read the membership record {}: {}", file, e.toString());
      return 0;
    }
  }

  public void writeIndex(long membersIndex) {
    try {
      if (readIndex() != membersIndex) {
        DurableFiles.replaceFile(
            file, (prefix + membersIndex + "\n").getBytes(StandardCharsets.UTF_8));
      }
    } catch (IOException e) {
      LOG.warn("Cannot write the membership record {}: {}", file, e.toString());
    }
  }
}
