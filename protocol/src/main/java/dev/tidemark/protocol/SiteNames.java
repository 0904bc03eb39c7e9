package dev.tidemark.protocol;

import java.util.Locale;

/** The labels of data centers. The empty name stands for no label. */
public final class SiteNames {
  private SiteNames() {}

  /**
   * Returns {@code text} in lower case, without surrounding spaces.
   *
   * @throws IllegalArgumentException if the result is not a valid name
   */
  public static String parseName(String text) {
    String name = text.strip().toLowerCase(Locale.ROOT);
    if (!isValidName(name)) {
      throw new IllegalArgumentException(
          "'%s' is not allowed; expected a site name of up to 63 letters, digits, '.', '_' and '-'"
              .formatted(text));
    }
    return name;
  }

  public static boolean isValidName(String name) {
    return name.matches("[a-z0-9._-]{0,63}");
  }
}
