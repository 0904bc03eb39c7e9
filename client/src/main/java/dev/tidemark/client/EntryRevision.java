package dev.tidemark.client;

import dev.tidemark.tree.TreeEntry;
import org.jspecify.annotations.Nullable;

/** One write of a map's key. {@code entry} is null if the key was absent after {@code commit}. */
public record EntryRevision(@Nullable TreeEntry entry, CommitDetails commit) {}
