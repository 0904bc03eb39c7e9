package dev.tidemark.benchmark.load;

/** Clients that a fault can disconnect and restart. Thread-safe. */
public interface FaultableClients {
  int getSize();

  /** Returns the name of the client's proxies and cache directory. */
  String getClientName(int slot);

  void closeClient(int slot);

  /** Opens a new instance on the cache of the slot's closed instance. */
  void connectClient(int slot);

  /** Reports a period in which the client could not reach any server, for a check of P5. */
  default void recordDisconnection(int slot, long startNanos, long endNanos) {}
}
