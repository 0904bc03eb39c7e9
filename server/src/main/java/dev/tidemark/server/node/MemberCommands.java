package dev.tidemark.server.node;

import dev.tidemark.base.Units;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.replication.Member;
import dev.tidemark.server.ServerCore;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.replica.NodeResources;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.transport.control.ControlException;
import dev.tidemark.transport.tls.Role;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the {@link MemberRequests}. Thread-safe. */
final class MemberCommands {
  private static final Logger LOGGER = LoggerFactory.getLogger(MemberCommands.class);
  private static final Duration STATUS_TIMEOUT = Duration.ofMillis(500);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(5);

  private final NodeResources node;
  private final Supplier<ServerCore> core;

  MemberCommands(NodeResources node, Supplier<ServerCore> core) {
    this.node = node;
    this.core = core;
  }

  void register() {
    register(MemberRequests.CHANGE_COMMAND, MemberRequests.Change.class, this::changeMembers);
    register(
        MemberRequests.TRANSFER_COMMAND,
        MemberRequests.Transfer.class,
        request -> transferPrimary(request.memberId()));
    register(
        MemberRequests.DRAIN_COMMAND,
        MemberRequests.Drain.class,
        request -> setDraining(request.draining()));
  }

  /** Spares the cluster an election timeout, if another voter can take over. */
  void prepareShutdown() {
    try {
      setDraining(true);
    } catch (ControlException failure) {
      LOGGER.info("Stopping without a transfer of the primary role: {}", failure.getMessage());
    }
  }

  private <R> void register(String command, Class<R> requestType, Consumer<R> action) {
    node.adminCommands()
        .register(
            command,
            Role.ADMIN,
            body -> {
              action.accept(Json.decode(body, requestType));
              return new byte[0];
            });
  }

  private void setDraining(boolean draining) {
    core.get().setDraining(draining);
    if (draining && core.get().isPrimary()) {
      List<Member> voters = node.listPeers().stream().filter(Member::voter).toList();
      findSuccessor(node.fetchStatuses(voters, STATUS_TIMEOUT))
          .ifPresent(successor -> transferPrimary(successor.memberId()));
    }
  }

  /**
   * Returns the target of a transfer among the other {@code voters}, unless one already serves as
   * the primary. A server whose disk hangs cannot save the new term, and never learns of that.
   */
  static Optional<ServerStatus> findSuccessor(Collection<ServerStatus> voters) {
    List<ServerStatus> serving = voters.stream().filter(ServerStatus::serving).toList();
    return serving.stream().anyMatch(ServerStatus::primary)
        ? Optional.empty()
        : serving.stream().max(Comparator.comparingLong(ServerStatus::appliedIndex));
  }

  private void transferPrimary(int memberId) {
    checkPrimary();
    if (node.log().getMembers().stream()
        .noneMatch(member -> member.id() == memberId && member.voter())) {
      throw new ControlException(
          ErrorCode.INVALID_REQUEST, "Server " + memberId + " is not a voter");
    }
    awaitLog(
        node.log().transferLeadership(memberId),
        TRANSFER_TIMEOUT,
        "The transfer to server " + memberId);
  }

  /** One change runs at a time, so that the safety check of each saw the result of the last. */
  private synchronized void changeMembers(MemberRequests.Change change) {
    checkPrimary();
    if (!Set.copyOf(change.expected()).equals(Set.copyOf(node.log().getMembers()))) {
      throw new ControlException(
          ErrorCode.UNAVAILABLE, "The membership has changed meanwhile; run the command again");
    }
    awaitLog(node.log().changeMembers(change.members()), CHANGE_TIMEOUT, "The membership change");
  }

  private void checkPrimary() {
    if (!core.get().isPrimary()) {
      throw new ControlException(ErrorCode.UNAVAILABLE, "This server is not the primary");
    }
  }

  private static void awaitLog(
      CompletableFuture<Void> operation, Duration timeout, String subject) {
    try {
      operation.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException failure) {
      Throwable cause = Objects.requireNonNull(failure.getCause());
      throw new ControlException(
          cause instanceof IllegalArgumentException
              ? ErrorCode.INVALID_REQUEST
              : ErrorCode.UNAVAILABLE,
          subject + " failed: " + cause.getMessage());
    } catch (TimeoutException _) {
      throw new ControlException(
          ErrorCode.UNAVAILABLE,
          subject
              + " is not confirmed after "
              + Units.formatDuration(timeout)
              + "; it may still take effect");
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new ControlException(ErrorCode.UNAVAILABLE, subject + " was interrupted");
    }
  }
}
