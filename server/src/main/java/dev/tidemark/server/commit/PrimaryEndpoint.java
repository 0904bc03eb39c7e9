package dev.tidemark.server.commit;

import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.PrimaryRequest;
import java.util.function.Consumer;

/** The primary of one term, as this server reaches it. The commit scheduler owns it. */
sealed interface PrimaryEndpoint permits CommitCoordinator, PrimaryLink {
  boolean isReady();

  /** Takes a request while {@link #isReady}, and calls {@code reply} exactly once. */
  void submit(PrimaryRequest request, Consumer<PrimaryReply> reply);

  /** Answers every open request. */
  void close();
}
