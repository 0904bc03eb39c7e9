/** Locks on objects, keys and key ranges, and the order of reservations. */
package dev.tidemark.server.commit.lock;
