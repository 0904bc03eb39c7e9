package dev.tidemark.operations.inspect;

import dev.tidemark.server.command.Text;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats the fields of an object, and their changes, as lines that are safe for a terminal. */
final class RevisionText {
  /** How many unchanged characters are shown on each side of the change in a long value. */
  private static final int CONTEXT_CHARS = 40;

  private RevisionText() {}

  static List<String> formatFields(Map<String, String> fields) {
    return fields.entrySet().stream()
        .map(field -> formatField("  ", field.getKey(), field.getValue()))
        .toList();
  }

  static List<String> formatDifference(
      Map<String, String> oldFields, Map<String, String> newFields) {
    List<String> lines = new ArrayList<>();
    Set<String> paths = new LinkedHashSet<>(newFields.keySet());
    paths.addAll(oldFields.keySet());
    for (String path : paths) {
      String oldValue = oldFields.get(path);
      String newValue = newFields.get(path);
      if (oldValue != null && !oldValue.equals(newValue)) {
        lines.add(
            formatField(
                "- ", path, newValue == null ? oldValue : omitSharedEnds(oldValue, newValue)));
      }
      if (newValue != null && !newValue.equals(oldValue)) {
        lines.add(
            formatField(
                "+ ", path, oldValue == null ? newValue : omitSharedEnds(newValue, oldValue)));
      }
    }
    return lines.isEmpty() ? List.of("  No field changed") : lines;
  }

  private static String omitSharedEnds(String value, String other) {
    int[] characters = value.codePoints().toArray();
    int[] others = other.codePoints().toArray();
    int prefixLength = Arrays.mismatch(characters, others);
    int suffixLength = 0;
    while (prefixLength + suffixLength < Math.min(characters.length, others.length)
        && characters[characters.length - 1 - suffixLength]
            == others[others.length - 1 - suffixLength]) {
      suffixLength++;
    }
    int start = Math.max(0, prefixLength - CONTEXT_CHARS);
    int end = characters.length - Math.max(0, suffixLength - CONTEXT_CHARS);
    return (start > 0 ? "..." : "")
        + new String(characters, start, end - start)
        + (end < characters.length ? "..." : "");
  }

  /** Each further line of a value is marked, so that it cannot pass for a field. */
  private static String formatField(String marker, String path, String value) {
    return Stream.of(value.split("\n", -1))
        .map(Text::escape)
        .collect(Collectors.joining("\n" + marker + "  | ", marker + Text.escape(path) + ": ", ""));
  }
}
