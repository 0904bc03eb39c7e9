package dev.tidemark.objects.expression;

import dev.tidemark.objects.SchemaException;
import dev.tidemark.objects.codec.Cbor;
import dev.tidemark.objects.value.ByteArrays;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonToken;
import tools.jackson.dataformat.cbor.CBORParser;

/**
 * A stored record, read without its class. A value is null, a {@code String}, a {@code Double},
 * {@code Bytes}, a {@code List}, another instance of this class, or a {@code Long}, which also
 * stands for a boolean or a reference.
 */
public record StoredFields(Map<String, @Nullable Object> valueByName) {
  /** Reads the fields called {@code names} of the typed object {@code data}, at every depth. */
  public static StoredFields readObject(long oid, byte[] data, Set<String> names) {
    try (CBORParser parser = Cbor.createParser(data)) {
      parser.nextToken();
      while (parser.nextToken() != JsonToken.START_OBJECT) {
        if (!parser.hasCurrentToken()) {
          throw new SchemaException("Object %s has no fields after its header".formatted(oid));
        }
        parser.skipChildren();
      }
      return readRecord(parser, names);
    } catch (JacksonException e) {
      throw new SchemaException(
          "Cannot decode object %s: %s".formatted(oid, e.getOriginalMessage()), e);
    }
  }

  /** Returns whether both records have, or both lack, an equal value for each of {@code names}. */
  public boolean hasEqualFields(StoredFields other, Set<String> names) {
    for (String name : names) {
      if (valueByName.containsKey(name) != other.valueByName.containsKey(name)
          || !Objects.equals(valueByName.get(name), other.valueByName.get(name))) {
        return false;
      }
    }
    return true;
  }

  private static StoredFields readRecord(CBORParser parser, Set<String> names) {
    Map<String, @Nullable Object> valueByName = new HashMap<>();
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      if (names.contains(name)) {
        valueByName.put(name, readValue(parser, names));
      } else {
        parser.skipChildren();
      }
    }
    return new StoredFields(valueByName);
  }

  private static @Nullable Object readValue(CBORParser parser, Set<String> names) {
    return switch (parser.currentToken()) {
      case VALUE_STRING -> parser.getString();
      case VALUE_NUMBER_INT -> Long.valueOf(parser.getLongValue());
      case VALUE_NUMBER_FLOAT -> Double.valueOf(parser.getDoubleValue());
      case VALUE_TRUE -> Long.valueOf(1);
      case VALUE_FALSE -> Long.valueOf(0);
      case VALUE_EMBEDDED_OBJECT -> ByteArrays.wrapArray(parser.getBinaryValue());
      case START_OBJECT -> readRecord(parser, names);
      case START_ARRAY -> {
        List<@Nullable Object> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          elements.add(readValue(parser, names));
        }
        yield elements;
      }
      default -> null;
    };
  }
}
