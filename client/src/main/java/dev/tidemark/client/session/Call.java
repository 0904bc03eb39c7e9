package dev.tidemark.client.session;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Refused;
import org.jspecify.annotations.Nullable;

/** A request that is safe to repeat, with a single reply of type {@code R}. */
public final class Call<R extends Message> extends ReadOperation<R> implements Link.ReplyHandler {
  private final Message request;
  private final Class<R> replyType;
  private final @Nullable Generation generation;

  /** Creates a call that fails when {@code generation}, if given, has ended. */
  public Call(
      Session session, Message request, Class<R> replyType, @Nullable Generation generation) {
    super(session, session.options.unavailableTimeout());
    this.request = request;
    this.replyType = replyType;
    this.generation = generation;
  }

  @Override
  public void start(Link link) {
    if (generation == null || !failIfEnded(generation)) {
      link.sendRequest(request, this);
    }
  }

  @Override
  public boolean onReply(Message reply) {
    if (replyType.isInstance(reply)) {
      complete(replyType.cast(reply));
    } else if (reply instanceof Refused refused) {
      handleRefusal(refused);
    } else {
      throw new ProtocolViolation(reply);
    }
    return true;
  }

  @Override
  public void onLinkLost() {
    restart();
  }
}
