package dev.tidemark.benchmark.command;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin that runs a {@link ThreadPinner}, if asked to, until it is closed. */
public final class PinningOption implements AutoCloseable {
  // Lowers the render p99 by a third on 32 cores. It is off because it needs Linux and a CPU for
  // each event loop and carrier thread; bin/score sets their numbers (journal/scheduling.md).
  @Option(
      names = "--pin-threads",
      description = "Give each event loop and carrier thread a CPU of its own. Linux only.")
  private boolean enabled;

  private @Nullable ThreadPinner pinner;

  public void startPinning() {
    if (enabled) {
      pinner = new ThreadPinner();
      pinner.start();
    }
  }

  @Override
  public void close() {
    if (pinner != null) {
      pinner.close();
      pinner = null;
    }
  }
}
