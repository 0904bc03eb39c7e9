package dev.tidemark.cli;

import dev.tidemark.operations.access.RevokeCommand;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.config.CertificateAuthority;
import dev.tidemark.transport.tls.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Issues, renews and revokes certificates after {@code init}. */
@Command(
    name = "certificate",
    description = "Issue, renew and revoke certificates.",
    subcommands = {
      CertificateCommand.Issue.class,
      RevokeCommand.class,
      CertificateCommand.CreateAuthority.class
    })
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
final class CertificateCommand {
  private CertificateCommand() {}

  @Command(
      name = "issue",
      description = "Write a new key and certificate into a directory, replacing those in it.")
  static final class Issue implements Callable<Integer> {
    record IssuedCertificate(String directory, Role role, String expiry) {}

    @Mixin private OutputOptions output;

    @Option(
        names = "--authority",
        required = true,
        paramLabel = "DIRECTORY",
        description = "The directory with ca.crt and ca.key.")
    private Path authority;

    @Option(
        names = "--output",
        required = true,
        paramLabel = "DIRECTORY",
        description = "Receives ca.crt, tls.crt and tls.key.")
    private Path outputDirectory;

    @Option(
        names = "--role",
        required = true,
        paramLabel = "read|write|admin|server",
        description = "What the holder may do.")
    private Role role;

    @Option(
        names = "--name",
        defaultValue = "tidemark",
        paramLabel = "NAME",
        description = "The certificate's common name.")
    private String commonName;

    @Option(
        names = "--hosts",
        split = ",",
        paramLabel = "HOST",
        description = "A server's names and IP addresses.")
    private List<String> hosts = new ArrayList<>();

    @Option(names = "--validity", paramLabel = "DURATION", description = "Default: 1825d.")
    private Duration validity = CertificateAuthority.DEFAULT_VALIDITY;

    @Override
    public Integer call() throws IOException {
      if (role == Role.SERVER && hosts.isEmpty()) {
        throw new CommandException(ExitCode.USAGE, "--hosts is required for the role server");
      }
      Instant expiry = Instant.now().plus(validity).truncatedTo(ChronoUnit.SECONDS);
      new CertificateAuthority(authority)
          .issueCertificate(
              outputDirectory,
              role,
              commonName,
              hosts.stream().map(String::strip).toList(),
              expiry);
      output.printResult(
          new IssuedCertificate(outputDirectory.toString(), role, expiry.toString()),
          () -> "Issued a certificate in " + outputDirectory + ", valid until " + expiry);
      return ExitCode.SUCCESS.getCode();
    }
  }

  @Command(
      name = "create-authority",
      description = "Create a certificate authority, to replace the cluster's current one.")
  static final class CreateAuthority implements Callable<Integer> {
    record CreatedAuthority(String directory) {}

    @Mixin private OutputOptions output;

    @Option(
        names = "--output",
        required = true,
        paramLabel = "DIRECTORY",
        description = "Receives ca.crt and ca.key.")
    private Path outputDirectory;

    @Override
    public Integer call() throws IOException {
      CertificateAuthority.create(outputDirectory);
      output.printResult(
          new CreatedAuthority(outputDirectory.toString()),
          () -> "Created an authority in " + outputDirectory);
      return ExitCode.SUCCESS.getCode();
    }
  }
}
