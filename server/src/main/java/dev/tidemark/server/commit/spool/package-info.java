/** Where votes and reservations wait without pooled heap. */
package dev.tidemark.server.commit.spool;
