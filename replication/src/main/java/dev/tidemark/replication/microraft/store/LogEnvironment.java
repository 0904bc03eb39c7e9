package dev.tidemark.replication.microraft.store;

import dev.tidemark.base.io.Disk;
import dev.tidemark.replication.LogSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Everything outside a {@link DurableLog} that it uses, so that a simulation can supply it.
 *
 * @param markerDisk storage that a reboot clears and that no rollback of {@code disk} affects
 * @param markerDirectory prepares the directory for markers on {@code markerDisk}
 * @param writerExecutor runs the steps of the {@link LogWriter}, each of which waits for one write
 * @param random supplies salts, file names and incarnations, to the steps too
 * @param nanoClock times the writes
 * @param hostClock dates the marker
 */
public record LogEnvironment(
    Disk disk,
    Disk markerDisk,
    MarkerDirectory markerDirectory,
    Executor writerExecutor,
    RandomGenerator random,
    LongSupplier nanoClock,
    Supplier<HostTime> hostClock) {
  private static final long WRITER_IDLE_SECONDS = 10;

  /** Called at the start, and again if another program deletes the marker. */
  public interface MarkerDirectory {
    /** Creates the directory if necessary and returns it, or throws if it cannot hold markers. */
    Path prepareDirectory() throws IOException;
  }

  /** Returns real files and one writer thread, which ends when it is idle. */
  public static LogEnvironment createSystem(Path markerDirectory, LogSettings settings) {
    ThreadPoolExecutor writer =
        new ThreadPoolExecutor(
            1,
            1,
            WRITER_IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform()
                .name("tidemark-log-writer-" + settings.memberId())
                .daemon()
                .factory());
    writer.allowCoreThreadTimeOut(true);
    return new LogEnvironment(
        Disk.SYSTEM,
        Disk.SYSTEM,
        () -> DiskMarker.prepareDirectory(markerDirectory),
        writer,
        new SecureRandom(),
        System::nanoTime,
        HostTime::readSystemClocks);
  }
}
