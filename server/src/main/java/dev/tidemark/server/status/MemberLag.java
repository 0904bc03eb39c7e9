package dev.tidemark.server.status;

import org.jspecify.annotations.Nullable;

/**
 * What the primary knows of another member. For a member in another site, the lag is what the loss
 * of the primary's site can cost.
 *
 * @param site its last known label, or empty
 * @param lagCommits the commits that it is not known to have applied; null if it has never answered
 * @param lagMillis an upper bound on the age of the oldest of those commits; null likewise
 */
public record MemberLag(
    int memberId, String site, @Nullable Long lagCommits, @Nullable Long lagMillis) {}
