package dev.tidemark.server.state;

import java.util.List;

/**
 * The commands of one log entry.
 *
 * @param term the term of the primary that validated the commands
 * @param sequence counts that primary's entries from 0
 */
public record Entry(long term, long sequence, List<Command> commands) {}
