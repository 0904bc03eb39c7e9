package dev.tidemark.server.session;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.PrimaryRequest;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.StoreAccessPolicy;
import dev.tidemark.server.access.AccessLevel;
import dev.tidemark.server.access.AccessPolicyCache.StoredPolicy;
import dev.tidemark.server.commit.PrimaryRouter.Origin;
import dev.tidemark.transport.Connection;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Authorizes the requests that affect the whole database: garbage collection, claims of OIDs, and
 * changes of the access policy. The primary does not learn their certificates. So each waits for a
 * barrier, after which this server has every policy that was saved before the request arrived. The
 * scheduler of one {@link SessionGroup} owns it.
 */
final class ConfirmedRequests {
  private record WaitingRequest(
      long round,
      Connection connection,
      PrimaryRequest request,
      Origin origin,
      Consumer<PrimaryReply> reply) {}

  private final SessionContext context;
  private final Queue<WaitingRequest> waiting = new ArrayDeque<>();

  ConfirmedRequests(SessionContext context) {
    this.context = context;
  }

  void submitRequest(
      Connection connection, PrimaryRequest request, Origin origin, Consumer<PrimaryReply> reply) {
    if (connection.getRemoteName().isEmpty()) {
      context.router().submit(request, origin, reply);
    } else {
      long round = context.barriers().request(true);
      waiting.add(new WaitingRequest(round, connection, request, origin, reply));
    }
  }

  void onConfirmed(Barriers.Confirmation confirmation) {
    while (!waiting.isEmpty() && waiting.element().round() <= confirmation.round()) {
      WaitingRequest next = waiting.remove();
      Refused refusal = findRefusal(next.connection(), next.request());
      if (refusal == null) {
        context.router().submit(next.request(), next.origin(), next.reply());
      } else {
        next.reply().accept(refusal);
      }
    }
  }

  void refuseRequests(String reason) {
    while (!waiting.isEmpty()) {
      waiting.remove().reply().accept(new Refused(ErrorCode.UNAVAILABLE, reason));
    }
  }

  private @Nullable Refused findRefusal(Connection connection, PrimaryRequest request) {
    if (request instanceof StoreAccessPolicy) {
      String reason = AccessLevel.DATA.findRefusal(context.accessPolicies(), connection);
      return reason == null ? null : new Refused(ErrorCode.PERMISSION_DENIED, reason);
    }
    String name = connection.getRemoteName();
    StoredPolicy policy = context.accessPolicies().getStoredPolicy();
    Refused refusal = policy.findWriterRefusal(name, connection.getRemoteKeyId());
    if (refusal != null || policy.resolveGrant(name, connection.getRemoteKeyId()).unrestricted()) {
      return refusal;
    }
    return new Refused(
        ErrorCode.PERMISSION_DENIED,
        "The certificate '%s' is limited to collections, so it cannot collect garbage or claim OIDs"
            .formatted(name));
  }
}
