package dev.tidemark.operations.backup;

import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** The names of a backup's files. Each has a random token, so no name is ever written twice. */
final class FileNames {
  static final String BASE_DIRECTORY = "base/";
  static final String COMPRESSED_SUFFIX = ".cbor.zst";

  /** Includes the names of versions 1 to 3, which have no token. */
  private static final Pattern DATA_FILE =
      Pattern.compile(
          "base/(objects|changes)/[^/]+|base/(\\p{XDigit}{16}-)?(mirror-)?checkpoint"
              + "|commits-after-\\d+(-\\p{XDigit}{16}\\.cbor\\.zst|\\.cbor(\\.tmp)?)"
              + "|list-\\p{XDigit}{16}\\.cbor");

  private static final Pattern PROBE_FILE = Pattern.compile("probe-\\p{XDigit}{16}");

  private FileNames() {}

  /** {@code path} is relative to a state directory. */
  static String createBaseName(String path) {
    int nameIndex = path.lastIndexOf('/') + 1;
    return "%s%s%s-%s"
        .formatted(
            BASE_DIRECTORY, path.substring(0, nameIndex), createToken(), path.substring(nameIndex));
  }

  static String createIncrementName(long afterTid) {
    return "commits-after-" + afterTid + "-" + createToken() + COMPRESSED_SUFFIX;
  }

  static String createPageName() {
    return "list-" + createToken() + ".cbor";
  }

  /**
   * Returns whether a backup may have written {@code name}, and may delete it if it is unlisted.
   */
  static boolean isDataFile(String name) {
    return DATA_FILE.matcher(name).matches() || isProbeFile(name);
  }

  /** A writer creates and deletes such a file to test the storage. */
  static String createProbeName() {
    return "probe-" + createToken();
  }

  static boolean isProbeFile(String name) {
    return PROBE_FILE.matcher(name).matches();
  }

  private static String createToken() {
    return HexFormat.of().toHexDigits(new SecureRandom().nextLong());
  }
}
