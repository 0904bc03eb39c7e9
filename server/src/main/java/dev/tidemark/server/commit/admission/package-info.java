/** The primary's fair queues, its pool of heap, and the pacing of commits by apply time. */
package dev.tidemark.server.commit.admission;
