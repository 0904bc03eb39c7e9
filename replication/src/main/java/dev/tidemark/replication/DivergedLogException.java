package dev.tidemark.replication;

import java.io.IOException;

/** This server holds commits that its cluster lacks. It must stop, and keep its files. */
public final class DivergedLogException extends IOException {
  public DivergedLogException(long committedIndex) {
    super(
        ("The entries committed through index %s contradict the cluster's log. Move this"
                + " server's data aside and start it empty. To read the commits that only it"
                + " holds, see 'Recovering diverged commits' in docs/operations.md")
            .formatted(committedIndex));
  }
}
