/** The primary's removal of what nobody can reach: garbage, and abandoned uploads of blobs. */
package dev.tidemark.server.commit.collection;
