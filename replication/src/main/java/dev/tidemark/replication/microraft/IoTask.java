package dev.tidemark.replication.microraft;

import java.io.IOException;

/** A task that may fail on the disk. */
interface IoTask {
  void run() throws IOException;
}
