package dev.tidemark.transport.socket;

/**
 * Makes a deeply recursive caller overflow its stack before it takes a scheduler's lock. Inside a
 * task, the error would leave the state of all callers half changed. The JVM has no call that
 * reports the remaining stack, so this uses some (journal/caller-reads.md).
 */
final class StackProbe {
  /** The arguments make a compiled frame about 150 bytes long. */
  private static final int FRAME_COUNT = 128;

  private static final int UPCALL_FRAME_COUNT = 40;

  private StackProbe() {}

  /** Throws {@link StackOverflowError} unless about 20 KiB of stack are free. */
  static void checkHeadroom() {
    probeFrames(FRAME_COUNT);
  }

  /** Throws {@link StackOverflowError} unless about 6 KiB of stack are free. */
  static void checkUpcallHeadroom() {
    probeFrames(UPCALL_FRAME_COUNT);
  }

  private static void probeFrames(int frameCount) {
    long seed = Thread.currentThread().threadId();
    var _ = descend(frameCount, seed, seed, seed, seed, seed, seed, seed, seed, seed, seed);
  }

  private static long descend(
      int depth, long a, long b, long c, long d, long e, long f, long g, long h, long i, long j) {
    if (depth == 0) {
      return 0;
    }
    // Each step depends on the call's result, so every argument stays on the stack during it.
    long result = descend(depth - 1, b, c, d, e, f, g, h, i, j, a + 1);
    result = ((((result ^ a) + b) ^ c) + d) ^ e;
    return ((((result + f) ^ g) + h) ^ i) + j;
  }
}
