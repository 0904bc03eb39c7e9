package dev.tidemark.cli;

import dev.tidemark.protocol.ProductVersion;
import dev.tidemark.protocol.wire.Preamble;
import dev.tidemark.server.command.OutputOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Prints the versions of the product, its protocol and the JVM. */
@Command(name = "version", description = "Print the version.")
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
final class VersionCommand implements Runnable {
  record Result(String version, int protocolVersion, String javaVersion) {}

  @Mixin private OutputOptions output;

  @Override
  public void run() {
    Result result =
        new Result(
            ProductVersion.CURRENT,
            Preamble.SUPPORTED_VERSIONS.max(),
            Runtime.version().toString());
    output.printResult(
        result,
        () ->
            "Tidemark %s (protocol %s, Java %s)"
                .formatted(result.version(), result.protocolVersion(), result.javaVersion()));
  }
}
