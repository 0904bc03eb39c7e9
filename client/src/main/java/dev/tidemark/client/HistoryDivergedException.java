package dev.tidemark.client;

/**
 * The servers lack commits that this client has seen. After an operator's restore only the open
 * transactions fail. Otherwise the client stays failed, because saved commits were lost.
 */
public final class HistoryDivergedException extends TidemarkException {
  public HistoryDivergedException(String message) {
    super(message);
  }
}
