package dev.tidemark.operations.backup;

import dev.tidemark.operations.archive.ArchiveFile;
import dev.tidemark.protocol.HistoryPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The backup's part of the archive fuzzer. */
public final class BackupSeeds {
  private BackupSeeds() {}

  /** Returns a manifest with the fields of versions 1 to 3. */
  public static Object createOldManifest(HistoryPosition position, ArchiveFile file) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("format", "tidemark-backup/3");
    fields.put("baseFiles", List.of(file));
    fields.put(
        "increments",
        List.of(
            new TreeMap<>(
                Map.of("afterTid", 1, "lastTid", position.tid(), "exact", true, "file", file))));
    fields.put("position", position);
    fields.put("firstTid", 1);
    fields.put("nextOid", 10);
    return fields;
  }

  public static void readManifest(Path directory) throws IOException {
    TestBackups.listFiles(directory).forEach(Objects::requireNonNull);
  }
}
