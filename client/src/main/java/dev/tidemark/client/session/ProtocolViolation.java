package dev.tidemark.client.session;

import dev.tidemark.protocol.Message;

/** A server sent something that the protocol forbids. The session drops that connection. */
public final class ProtocolViolation extends RuntimeException {
  public ProtocolViolation(String description) {
    super(description);
  }

  public ProtocolViolation(Message unexpected) {
    super("unexpected " + unexpected.getClass().getSimpleName() + " message");
  }
}
