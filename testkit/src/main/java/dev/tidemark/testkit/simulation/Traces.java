package dev.tidemark.testkit.simulation;

import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Formats messages for a trace, with the contents of their arrays. */
final class Traces {
  private Traces() {}

  static String describeValue(@Nullable Object value) {
    return switch (value) {
      case byte[] bytes -> bytes.length + " bytes";
      case long[] values -> Arrays.toString(values);
      case int[] values -> Arrays.toString(values);
      case UUID id -> id.toString().substring(0, 8);
      case List<?> values -> values.stream().map(Traces::describeValue).toList().toString();
      case Long number when number == Long.MAX_VALUE -> "max";
      case Record record -> describeRecord(record);
      case null, default -> String.valueOf(value);
    };
  }

  private static String describeRecord(Record record) {
    StringJoiner text = new StringJoiner(", ", record.getClass().getSimpleName() + "(", ")");
    for (RecordComponent component : record.getClass().getRecordComponents()) {
      try {
        text.add(describeValue(component.getAccessor().invoke(record)));
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("Cannot read " + component, e);
      }
    }
    return text.toString();
  }
}
