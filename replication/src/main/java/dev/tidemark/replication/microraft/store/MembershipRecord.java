package dev.tidemark.replication.microraft.store;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The file beside the configuration in which release 0.1 recorded the index of the last committed
 * membership. It is one line: the cluster's ID and the index. Only the upgrade reads it.
 */
public final class MembershipRecord {
  private MembershipRecord() {}

  /** Returns the index that {@code file} records for {@code clusterId}, or 0 if there is none. */
  public static long readIndex(Path file, UUID clusterId) throws IOException {
    if (!Files.exists(file)) {
      return 0;
    }
    Matcher line =
        Pattern.compile(clusterId + " (\\d{1,18})\\s*")
            .matcher(Files.readString(file, StandardCharsets.ISO_8859_1));
    return line.matches() ? Long.parseLong(line.group(1)) : 0;
  }
}
