package dev.tidemark.server.directory;

import dev.tidemark.replication.ClusterKind;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.ConfigFile;
import dev.tidemark.server.config.PrivateFiles;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Setting;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.state.FormatLevelException;
import dev.tidemark.server.state.FormatLevels;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The file that says whose data a directory holds, and whether it may be served.
 *
 * @param formatLevel the highest level whose formats the directory may contain
 * @param kind null in a directory of release 0.1, whose format has none
 * @param retirementReason why no server may start on the directory again, or null if one may
 */
public record DirectoryIdentity(
    int formatLevel,
    UUID databaseId,
    UUID clusterId,
    int memberId,
    @Nullable ClusterKind kind,
    @Nullable String retirementReason) {
  static final String FILE_NAME = "identity.toml";
  static final String REMOVAL_REASON = "its member was removed from the cluster";

  private static final int LEVEL_WITHOUT_KIND = 1;
  private static final String FORMAT_KEY = "format_version";
  private static final String CLUSTER_KEY = "cluster_id";
  private static final String KIND_KEY = "cluster_kind";
  private static final String RETIRED_KEY = "retired";

  static DirectoryIdentity create(ServerConfig config, @Nullable ClusterKind kind) {
    return new DirectoryIdentity(
        FormatLevels.MIN,
        config.get(Settings.DATABASE_ID),
        config.getClusterId(),
        config.get(Settings.MEMBER_ID),
        kind,
        null);
  }

  public static boolean existsIn(Path directory) {
    return Files.exists(directory.resolve(FILE_NAME));
  }

  /** Returns whether the data directory of {@code config} says that its member was removed. */
  public static boolean recordsRemoval(ServerConfig config) {
    try {
      return REMOVAL_REASON.equals(read(config, Integer.MAX_VALUE).retirementReason());
    } catch (CommandException | UncheckedIOException _) {
      // The server reports an unreadable file.
      return false;
    }
  }

  /** Reads the identity of the data directory of {@code config}, and checks that they agree. */
  static DirectoryIdentity read(ServerConfig config, int maxFormatLevel) {
    Path directory = config.getDataDirectory();
    Map<String, String> stored = ConfigFile.read(directory.resolve(FILE_NAME)).settings();
    if (!stored.getOrDefault(FORMAT_KEY, "").matches("[1-9]\\d{0,8}")) {
      checkValue(directory, stored, FORMAT_KEY, Integer.toString(maxFormatLevel));
    }
    int formatLevel = Integer.parseInt(stored.get(FORMAT_KEY));
    FormatLevelException.checkLevel("The data directory " + directory, formatLevel, maxFormatLevel);
    boolean needsUpgrade = formatLevel == LEVEL_WITHOUT_KIND;
    UUID databaseId = config.get(Settings.DATABASE_ID);
    int memberId = config.get(Settings.MEMBER_ID);
    checkValue(directory, stored, Settings.DATABASE_ID.name(), databaseId.toString());
    checkValue(directory, stored, Settings.MEMBER_ID.name(), Integer.toString(memberId));
    String retirementReason = stored.get(RETIRED_KEY);
    ClusterKind kind =
        Arrays.stream(ClusterKind.values())
            .filter(candidate -> Setting.formatChoice(candidate).equals(stored.get(KIND_KEY)))
            .findFirst()
            .orElse(null);
    // An interrupted recovery leaves a retired directory with its successor's configuration.
    if (!needsUpgrade && retirementReason == null) {
      checkValue(directory, stored, CLUSTER_KEY, config.getClusterId().toString());
      if (kind == null) {
        checkValue(directory, stored, KIND_KEY, "standalone or replicated");
      }
    }
    return new DirectoryIdentity(
        formatLevel, databaseId, config.getClusterId(), memberId, kind, retirementReason);
  }

  DirectoryIdentity withFormatLevel(int level) {
    return new DirectoryIdentity(level, databaseId, clusterId, memberId, kind, retirementReason);
  }

  DirectoryIdentity withRetirement(String reason) {
    return new DirectoryIdentity(
        Math.max(formatLevel, FormatLevels.MIN), databaseId, clusterId, memberId, kind, reason);
  }

  /** Refuses {@code directory} if it is retired. */
  public void checkNotRetired(Path directory) {
    if (retirementReason != null) {
      throw new CommandException(
          ExitCode.USAGE,
          "The data directory %s is retired and must not be served again, because %s"
              .formatted(directory, retirementReason));
    }
  }

  void writeTo(Path directory) throws IOException {
    Map<String, String> values = new HashMap<>();
    values.put(FORMAT_KEY, Integer.toString(formatLevel));
    values.put(Settings.DATABASE_ID.name(), databaseId.toString());
    values.put(Settings.MEMBER_ID.name(), Integer.toString(memberId));
    values.put(CLUSTER_KEY, clusterId.toString());
    if (kind != null) {
      values.put(KIND_KEY, Setting.formatChoice(kind));
    }
    if (retirementReason != null) {
      values.put(RETIRED_KEY, retirementReason);
    }
    PrivateFiles.writeText(
        directory.resolve(FILE_NAME), new ConfigFile(values, List.of()).formatToml());
  }

  private static void checkValue(
      Path directory, Map<String, String> stored, String key, String expected) {
    if (!expected.equals(stored.get(key))) {
      throw new CommandException(
          ExitCode.USAGE,
          "The data directory %s has %s = %s, but this server has %s"
              .formatted(directory, key, stored.get(key), expected));
    }
  }
}
