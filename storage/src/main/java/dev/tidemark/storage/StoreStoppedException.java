package dev.tidemark.storage;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A write has failed, so the store takes no other. That says nothing about any stored record. */
public final class StoreStoppedException extends UncheckedIOException {
  public StoreStoppedException(String message, Throwable cause) {
    super(new IOException(message, cause));
  }
}
