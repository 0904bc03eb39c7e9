package dev.tidemark.server.replica;

import dev.tidemark.base.Invariant;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AdminReply;
import dev.tidemark.protocol.Message.AdminRequest;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.server.context.AdminHandler;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.transport.control.ControlException;
import dev.tidemark.transport.tls.Role;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The administration commands of a server, by name. Each call runs on a virtual thread.
 * Thread-safe.
 */
public final class AdminCommands implements AdminHandler {
  /** Turns a request's body into the reply's. It may block. */
  public interface Action {
    /**
     * Runs the command.
     *
     * @throws ControlException to refuse with its code and message
     */
    byte[] run(byte[] body) throws Exception;
  }

  private record Registration(Role requiredRole, long replyBytes, Action action) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(AdminCommands.class);
  private static final int MAX_CONCURRENT_CALLS = 256;
  private static final int MAX_REASON_CHARS = 1000;

  private final Map<String, Registration> registrations = new ConcurrentHashMap<>();
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_CALLS);

  public void register(String command, Role requiredRole, Action action) {
    register(command, requiredRole, 0, action);
  }

  /** Registers a command that waits for {@code replyBytes} of memory before it starts. */
  public void register(String command, Role requiredRole, long replyBytes, Action action) {
    Invariant.check(
        registrations.put(command, new Registration(requiredRole, replyBytes, action)) == null,
        "command names are unique");
  }

  @Override
  public long estimateReplyBytes(String command) {
    Registration registration = registrations.get(command);
    return registration == null ? 0 : registration.replyBytes();
  }

  @Override
  public CompletableFuture<Message> handle(Role role, AdminRequest request) {
    Registration registration = registrations.get(request.command());
    if (registration == null) {
      return CompletableFuture.completedFuture(
          createRefusal(ErrorCode.INVALID_REQUEST, "Unknown command '" + request.command() + "'"));
    }
    if (!role.includes(registration.requiredRole())) {
      return CompletableFuture.completedFuture(
          createRefusal(
              ErrorCode.PERMISSION_DENIED,
              "The command '%s' requires the role %s; the certificate has %s"
                  .formatted(request.command(), registration.requiredRole(), role)));
    }
    if (!permits.tryAcquire()) {
      return CompletableFuture.completedFuture(
          createRefusal(
              ErrorCode.OVERLOADED, MAX_CONCURRENT_CALLS + " commands are already running"));
    }
    return CompletableFuture.supplyAsync(
        () -> runAction(registration.action(), request), Thread::startVirtualThread);
  }

  private Message runAction(Action action, AdminRequest request) {
    try {
      return new AdminReply(action.run(request.body()));
    } catch (ControlException refusal) {
      return createRefusal(refusal.getCode(), String.valueOf(refusal.getMessage()));
    } catch (Exception failure) {
      LOGGER.warn("The command '{}' failed", request.command(), failure);
      return createRefusal(
          failure instanceof DamagedRecordException damage && !damage.hasUnreachableCopy()
              ? ErrorCode.DAMAGED_RECORD
              : ErrorCode.UNAVAILABLE,
          failure.toString());
    } finally {
      permits.release();
    }
  }

  private static Message createRefusal(ErrorCode code, String reason) {
    return new Refused(code, reason.substring(0, Math.min(reason.length(), MAX_REASON_CHARS)));
  }
}
