package dev.tidemark.operations.access;

import dev.tidemark.server.access.AccessPolicy;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.transport.tls.CertificateRoles;
import dev.tidemark.transport.tls.Pem;
import dev.tidemark.transport.tls.Revocations;
import dev.tidemark.transport.tls.Role;
import dev.tidemark.transport.tls.TlsCredentials;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tidemark certificate revoke}. */
@Command(
    name = "revoke",
    description = "Make the servers refuse a client's certificate, and close its connections.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class RevokeCommand implements Callable<Integer> {
  static final class Target {
    @Option(
        names = "--file",
        paramLabel = "PATH",
        description = "A certificate, or its directory. Revokes every certificate with its key.")
    @Nullable Path file;

    @Option(
        names = "--name",
        paramLabel = "NAME",
        description = "Revokes every certificate with this common name, also future ones.")
    @Nullable String name;
  }

  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;

  @ArgGroup(multiplicity = "1")
  private Target target;

  @Option(names = "--undo", description = "Accept it again.")
  private boolean undo;

  @Override
  public Integer call() throws IOException {
    try (PolicyEditor editor = new PolicyEditor(connection)) {
      UnaryOperator<AccessPolicy> change = createChange();
      AccessPolicy effect = change.apply(AccessPolicy.EMPTY);
      if (new Revocations(effect.revokedNames(), effect.revokedKeys().keySet())
          .containsCertificate(
              readCertificate(Objects.requireNonNull(connection.getCertificates())))) {
        throw new CommandException(
            ExitCode.USAGE,
            "That would revoke the certificate of this command. Issue another one for the role admin, and pass it as --certificates");
      }
      return PolicyListing.printPolicy(editor.updatePolicy(change), output);
    } catch (CertificateException invalid) {
      throw new CommandException(ExitCode.USAGE, "--file: " + invalid.getMessage(), invalid);
    }
  }

  private UnaryOperator<AccessPolicy> createChange() throws IOException, CertificateException {
    String name = target.name;
    if (name != null) {
      if (name.isBlank() || (!undo && name.matches("server-\\d+"))) {
        throw name.isBlank()
            ? new CommandException(ExitCode.USAGE, "--name is empty")
            : createServerError();
      }
      return policy -> policy.withRevokedName(name, !undo);
    }
    X509Certificate certificate = readCertificate(Objects.requireNonNull(target.file));
    if (CertificateRoles.parseRole(certificate) == Role.SERVER) {
      throw createServerError();
    }
    String commonName = CertificateRoles.parseName(certificate);
    return policy ->
        policy.withRevokedKey(Revocations.computeKeyId(certificate), commonName, !undo);
  }

  private static X509Certificate readCertificate(Path path)
      throws IOException, CertificateException {
    Path file = Files.isDirectory(path) ? path.resolve(TlsCredentials.CERTIFICATE_FILE) : path;
    return Pem.parseCertificates(Files.readString(file, StandardCharsets.ISO_8859_1))[0];
  }

  private static CommandException createServerError() {
    return new CommandException(
        ExitCode.USAGE,
        "A server's certificate cannot be revoked, because clients would still accept it. Replace the authority; see docs/security.md");
  }
}
