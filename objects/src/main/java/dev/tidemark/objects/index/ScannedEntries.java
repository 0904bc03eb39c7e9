package dev.tidemark.objects.index;

import dev.tidemark.tree.TreeEntry;
import java.util.function.Consumer;

/** Entries of one member in one index, which a build has computed from one of its versions. */
public sealed interface ScannedEntries {
  /** The position of the index among those of the {@code BuildRound}. */
  int indexNumber();

  long oid();

  /** The start of the member's version. */
  long tid();

  void visitEntries(Consumer<TreeEntry> visitor);

  /** All entries of the member. */
  record AllEntries(int indexNumber, long oid, long tid, MemberEntries entries)
      implements ScannedEntries {
    @Override
    public void visitEntries(Consumer<TreeEntry> visitor) {
      entries.visitEntries(visitor);
    }
  }

  /** One entry, for the {@link EntrySorter}. */
  record OneEntry(int indexNumber, long oid, long tid, TreeEntry entry) implements ScannedEntries {
    @Override
    public void visitEntries(Consumer<TreeEntry> visitor) {
      visitor.accept(entry);
    }
  }
}
