package dev.tidemark.objects.text;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The regular expressions of {@code String.split} in key functions. The JDK's matcher recurses for
 * each repetition of a group or of {@code \R} that it may have to undo, so the text would decide
 * the depth of the stack. A possessive repetition is a loop.
 */
public final class SplitPatterns {
  /** Limits the product of the bounds of all counted groups, and so the depth of the recursion. */
  private static final int MAX_COUNTED_REPETITIONS = 100;

  private static final Pattern ESCAPE = Pattern.compile("(?s)\\\\(Q.*?(\\\\E|\\z)|c?.)");
  private static final Pattern POSITIONAL_ESCAPE = Pattern.compile("\\\\[bBAzZGkX1-9]");
  private static final Pattern INNERMOST_CLASS = Pattern.compile("\\[\\^?+]?+[^\\[\\]]*+]");

  /** Anchors, back references, and every special group but a non-capturing one. */
  private static final Pattern POSITIONAL_ELEMENT = Pattern.compile("[$^]|\\(\\?[^:]");

  private static final Pattern RECURSIVE_REPETITION =
      Pattern.compile("\\)(?:[*+]|\\{[0-9]+,}|\\{(?:[0-9]+,)?(?<max>[0-9]+)})(?!\\+)");
  private static final Pattern FINAL_COUNTED_GROUP =
      Pattern.compile("\\)\\{(?<min>[0-9]{1,9}),(?<max>[0-9]{0,9})}\\z");

  private static final List<String> FINAL_REPETITIONS = List.of(")+", ")*", "\\R+", "\\R*");

  private SplitPatterns() {}

  /** Returns the result of {@code text.split(regex)}. */
  public static List<String> splitText(String text, String regex) {
    return List.of(text.split(makeFinalRepetitionPossessive(regex), 0));
  }

  /** Returns whether {@link #splitText} needs a stack that grows with the text. */
  public static boolean needsRecursion(String regex) {
    double repetitionCount = 1;
    Matcher repetition =
        RECURSIVE_REPETITION.matcher(maskLiterals(makeFinalRepetitionPossessive(regex)));
    while (repetition.find()) {
      String max = repetition.group("max");
      repetitionCount *=
          max == null ? Double.POSITIVE_INFINITY : Math.max(1, Double.parseDouble(max));
    }
    return repetitionCount > MAX_COUNTED_REPETITIONS;
  }

  /** Nothing can fail after the last repetition, so the matcher never undoes it. */
  private static String makeFinalRepetitionPossessive(String regex) {
    for (String repetition : FINAL_REPETITIONS) {
      if (regex.endsWith(repetition) && regex.lastIndexOf("\\Q") <= regex.lastIndexOf("\\E")) {
        return regex + "+";
      }
    }
    return regex.endsWith("}") ? separateOptionalRepetitions(regex) : regex;
  }

  /**
   * Turns a final {@code X{2,}} into {@code X{2}X{0,}+}, because a required repetition may need the
   * previous one to be undone. That differs if {@code X} matches nothing only at some positions.
   */
  private static String separateOptionalRepetitions(String regex) {
    String structure = maskLiterals(regex);
    Matcher counted = FINAL_COUNTED_GROUP.matcher(structure);
    if (!counted.find()) {
      return regex;
    }
    int groupEnd = counted.start() + 1;
    int groupStart = findGroupStart(structure, counted.start());
    if (groupStart < 0
        || POSITIONAL_ELEMENT.matcher(structure).region(groupStart, groupEnd).find()) {
      return regex;
    }
    int min = Integer.parseInt(counted.group("min"));
    String max = counted.group("max");
    return "%s{%s}%s{0,%s}+"
        .formatted(
            regex.substring(0, groupEnd),
            min,
            regex.substring(groupStart, groupEnd),
            max.isEmpty() ? "" : Integer.parseInt(max) - min);
  }

  /** Returns the index of the parenthesis that the one at {@code endIndex} closes, or -1. */
  private static int findGroupStart(String structure, int endIndex) {
    int depth = 0;
    for (int index = endIndex; index >= 0; index--) {
      char character = structure.charAt(index);
      if (character == ')') {
        depth++;
      } else if (character == '(' && --depth == 0) {
        return index;
      }
    }
    return -1;
  }

  /**
   * Returns a text of the same length, in which {@code \R} is a group, an escape that depends on
   * its position is an anchor, and other escapes and character classes are letters.
   */
  private static String maskLiterals(String regex) {
    String structure = ESCAPE.matcher(regex).replaceAll(escape -> maskEscape(escape.group()));
    while (INNERMOST_CLASS.matcher(structure).find()) {
      structure =
          INNERMOST_CLASS.matcher(structure).replaceAll(each -> "x".repeat(each.group().length()));
    }
    return structure;
  }

  private static String maskEscape(String escape) {
    if (escape.equals("\\R")) {
      return "()";
    }
    return POSITIONAL_ESCAPE.matcher(escape).matches() ? "x^" : "x".repeat(escape.length());
  }
}
