/** The cluster's time, from which TIDs and commit times come. */
package dev.tidemark.server.commit.clock;
