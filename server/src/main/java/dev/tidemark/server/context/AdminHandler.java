package dev.tidemark.server.context;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AdminRequest;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.transport.tls.Role;
import java.util.concurrent.CompletableFuture;

/** Executes the commands of control connections. */
public interface AdminHandler {
  /**
   * Checks {@code role} and starts the command, without blocking. Completes with an {@link
   * AdminReply} or a {@link Refused}.
   */
  CompletableFuture<Message> handle(Role role, AdminRequest request);

  /** Returns the memory to reserve before {@code command} starts, or 0 to start it at once. */
  default long estimateReplyBytes(String command) {
    return 0;
  }
}
