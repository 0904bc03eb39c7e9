package dev.tidemark.client;

import java.util.Optional;

/**
 * One version of an object, or its deletion.
 *
 * @param commit empty if no server's change log has the commit any longer
 */
public record ObjectRevision(ObjectVersion version, Optional<CommitDetails> commit) {}
