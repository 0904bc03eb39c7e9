package dev.tidemark.client.blocking;

import dev.tidemark.client.UnavailableException;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.lang.foreign.Linker;
import java.nio.channels.SocketChannel;

/**
 * Precedes a JVM's first use of native functions. The JDK opens a library to look them up, and if
 * it has no descriptor for that, every later lookup fails too. Thread-safe.
 */
public final class DescriptorCheck {
  /** Far more than the lookup needs, because other threads may take some meanwhile. */
  private static final int REQUIRED_DESCRIPTOR_COUNT = 16;

  private static boolean lookupInitialized;

  private DescriptorCheck() {}

  public static synchronized void initializeNativeLookup() {
    if (lookupInitialized) {
      return;
    }
    try {
      // The JDK's socket classes need descriptors to initialize, so a socket cannot be the probe.
      File moduleImage = new File(System.getProperty("java.home"), "lib/modules");
      if (moduleImage.canRead()) {
        openAndCloseFile(moduleImage, REQUIRED_DESCRIPTOR_COUNT);
      }
      SocketChannel.open().close();
    } catch (IOException e) {
      throw new UnavailableException(
          "The first connect() needs %s free file descriptors: %s; try again"
              .formatted(REQUIRED_DESCRIPTOR_COUNT, e.getMessage()));
    }
    lookupInitialized = Linker.nativeLinker().defaultLookup().find("calloc").isPresent();
  }

  private static void openAndCloseFile(File file, int count) throws IOException {
    if (count > 0) {
      try (var _ = new FileInputStream(file)) {
        openAndCloseFile(file, count - 1);
      }
    }
  }
}
