package dev.tidemark.server.node;

import dev.tidemark.protocol.io.DurableFiles;
import dev.tidemark.server.DiskSpace;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.ConfigFile;
import dev.tidemark.server.config.PrivateFiles;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.server.copy.CopyDirectories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One server's files, locked while this object is open.
 *
 * <pre>
 * identity.toml   format version, database and member
 * bootstrap       exists from init until a founding member's first start
 * log/            the replicated log
 * state/          objects/, changes/ and checkpoint; a store copy replaces it as a whole
 * copy/           store copies in progress
 * damaged/        states that failed to open, until this server is current again
 * </pre>
 */
public final class DataDirectory implements AutoCloseable {
  private static final String FORMAT_VERSION = "1";
  private static final String FORMAT_KEY = "format_version";
  private static final String IDENTITY_FILE = "identity.toml";
  private static final String BOOTSTRAP_FILE = "bootstrap";

  /** What a new filesystem or an interrupted first start leaves in an otherwise empty directory. */
  private static final Set<String> IGNORED_NAMES =
      Set.of("lost+found", IDENTITY_FILE + DurableFiles.TEMPORARY_SUFFIX);

  private final Path path;
  private final DirectoryLock lock;

  private DataDirectory(Path path, DirectoryLock lock) {
    this.path = path;
    this.lock = lock;
  }

  /** Creates the directory of a founding member, whose first start may create the cluster. */
  static void createForBootstrap(ServerConfig config) throws IOException {
    writeIdentity(config);
    PrivateFiles.writeText(config.getDataDirectory().resolve(BOOTSTRAP_FILE), "");
  }

  /**
   * Locks the directory and checks that it belongs to {@code config}. An empty directory, such as a
   * replaced disk, is accepted only if there are other members from which to fill it.
   */
  public static DataDirectory open(ServerConfig config) throws IOException {
    Path path = config.getDataDirectory();
    if (!Files.isDirectory(path)) {
      throw new CommandException(
          ExitCode.USAGE,
          "The data directory "
              + path
              + " does not exist. Check the path, or create it empty to copy the data from the other members");
    }
    DirectoryLock lock = DirectoryLock.acquire(path);
    try {
      if (!Files.exists(path.resolve(IDENTITY_FILE))) {
        checkCanJoin(config);
        writeIdentity(config);
      }
      checkIdentity(config);
      PrivateFiles.createDirectory(path);
      return new DataDirectory(path, lock);
    } catch (IOException | RuntimeException failure) {
      lock.close();
      throw failure;
    }
  }

  public Path getPath() {
    return path;
  }

  public Path getLogDirectory() {
    return path.resolve("log");
  }

  public StateDirectory getState() {
    return getState(path);
  }

  static StateDirectory getState(Path dataDirectory) {
    return new StateDirectory(dataDirectory.resolve("state"));
  }

  CopyDirectories getCopyDirectories() {
    return new CopyDirectories(path.resolve("copy"), getState().path());
  }

  Path getDamagedDirectory() {
    return path.resolve("damaged");
  }

  public boolean isBootstrapPending() {
    return Files.exists(path.resolve(BOOTSTRAP_FILE));
  }

  /** Records that the log exists, so that no later start can create a second cluster. */
  void completeBootstrap() throws IOException {
    if (Files.deleteIfExists(path.resolve(BOOTSTRAP_FILE))) {
      DurableFiles.syncDirectory(path);
    }
  }

  public DiskSpace getDiskSpace() {
    return new DiskSpace(path.toFile().getUsableSpace(), path.toFile().getTotalSpace());
  }

  @Override
  public void close() {
    lock.close();
  }

  private static void checkCanJoin(ServerConfig config) throws IOException {
    Path path = config.getDataDirectory();
    try (Stream<Path> entries = Files.list(path)) {
      if (entries.anyMatch(entry -> !IGNORED_NAMES.contains(entry.getFileName().toString()))) {
        throw new CommandException(
            ExitCode.USAGE,
            path + " is not a data directory: it is not empty and has no " + IDENTITY_FILE);
      }
    }
    if (config.getMembers().size() == 1) {
      throw new CommandException(
          ExitCode.USAGE,
          "The data directory "
              + path
              + " is empty and there is no other member to copy from. Mount its disk, list the other [[members]] in the configuration, or use 'tidemark restore' or 'tidemark init'");
    }
  }

  private static void writeIdentity(ServerConfig config) throws IOException {
    PrivateFiles.createDirectory(config.getDataDirectory());
    PrivateFiles.writeText(
        config.getDataDirectory().resolve(IDENTITY_FILE),
        new ConfigFile(describeIdentity(config), List.of()).formatToml());
  }

  private static void checkIdentity(ServerConfig config) {
    Map<String, String> stored =
        ConfigFile.read(config.getDataDirectory().resolve(IDENTITY_FILE)).settings();
    describeIdentity(config)
        .forEach(
            (key, expected) -> {
              if (!expected.equals(stored.get(key))) {
                throw new CommandException(
                    ExitCode.USAGE,
                    "The data directory %s has %s = %s, but this server has %s"
                        .formatted(config.getDataDirectory(), key, stored.get(key), expected));
              }
            });
  }

  private static Map<String, String> describeIdentity(ServerConfig config) {
    Map<String, String> identity = new LinkedHashMap<>();
    identity.put(FORMAT_KEY, FORMAT_VERSION);
    identity.put(Settings.DATABASE_ID.name(), config.get(Settings.DATABASE_ID).toString());
    identity.put(Settings.MEMBER_ID.name(), config.get(Settings.MEMBER_ID).toString());

    return identity;
  }
}
