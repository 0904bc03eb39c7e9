package dev.tidemark.operations.member;

import dev.tidemark.base.Units;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Identity;
import dev.tidemark.replication.Member;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ConnectionOptions;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.command.OutputOptions;
import dev.tidemark.server.node.MemberRequests;
import dev.tidemark.server.status.ServerStatus;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The options and steps that the member commands share. Each step waits until it has taken effect.
 */
// Picocli sets the fields.
@SuppressWarnings("NullAway.Init")
abstract class OnlineCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Covers a voter that confirms its currency again after an election. */
  private static final Duration VOTER_GRACE_PERIOD = Duration.ofSeconds(3);

  private static final int MAX_REQUEST_ATTEMPTS = 3;

  record Result(String message, int primaryId, List<Member> members) {}

  @Mixin private ConnectionOptions connection;
  @Mixin private OutputOptions output;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      defaultValue = "1m",
      description = "How long to wait for a primary, or for a server to catch up. Default: 1m.")
  private Duration waitTimeout;

  /** Does the command's work, and returns a sentence that describes the result. */
  abstract String execute(ClusterView view) throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    String message = execute(waitForPrimary());
    ClusterView view = waitForPrimary();
    output.printResult(
        new Result(message, view.primary().memberId(), view.getMembers()), () -> message);
    return ExitCode.SUCCESS.getCode();
  }

  final ClusterView waitUntil(String description, Predicate<ClusterView> condition)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      ClusterView view = ClusterView.fetch(connection);
      if (view != null && condition.test(view)) {
        return view;
      }
      if (System.nanoTime() - startNanos > waitTimeout.toNanos()) {
        throw new CommandException(
            ExitCode.UNAVAILABLE,
            "Waited %s until %s; see 'tidemark status', or raise --wait"
                .formatted(
                    Units.formatDuration(waitTimeout),
                    view == null ? "there is a primary" : description));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Tests override this to inject a refusal. */
  void sendRequest(Member member, String command, Object request) {
    try (ControlClient client = connection.connect(member.clientAddress())) {
      client.runCommand(command, Json.encode(request));
    }
  }

  final @Nullable Path getCertificates() {
    return connection.getCertificates();
  }

  final Identity fetchClusterIdentity() {
    return Objects.requireNonNull(connection.findClusterIdentity());
  }

  /** Makes {@code change}, and returns once it is complete. */
  final void changeMembers(ClusterView initialView, MemberChange change)
      throws InterruptedException {
    change.checkAllowed(initialView.getMembers());
    ClusterView view = initialView;
    if (change.changesVoters()) {
      Member added = change.added();
      view = checkStayingVoters(change);
      if (added != null) {
        view = waitUntil("server " + added.id() + " serves", next -> next.isServing(added.id()));
      }
      change.checkKeepsDiskSpace(view);
    }
    change.checkKeepsHistory(view);
    List<Member> drainedMembers = new ArrayList<>();
    try {
      for (Member member : change.removed()) {
        var status = view.statuses().get(member.id());
        if (status != null) {
          if (!status.draining()) {
            drainedMembers.add(member);
          }
          view = drainMember(member);
        }
      }
      repeatChange(view, change);
    } catch (ControlException | CommandException failure) {
      drainedMembers.forEach(this::undoDrain);
      throw failure;
    }
  }

  private void undoDrain(Member member) {
    try {
      sendRequest(member, MemberRequests.DRAIN_COMMAND, new MemberRequests.Drain(false));
    } catch (ControlException failure) {
      System.err.println(
          "Server %s may still be drained (%s). If it stays a member, run 'tidemark member drain %s --undo'"
              .formatted(member.id(), failure.getMessage(), member.id()));
    }
  }

  private void repeatChange(ClusterView initialView, MemberChange change)
      throws InterruptedException {
    ClusterView view = initialView;
    long startNanos = System.nanoTime();
    while (true) {
      try {
        requestChange(view, change);
        return;
      } catch (ControlException failure) {
        if (failure.getCode() != ErrorCode.UNAVAILABLE
            || System.nanoTime() - startNanos > waitTimeout.toNanos()) {
          throw failure;
        }
      }
      Thread.sleep(RETRY_DELAY);
      view = waitForPrimary();
    }
  }

  private ClusterView checkStayingVoters(MemberChange change) throws InterruptedException {
    long startNanos = System.nanoTime();
    ClusterView view =
        waitUntil(
            "every voter serves",
            next ->
                change.listUnavailableVoterIds(next).isEmpty()
                    || System.nanoTime() - startNanos > VOTER_GRACE_PERIOD.toNanos());
    List<Integer> unavailableIds = change.listUnavailableVoterIds(view);
    if (!unavailableIds.isEmpty()) {
      throw new CommandException(
          ExitCode.UNAVAILABLE,
          ("The voters cannot change while the voters %s do not serve. Start them, or replace or"
                  + " remove them first; nothing was changed")
              .formatted(unavailableIds));
    }
    return view;
  }

  private void requestChange(ClusterView view, MemberChange change) {
    Member primary = view.getMember(view.primary().memberId());
    List<Member> members = change.applyTo(view.getMembers());
    if (change.removesMember(primary.id())) {
      sendRequest(primary, MemberRequests.DRAIN_COMMAND, new MemberRequests.Drain(true));
      throw new ControlException(
          ErrorCode.UNAVAILABLE,
          "Server " + primary.id() + " was elected again before its removal");
    }
    // With unchanged members, the request waits until every voter holds them.
    if (change.changesVoters() || !members.equals(view.getMembers())) {
      sendRequest(
          primary,
          MemberRequests.CHANGE_COMMAND,
          new MemberRequests.Change(view.getMembers(), members));
    }
  }

  /** Repeats a request that an election interrupts. The primary refuses one that is outdated. */
  final void requestFromPrimary(
      ClusterView initialView, String command, Object request, Predicate<ClusterView> done)
      throws InterruptedException {
    ClusterView view = initialView;
    for (int attempt = 1; !done.test(view); attempt++) {
      try {
        sendRequest(view.getMember(view.primary().memberId()), command, request);
        return;
      } catch (ControlException failure) {
        if (failure.getCode() != ErrorCode.UNAVAILABLE || attempt == MAX_REQUEST_ATTEMPTS) {
          throw failure;
        }
        Thread.sleep(RETRY_DELAY);
        view = waitForPrimary();
      }
    }
  }

  final ClusterView drainMember(Member member) throws InterruptedException {
    startDrain(member);
    return waitUntil(
        "server " + member.id() + " has no clients and is not the primary",
        view -> {
          if (view.primary().memberId() == member.id()) {
            repeatRequest(member, MemberRequests.DRAIN_COMMAND, new MemberRequests.Drain(true));
            return false;
          }
          var status = view.statuses().get(member.id());
          return status == null || status.clientCount() == 0;
        });
  }

  /** Ignores a failed transfer of the primary role, which {@link #drainMember} requests again. */
  private void startDrain(Member member) {
    try {
      sendRequest(member, MemberRequests.DRAIN_COMMAND, new MemberRequests.Drain(true));
    } catch (ControlException failure) {
      if (failure.getCode() != ErrorCode.UNAVAILABLE) {
        throw failure;
      }
      // An unreachable member has the same error code, and must not count as drained.
      try (ControlClient client = connection.connect(member.clientAddress())) {
        ServerStatus status = ServerStatus.fetch(client);
        if (!status.primary() && !status.draining()) {
          throw failure;
        }
      }
    }
  }

  /** Requests a transfer again, because an election or a slow successor can undo the first. */
  final void repeatRequest(Member member, String command, Object request) {
    try {
      sendRequest(member, command, request);
    } catch (ControlException failure) {
      if (failure.getCode() != ErrorCode.UNAVAILABLE) {
        throw failure;
      }
    }
  }

  final ClusterView waitForPrimary() throws InterruptedException {
    return waitUntil("there is a primary", _ -> true);
  }
}
