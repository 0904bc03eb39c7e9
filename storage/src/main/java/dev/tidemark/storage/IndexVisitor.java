package dev.tidemark.storage;

import dev.tidemark.protocol.ObjectKind;

/** Receives what a store's index knows about the current version of an existing object. */
@FunctionalInterface
public interface IndexVisitor {
  /** {@code sizeBytes} is that of its last whole record, rounded up by at most 3%. */
  void visitObject(long oid, long tid, ObjectKind kind, long sizeBytes);
}
