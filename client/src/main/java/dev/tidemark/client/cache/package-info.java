/**
 * The client's object cache: an index of validity ranges over two circular record logs, with
 * checkpoints. {@link dev.tidemark.client.cache.ObjectCaches} opens one. Not part of the public
 * API.
 */
package dev.tidemark.client.cache;
