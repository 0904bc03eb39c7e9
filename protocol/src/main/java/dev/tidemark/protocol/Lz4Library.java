package dev.tidemark.protocol;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.jpountz.lz4.LZ4Factory;

/**
 * Loads lz4-java, which extracts its native library into the temporary directory and deletes it
 * only at an orderly exit. A loaded library needs no file, so this class deletes it at once.
 */
final class Lz4Library {
  private static final Pattern FILE_NAME = Pattern.compile("liblz4-java-\\d+\\.so");

  static final LZ4Factory FACTORY = loadFactory();

  private Lz4Library() {}

  private static LZ4Factory loadFactory() {
    LZ4Factory factory = LZ4Factory.fastestInstance();
    try {
      // The name is random, and other processes extract into the same directory.
      Matcher names =
          FILE_NAME.matcher(
              Files.readString(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1));
      while (names.find()) {
        File library = new File(System.getProperty("java.io.tmpdir"), names.group());
        library.delete();
        new File(library + ".lck").delete();
      }
    } catch (IOException _) {
      // Without /proc, the files remain until the exit.
    }
    return factory;
  }
}
