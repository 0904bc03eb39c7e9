package dev.tidemark.client.core;

import dev.tidemark.protocol.Message;

/** A server sent something that the protocol forbids. The session drops that connection. */
final class ProtocolViolation extends RuntimeException {
  ProtocolViolation(String description) {
    super(description);
  }

  ProtocolViolation(Message unexpected) {
    super("unexpected " + unexpected.getClass().getSimpleName() + " message");
  }
}
