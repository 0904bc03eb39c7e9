package dev.tidemark.testkit;

import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.node.ServerCommand;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The process of one local server, which this JVM or an earlier one started. Thread-safe. */
final class ServerProcess {
  private static final List<String> DEFAULT_JVM_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+ExitOnOutOfMemoryError",
          "-Dio.netty.leakDetection.level=disabled");
  private static final List<String> OPTION_VARIABLES =
      List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");
  private static final Pattern MEMORY_OPTION =
      Pattern.compile("-Xm[nsx]|-XX:(\\+Use[A-Za-z0-9]+GC|[A-Za-z]+(HeapSize|RAM))");
  private static final int MIN_CORES_FOR_ZGC = 8;
  private static final Path SETSID = Path.of("/usr/bin/setsid");
  private static final Path HUGE_PAGE_MODE = Path.of("/sys/kernel/mm/transparent_hugepage/enabled");
  private static final int LOG_TAIL_BYTES = 4096;

  private final int index;
  private final LocalClusterBuilder options;
  private final Path directory;
  private @Nullable Process child;
  private long logStartOffset;

  ServerProcess(int index, LocalClusterBuilder options) throws IOException {
    this.index = index;
    this.options = options;
    // The path identifies the process, so every spelling of it must give the same text.
    directory = options.directory.getServerDirectory(index).toRealPath();
  }

  ServerConfig readConfig() {
    return ServerConfig.read(getConfigFile(), options.getSettings(index));
  }

  Path getLogFile() {
    return directory.resolve("server.log");
  }

  /** Returns the running process. A stale file may name a process ID that has been reused. */
  synchronized Optional<ProcessHandle> findProcess() {
    if (child != null && child.isAlive()) {
      return Optional.of(child.toHandle());
    }
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(getPidFile()).strip()))
          .filter(this::isThisServer);
    } catch (IOException | NumberFormatException _) {
      return Optional.empty();
    }
  }

  synchronized void startIfDown() throws IOException {
    if (findProcess().isPresent()) {
      return;
    }
    ServerConfig config = readConfig();
    if (config.getMembers().size() > 1) {
      // Here the layout rules out a mistyped path, so a deleted directory means a lost disk.
      Files.createDirectories(config.getDataDirectory());
    }
    logStartOffset = getLogFile().toFile().length();
    ProcessBuilder builder =
        new ProcessBuilder(createCommand())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(getLogFile().toFile()));
    // As an argument, the class path would push the configuration's path beyond the part of the
    // command line that ProcessHandle reports.
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));

    child = builder.start();
    Files.writeString(getPidFile(), child.pid() + "\n");
  }

  void sendSignal(String signal) throws IOException, InterruptedException {
    Optional<ProcessHandle> process = findProcess();
    if (process.isPresent()) {
      new ProcessBuilder(
              "sh", "-c", "kill -s \"$0\" \"$1\"", signal, Long.toString(process.get().pid()))
          .redirectError(Redirect.DISCARD)
          .start()
          .waitFor();
    }
  }

  void deletePidFile() throws IOException {
    Files.deleteIfExists(getPidFile());
  }

  /** Describes a failed start with the end of the server's output, and its exit code if known. */
  synchronized CommandException createStartFailure(String problem) throws IOException {
    ExitCode code =
        child == null || child.isAlive() || child.exitValue() == 0
            ? ExitCode.UNAVAILABLE
            : ExitCode.findByCode(child.exitValue());
    try (RandomAccessFile log = new RandomAccessFile(getLogFile().toFile(), "rw")) {
      log.seek(Math.max(logStartOffset, log.length() - LOG_TAIL_BYTES));
      byte[] tail = new byte[LOG_TAIL_BYTES];
      String output = new String(tail, 0, Math.max(0, log.read(tail)), StandardCharsets.UTF_8);
      return new CommandException(
          code,
          "Server " + index + " " + problem + ". From " + getLogFile() + ":\n" + output.strip());
    }
  }

  private List<String> createCommand() throws IOException {
    List<String> command = new ArrayList<>();
    if (options.detached && Files.isExecutable(SETSID)) {
      command.add(SETSID.toString());
    }
    String cpuList = options.cpuList.apply(index);
    if (!cpuList.isEmpty()) {
      command.addAll(List.of("taskset", "-c", cpuList));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(DEFAULT_JVM_OPTIONS);
    List<String> jvmOptions = options.jvmOptions.apply(index);
    command.addAll(chooseMemoryOptions(jvmOptions));
    command.addAll(jvmOptions);
    command.addAll(List.of(ServerCommand.class.getName(), "--config", getConfigFile().toString()));
    options.getSettings(index).forEach((key, value) -> command.add("--set=" + key + "=" + value));
    if (!options.detached) {
      command.add("--stop-on-eof");
    }
    return command;
  }

  /** Makes the choice of {@code bin/tidemark server}, which has the reasons. */
  private static List<String> chooseMemoryOptions(List<String> jvmOptions) throws IOException {
    String givenOptions =
        Stream.concat(jvmOptions.stream(), OPTION_VARIABLES.stream().map(System::getenv))
            .collect(Collectors.joining(" "));
    if (!MEMORY_OPTION.matcher(givenOptions).find()
        && Runtime.getRuntime().availableProcessors() >= MIN_CORES_FOR_ZGC) {
      return List.of("-XX:+UseZGC", "-Xms128m", "-XX:ZCollectionIntervalMinor=1");
    }
    return !givenOptions.contains("+UseZGC")
            && Files.isReadable(HUGE_PAGE_MODE)
            && Files.readString(HUGE_PAGE_MODE).contains("[madvise]")
        ? List.of("-XX:+UseTransparentHugePages")
        : List.of();
  }

  private boolean isThisServer(ProcessHandle process) {
    return process
        .info()
        .commandLine()
        .filter(line -> line.contains("--config " + getConfigFile()))
        .isPresent();
  }

  private Path getConfigFile() {
    return directory.resolve(ServerConfig.FILE_NAME);
  }

  private Path getPidFile() {
    return directory.resolve("pid");
  }
}
