package dev.tidemark.operations.access;

import dev.tidemark.server.access.AccessPolicy;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.config.CertificateDirectory;
import dev.tidemark.transport.tls.CertificateRoles;
import dev.tidemark.transport.tls.Revocations;
import dev.tidemark.transport.tls.Role;
import dev.tidemark.transport.tls.TlsCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
        description =
            "A certificate, or its directory. Revokes its key, and the keys that the directory had before renewals.")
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
      X509Certificate own =
          new CertificateDirectory(Objects.requireNonNull(connection.getCertificates()))
              .readCertificate();
      if (change.apply(AccessPolicy.EMPTY).listRevocations().containsCertificate(own)) {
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
    Map<String, String> namesByKeyId = new HashMap<>();
    for (X509Certificate certificate : listCertificates(Objects.requireNonNull(target.file))) {
      if (CertificateRoles.parseRole(certificate) == Role.SERVER) {
        throw createServerError();
      }
      namesByKeyId.put(
          Revocations.computeKeyId(certificate), CertificateRoles.parseName(certificate));
    }
    return policy -> {
      AccessPolicy changed = policy;
      for (Map.Entry<String, String> entry : namesByKeyId.entrySet()) {
        changed = changed.withRevokedKey(entry.getKey(), entry.getValue(), !undo);
      }
      return changed;
    };
  }

  /** An undo leaves the previous keys revoked: a leak may have been the reason for the renewal. */
  private List<X509Certificate> listCertificates(Path path)
      throws IOException, CertificateException {
    Path file = Files.isDirectory(path) ? path.resolve(TlsCredentials.CERTIFICATE_FILE) : path;
    List<X509Certificate> contents = CertificateDirectory.readCertificates(file);
    if (file.endsWith(CertificateDirectory.PREVIOUS_FILE)) {
      return contents;
    }
    List<X509Certificate> certificates = new ArrayList<>(List.of(contents.getFirst()));
    if (!undo && file.endsWith(TlsCredentials.CERTIFICATE_FILE)) {
      certificates.addAll(
          new CertificateDirectory(file.resolveSibling("")).listPreviousCertificates());
    }
    return certificates;
  }

  private static CommandException createServerError() {
    return new CommandException(
        ExitCode.USAGE,
        "A server's certificate cannot be revoked, because clients would still accept it. Replace the authority; see docs/security.md");
  }
}
