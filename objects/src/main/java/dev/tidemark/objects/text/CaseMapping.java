package dev.tidemark.objects.text;

import com.ibm.icu.lang.UCharacter;
import java.util.Locale;
import java.util.function.UnaryOperator;

/**
 * Java's case conversion in {@link Locale#ROOT}, fixed at one version of Unicode, so that a later
 * JDK computes the same keys. Unicode only adds case pairs, and each new pair has a new character.
 * Thread-safe.
 */
public final class CaseMapping {
  /** The Unicode version of Java 25. */
  public static final int VERSION = 16;

  private static final int ASCII_END = 0x80;

  private CaseMapping() {}

  /** Runs ICU4J's static initializers now, since one that fails without heap is never repeated. */
  public static void loadCharacterData() {
    var _ = isNewer(ASCII_END, VERSION);
  }

  public static String toLowerCase(String text, int version) {
    return convertText(text, version, part -> part.toLowerCase(Locale.ROOT));
  }

  public static String toUpperCase(String text, int version) {
    return convertText(text, version, part -> part.toUpperCase(Locale.ROOT));
  }

  /** Converts the parts between the characters whose mapping is newer than {@code version}. */
  private static String convertText(String text, int version, UnaryOperator<String> conversion) {
    StringBuilder result = new StringBuilder();
    int partStart = 0;
    for (int offset = 0; offset < text.length(); ) {
      int codePoint = text.codePointAt(offset);
      int end = offset + Character.charCount(codePoint);
      if (codePoint >= ASCII_END && hasNewerMapping(codePoint, version, conversion)) {
        result
            .append(conversion.apply(text.substring(partStart, offset)))
            .append(text, offset, end);
        partStart = end;
      }
      offset = end;
    }
    return result.append(conversion.apply(text.substring(partStart))).toString();
  }

  private static boolean hasNewerMapping(
      int codePoint, int version, UnaryOperator<String> conversion) {
    return isNewer(codePoint, version)
        || isNewer(conversion.apply(Character.toString(codePoint)).codePointAt(0), version);
  }

  /** The age of a character that ICU4J does not know is 0. */
  private static boolean isNewer(int codePoint, int version) {
    int age = UCharacter.getAge(codePoint).getMajor();
    return age == 0 || age > version;
  }
}
