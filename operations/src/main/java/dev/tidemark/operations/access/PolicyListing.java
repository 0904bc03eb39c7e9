package dev.tidemark.operations.access;

import dev.tidemark.server.access.AccessPolicy;
import dev.tidemark.server.access.AccessPolicy.Grant;
import dev.tidemark.server.access.AccessPolicy.GrantedCollection;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.command.Table;
import java.util.Set;
import java.util.stream.Collectors;

/** Prints an access policy. */
public final class PolicyListing {
  private PolicyListing() {}

  /** Returns the exit code. */
  public static int printPolicy(AccessPolicy policy, OutputOptions output) {
    output.printResult(policy, () -> formatPolicy(policy));
    return ExitCode.SUCCESS.getCode();
  }

  private static String formatPolicy(AccessPolicy policy) {
    Table grants = new Table("NAME", "MAY WRITE");
    policy.grants().forEach((name, grant) -> grants.addRow(name, formatGrant(grant)));
    grants.addRow(
        "(any other)", formatGrant(policy.othersReadOnly() ? Grant.NOTHING : Grant.EVERYTHING));
    if (policy.revokedNames().isEmpty() && policy.revokedKeys().isEmpty()) {
      return grants.toString();
    }
    Table revocations = new Table("REVOKED", "KEY");
    policy.revokedNames().forEach(name -> revocations.addRow(name, "(any)"));
    policy.revokedKeys().forEach((keyId, name) -> revocations.addRow(name, keyId));
    return grants + "\n\n" + revocations;
  }

  private static String formatGrant(Grant grant) {
    if (grant.collections().isEmpty()) {
      return grant.unrestricted() ? "everything" : "nothing";
    }
    return grant.collections().stream()
        .map(PolicyListing::formatCollection)
        .collect(Collectors.joining(", "));
  }

  private static String formatCollection(GrantedCollection collection) {
    Set<String> typeNames = collection.typeNames();
    return "%s (OID %s) as %s"
        .formatted(collection.name(), collection.oid(), typeNames == null ? "any type" : typeNames);
  }
}
