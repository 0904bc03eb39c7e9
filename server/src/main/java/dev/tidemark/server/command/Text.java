package dev.tidemark.server.command;

import dev.tidemark.base.Escapes;
import java.util.stream.Collectors;

/** Prepares users' text for the output of commands. */
public final class Text {
  private Text() {}

  /** See {@link Escapes#escapeText}. */
  public static String escape(String text) {
    return Escapes.escapeText(text);
  }

  /** Like {@link #escape}, but keeps line breaks and indents the lines after the first. */
  static String escapeLines(String text) {
    return text.lines().map(Text::escape).collect(Collectors.joining("\n  "));
  }
}
