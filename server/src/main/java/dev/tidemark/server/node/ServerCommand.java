package dev.tidemark.server.node;

import dev.tidemark.base.concurrent.DaemonThreads;
import dev.tidemark.replication.microraft.peer.NettyPeerTransport;
import dev.tidemark.server.command.Commands;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.command.QueuedOutput;
import dev.tidemark.server.config.ServerConfig;
import dev.tidemark.server.config.Settings;
import dev.tidemark.transport.Addresses;
import java.io.IOException;
import java.io.ObjectInputFilter;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs one server as the whole process. */
@Command(name = "server", description = "Run one server in the foreground, until SIGTERM.")
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
public final class ServerCommand implements Callable<Integer> {
  private static final Duration READINESS_POLL_INTERVAL = Duration.ofMillis(10);

  private static final Duration LOOKUP_INTERVAL = Duration.ofSeconds(5);

  @Spec private CommandSpec spec;

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The server's tidemark.toml, or its directory.")
  private Path configPath;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Override a key of the configuration. Repeatable.")
  private Map<String, String> overrides = new LinkedHashMap<>();

  @Option(
      names = "--insecure",
      description =
          "Listen beyond loopback without TLS. Anyone who can connect can read and write everything.")
  private boolean insecure;

  @Option(
      names = "--stop-on-eof",
      description = "Stop when standard input ends, so that the server does not outlive a test.")
  private boolean stopOnEndOfInput;

  public static void main(String[] arguments) {
    Commands.configureLogging();
    System.exit(Commands.createCommandLine(new ServerCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (insecure) {
      overrides.put(Settings.INSECURE.name(), "true");
    }
    ServerConfig config =
        ServerConfig.read(
            Files.isDirectory(configPath) ? configPath.resolve(ServerConfig.FILE_NAME) : configPath,
            overrides);
    // Nothing in a server needs Java serialization, but libraries can be made to attempt it.
    if (ObjectInputFilter.Config.getSerialFilter() == null) {
      ObjectInputFilter.Config.setSerialFilter(_ -> ObjectInputFilter.Status.REJECTED);
    }
    if (stopOnEndOfInput) {
      Thread.ofPlatform().name("tidemark-stdin").daemon().start(ServerCommand::exitAtEndOfInput);
    }
    QueuedOutput diagnostics = QueuedOutput.wrapStandardError();
    config.checkHeap(Runtime.getRuntime().maxMemory());
    awaitHostNames(config);
    loadLibrariesInBackground(config);
    TidemarkServer server = TidemarkServer.start(config);
    ThreadPriorities.startScanning();
    Thread.setDefaultUncaughtExceptionHandler(
        (_, failure) -> server.getFailure().complete(failure));
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> stopServer(server, diagnostics), "tidemark-shutdown"));
    awaitReadiness(server, config);
    int exitCode =
        Commands.reportFailure(
            server.getFailure().join(), new PrintWriter(System.err, false, System.err.charset()));
    diagnostics.drainQueue();
    // After a failed fsync or a broken invariant, nothing more may be written.
    Runtime.getRuntime().halt(exitCode);
    return exitCode;
  }

  /** A start is mostly class loading on one thread, and clients wait for it after an outage. */
  private static void loadLibrariesInBackground(ServerConfig config) {
    // SLF4J prints a warning if one thread logs while another initializes it.
    var _ = LoggerFactory.getILoggerFactory();
    boolean usesTls = config.findCertificateDirectory().isPresent();
    DaemonThreads.createThread("tidemark-preload", () -> NettyPeerTransport.loadLibraries(usesTls))
        .start();
    DaemonThreads.createThread("tidemark-preload", () -> Json.encode(config.getClusterId()))
        .start();
  }

  /** After a power failure, the name service may start later than this server. */
  private static void awaitHostNames(ServerConfig config) throws InterruptedException {
    for (String address : config.listListenAddresses()) {
      while (Addresses.resolve(address).isUnresolved()) {
        LoggerFactory.getLogger(ServerCommand.class)
            .warn("Cannot listen on {} yet: unknown host; trying again", address);
        Thread.sleep(LOOKUP_INTERVAL);
      }
    }
  }

  private void awaitReadiness(TidemarkServer server, ServerConfig config)
      throws InterruptedException {
    LoggerFactory.getLogger(ServerCommand.class)
        .info(
            "Server {} listens on {} and waits for a primary",
            config.getSelf().id(),
            config.getListenAddress());
    while (!server.getFailure().isDone()) {
      if (server.isServing()) {
        PrintWriter out = spec.commandLine().getOut();
        out.println(
            "Tidemark server "
                + config.getSelf().id()
                + " is ready on "
                + config.getListenAddress());
        out.flush();
        return;
      }
      Thread.sleep(READINESS_POLL_INTERVAL);
    }
  }

  private static void stopServer(TidemarkServer server, QueuedOutput diagnostics) {
    server.close();
    LoggerFactory.getLogger(ServerCommand.class).info("Stopped");
    diagnostics.drainQueue();
    // The JVM would report 128 plus the signal's number, which supervisors count as a failure.
    Runtime.getRuntime().halt(ExitCode.SUCCESS.getCode());
  }

  private static void exitAtEndOfInput() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException _) {
      // An unreadable input has also ended.
    }
    System.exit(ExitCode.SUCCESS.getCode());
  }
}
