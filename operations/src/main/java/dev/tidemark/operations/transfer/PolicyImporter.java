package dev.tidemark.operations.transfer;

import dev.tidemark.operations.access.PolicyEditor;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.server.access.AccessPolicy;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.config.CertificateDirectory;
import dev.tidemark.transport.control.ControlException;
import dev.tidemark.transport.tls.CertificateRoles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import org.jspecify.annotations.Nullable;

/**
 * Restricts a database's access policy by that of an export, before any object arrives.
 *
 * @param certificates those of the command, or null without TLS
 */
record PolicyImporter(PolicyEditor editor, @Nullable Path certificates) {
  void importPolicy(AccessPolicy exported) {
    try {
      String ownName = certificates == null ? "" : readOwnName(certificates, exported);
      editor.updatePolicy(present -> mergePolicies(present, exported, ownName));
    } catch (ControlException refusal) {
      if (refusal.getCode() != ErrorCode.PERMISSION_DENIED) {
        throw refusal;
      }
      throw new CommandException(
          ExitCode.PERMISSION_DENIED,
          "The export has grants or revocations, so its import needs the role admin. "
              + refusal.getMessage(),
          refusal);
    }
  }

  /** The importing name keeps its rights, without which it could not write the objects. */
  private static AccessPolicy mergePolicies(
      AccessPolicy present, AccessPolicy exported, String ownName) {
    AccessPolicy merged = present.intersectPolicy(exported);
    return merged.resolveGrant(ownName).equals(present.resolveGrant(ownName))
        ? merged
        : merged.withGrant(ownName, present.resolveGrant(ownName));
  }

  private static String readOwnName(Path directory, AccessPolicy exported) {
    try {
      X509Certificate own = new CertificateDirectory(directory).readCertificate();
      if (exported.listRevocations().containsCertificate(own)) {
        throw new CommandException(
            ExitCode.PERMISSION_DENIED,
            "The export revokes the certificate of this command. Issue another one for the role admin, and pass it as --certificates");
      }
      return CertificateRoles.parseName(own);
    } catch (CertificateException invalid) {
      throw new CommandException(
          ExitCode.USAGE, "--certificates: " + invalid.getMessage(), invalid);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
