package dev.tidemark.client;

/** The cluster could not serve the call in time. Nothing was saved, so a retry is safe. */
public final class UnavailableException extends TidemarkException {
  public UnavailableException(String message) {
    super(message);
  }
}
