package dev.tidemark.server.command;

import dev.tidemark.base.Escapes;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** JSON for command output and the bodies of administration commands. */
public final class Json {
  /** Tolerates added and missing fields, so that servers of adjacent versions can be queried. */
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .disable(
              DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
              DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .build();

  private Json() {}

  public static byte[] encode(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  public static <T> T decode(byte[] json, Class<T> type) {
    return MAPPER.readValue(json, type);
  }

  public static String format(Object value) {
    return Escapes.escapeJson(MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value));
  }
}
