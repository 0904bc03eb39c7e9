package dev.tidemark.testing;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs an application in a JVM of its own, in which it can exhaust the heap. */
public final class FullHeap {
  private static final int PASS_COUNT = 4;

  private static volatile @Nullable Object retainedArrays;

  private FullHeap() {}

  /** Returns the output of {@code mainClass}, which must exit with 0. */
  public static String runApplication(Class<?> mainClass, String... jvmOptions)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx24m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path")));
    command.addAll(List.of(jvmOptions));
    command.add(mainClass.getName());
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    int exitCode = process.waitFor();
    if (exitCode != 0) {
      throw new AssertionError("%s exited with %s: %s".formatted(mainClass, exitCode, output));
    }
    return output;
  }

  /** Makes every allocation fail until {@link #releaseHeap}. */
  public static void fillHeap() {
    // A later collection can free space that an earlier one left.
    for (int pass = 0; pass < PASS_COUNT; pass++) {
      retainFreeHeap();
    }
  }

  public static void releaseHeap() {
    retainedArrays = null;
  }

  private static void retainFreeHeap() {
    for (int length = 1 << 16; length > 0; ) {
      try {
        @Nullable Object[] array = new Object[length];
        array[0] = retainedArrays;
        retainedArrays = array;
      } catch (OutOfMemoryError _) {
        length /= 16;
      }
    }
  }
}
