package dev.tidemark.server.commit.collection;

import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Write;
import java.util.List;
import java.util.function.Consumer;

/** Makes the primary's own commits, with batch priority. Called on the commit scheduler. */
public interface Committer {
  /** Votes and finishes {@code writes}, whose OIDs ascend. {@code reply} must not vote itself. */
  void commitWrites(
      String label, byte[] metadata, List<Write> writes, Consumer<PrimaryReply> reply);
}
