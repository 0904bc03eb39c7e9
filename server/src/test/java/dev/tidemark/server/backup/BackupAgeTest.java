package dev.tidemark.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupAgeTest {
  @Test
  void newestReportCountsAndSurvivesARestart(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("last-backup");
    Instant start = Instant.parse("2027-01-07T10:00:00Z");
    BackupAge age = new BackupAge(file, InstantSource.fixed(start));
    assertThat(age.getSeconds()).isInfinite();

    age.recordBackup(Duration.ofSeconds(5));
    age.recordBackup(Duration.ofHours(1));

    assertThat(age.getSeconds()).isEqualTo(5);
    assertThat(new BackupAge(file, InstantSource.fixed(start.plusSeconds(60))).getSeconds())
        .isEqualTo(65);
  }
}
