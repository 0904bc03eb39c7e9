/**
 * The limits on what commits take for good: disk space, OIDs and index pages; and on their size.
 */
package dev.tidemark.server.commit.budget;
