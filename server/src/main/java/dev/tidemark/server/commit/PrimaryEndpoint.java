package dev.tidemark.server.commit;

import dev.tidemark.protocol.Message.ApplyProgress;
import dev.tidemark.protocol.Message.PrimaryReply;
import java.util.function.Consumer;

/** The primary of one term, as this server reaches it. The commit scheduler owns it. */
sealed interface PrimaryEndpoint permits CommitCoordinator, PrimaryLink {
  boolean isReady();

  /** Takes over a request while {@link #isReady}, and calls {@code reply} exactly once. */
  void submit(ReceivedRequest request, Consumer<PrimaryReply> reply);

  /** Takes this server's report while {@link #isReady}. */
  void reportProgress(ApplyProgress progress);

  /** Answers every open request. */
  void close();
}
