package dev.tidemark.cli;

import dev.tidemark.operations.access.RevokeCommand;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.command.Text;
import dev.tidemark.server.config.CertificateAuthority;
import dev.tidemark.server.config.CertificateDirectory;
import dev.tidemark.transport.tls.CertificateRoles;
import dev.tidemark.transport.tls.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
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
      description =
          "Write a new key and certificate into a directory. A renewal keeps what no option changes.")
  static final class Issue implements Callable<Integer> {
    record IssuedCertificate(String directory, Role role, String name, String expiry) {}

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
        paramLabel = "read|write|admin|server",
        description = "What the holder may do. Required for a new directory.")
    private @Nullable Role role;

    @Option(
        names = "--name",
        paramLabel = "NAME",
        description = "The certificate's common name. Default for a new directory: tidemark.")
    private @Nullable String commonName;

    @Option(
        names = "--hosts",
        split = ",",
        paramLabel = "HOST",
        description = "All names and IP addresses of a server.")
    private List<String> hosts = new ArrayList<>();

    @Option(
        names = "--validity",
        paramLabel = "DURATION",
        description = "Default for a new directory: 1825d.")
    private @Nullable Duration validity;

    @Override
    public Integer call() throws IOException {
      copyReplacedAttributes();
      if (role == null) {
        throw new CommandException(ExitCode.USAGE, "--role is required for a new certificate");
      }
      if (role == Role.SERVER && hosts.isEmpty()) {
        throw new CommandException(ExitCode.USAGE, "--hosts is required for the role server");
      }
      String name = Objects.requireNonNullElse(commonName, "tidemark");
      if (name.isBlank()) {
        throw new CommandException(ExitCode.USAGE, "--name is empty");
      }
      Instant expiry =
          Instant.now()
              .plus(Objects.requireNonNullElse(validity, CertificateAuthority.DEFAULT_VALIDITY))
              .truncatedTo(ChronoUnit.SECONDS);
      new CertificateAuthority(authority)
          .issueCertificate(
              outputDirectory, role, name, hosts.stream().map(String::strip).toList(), expiry);
      output.printResult(
          new IssuedCertificate(outputDirectory.toString(), role, name, expiry.toString()),
          () ->
              "Issued a certificate for '%s' in %s, valid until %s"
                  .formatted(Text.escape(name), outputDirectory, expiry));
      return ExitCode.SUCCESS.getCode();
    }

    /** Grants and revocations follow the name, so a renewal must not change it by default. */
    private void copyReplacedAttributes() throws IOException {
      CertificateDirectory directory = new CertificateDirectory(outputDirectory);
      if (!directory.hasCertificate()) {
        return;
      }
      try {
        X509Certificate replaced = directory.readCertificate();
        commonName = commonName == null ? CertificateRoles.parseName(replaced) : commonName;
        role = role == null ? CertificateRoles.parseRole(replaced) : role;
        validity = validity == null ? CertificateAuthority.computeValidity(replaced) : validity;
        hosts = hosts.isEmpty() ? CertificateAuthority.listHosts(replaced) : hosts;
      } catch (CertificateException invalid) {
        if (commonName == null || role == null) {
          throw new CommandException(
              ExitCode.USAGE,
              "Pass --name and --role, because the replaced certificate is unusable: "
                  + invalid.getMessage(),
              invalid);
        }
      }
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
