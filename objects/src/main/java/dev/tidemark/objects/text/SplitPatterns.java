package dev.tidemark.objects.text;

import java.util.List;
import java.util.regex.Pattern;

/**
 * The regular expressions of {@code String.split} in key functions. The JDK's matcher recurses for
 * each repetition of a group or of {@code \R} that it may have to undo, so the text would decide
 * the depth of the stack. A possessive repetition is a loop.
 */
public final class SplitPatterns {
  private static final Pattern ESCAPE = Pattern.compile("(?s)\\\\(Q.*?(\\\\E|\\z)|c?.)");
  private static final Pattern INNERMOST_CLASS = Pattern.compile("\\[\\^?+]?+[^\\[\\]]*+]");
  private static final Pattern RECURSIVE_REPETITION =
      Pattern.compile("\\)([*+]|\\{[0-9,]*})(?!\\+)");

  private static final List<String> FINAL_REPETITIONS = List.of(")+", ")*", "\\R+", "\\R*");

  private SplitPatterns() {}

  /** Returns the result of {@code text.split(regex)}. */
  public static List<String> splitText(String text, String regex) {
    return List.of(text.split(makeFinalRepetitionPossessive(regex), 0));
  }

  /** Returns whether {@link #splitText} needs a stack that grows with the text. */
  public static boolean needsRecursion(String regex) {
    String structure =
        ESCAPE
            .matcher(makeFinalRepetitionPossessive(regex))
            .replaceAll(escape -> escape.group().equals("\\R") ? "()" : "x");
    while (INNERMOST_CLASS.matcher(structure).find()) {
      structure = INNERMOST_CLASS.matcher(structure).replaceAll("x");
    }
    return RECURSIVE_REPETITION.matcher(structure).find();
  }

  /** Nothing can fail after the last repetition, so the matcher never undoes it. */
  private static String makeFinalRepetitionPossessive(String regex) {
    for (String repetition : FINAL_REPETITIONS) {
      if (regex.endsWith(repetition) && regex.lastIndexOf("\\Q") <= regex.lastIndexOf("\\E")) {
        return regex + "+";
      }
    }
    return regex;
  }
}
