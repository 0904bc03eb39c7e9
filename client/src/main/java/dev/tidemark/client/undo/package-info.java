/** Decides what undoes a set of commits, without I/O. */
package dev.tidemark.client.undo;
