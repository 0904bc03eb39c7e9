package dev.tidemark.server.commit;

import static dev.tidemark.protocol.Limits.ACCESS_POLICY_OID;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.StoreAccessPolicy;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.access.AccessPolicy;
import dev.tidemark.server.access.AccessPolicyCache;
import dev.tidemark.server.access.AccessPolicyCache.StoredPolicy;
import dev.tidemark.server.state.ReplicatedState;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;

/** Turns a {@link StoreAccessPolicy} into a commit of the primary. */
final class AccessUpdates {
  private AccessUpdates() {}

  static void storePolicy(
      StoreAccessPolicy request,
      ReplicatedState state,
      AccessPolicyCache policies,
      OwnCommits commits,
      Consumer<PrimaryReply> reply) {
    // An unreadable policy refuses nobody here, because this request is its repair.
    StoredPolicy stored = policies.getStoredPolicy();
    Refused revoked =
        stored.policy() == null ? null : stored.findWriterRefusal(request.writer(), "");
    if (revoked != null) {
      reply.accept(revoked);
      return;
    }
    if (state.isOidIssued(ACCESS_POLICY_OID)) {
      reply.accept(
          new Refused(
              ErrorCode.INVALID_REQUEST,
              "An application has claimed OID "
                  + ACCESS_POLICY_OID
                  + ", which the access policy needs"));
      return;
    }
    byte[] envelope;
    try {
      AccessPolicy previous = Objects.requireNonNullElse(stored.policy(), AccessPolicy.EMPTY);
      envelope = AccessPolicy.decode(request.policy()).inheritTypes(previous).encodeEnvelope();
    } catch (JacksonException | NullPointerException malformed) {
      reply.accept(new Refused(ErrorCode.INVALID_REQUEST, "The access policy is malformed"));
      return;
    }
    long readTid = request.readTid() < 0 ? Write.BLIND : Write.toExplicit(request.readTid());
    Write write = new Write(ACCESS_POLICY_OID, readTid, envelope);
    commits.commitWrites(StoreAccessPolicy.LABEL, request.writer(), List.of(write), reply);
  }
}
