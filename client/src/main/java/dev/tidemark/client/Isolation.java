package dev.tidemark.client;

/** Which concurrent commits make a writing transaction conflict. */
public enum Isolation {
  /** Those that changed an object that it writes or checks. Write skew is possible. */
  SNAPSHOT,
  /** Also those that changed an object that it read. */
  SERIALIZABLE
}
