package dev.tidemark.client;

/** Learns how long transactions wait for servers. It runs on their threads, and must not block. */
@FunctionalInterface
public interface WaitListener {
  /** What a transaction waited for. */
  enum Cause {
    /** Objects or entries that were not cached. */
    LOAD,
    /** A commit, a vote or a finish, whatever its outcome. */
    COMMIT,
    /** A lease, or a snapshot that includes a given or the latest commit. */
    SNAPSHOT
  }

  void onWait(Cause cause, long nanos);
}
