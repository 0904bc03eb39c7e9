package dev.tidemark.objects;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.codec.Cbor;
import dev.tidemark.objects.index.StoredCollection;
import dev.tidemark.objects.value.Membership;
import dev.tidemark.objects.value.ObjectHeader;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonToken;
import tools.jackson.dataformat.cbor.CBORParser;

/** Describes stored objects for people, without the application's classes. Thread-safe. */
public final class ObjectInspector {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectInspector.class);
  private static final int PREVIEW_BYTES = 64;

  /**
   * A typed object.
   *
   * @param collection null unless it is a member
   * @param fields the text of each value by its path, such as {@code author.name} or {@code
   *     sections[2].title}, in the stored order. Strings are quoted, and not escaped
   */
  public record Description(String type, @Nullable String collection, Map<String, String> fields) {}

  private final Map<Long, StoredCollection> collectionsByOid = new LinkedHashMap<>();

  /** Reads the definitions of the collections. If those are unreadable, it names no collection. */
  public ObjectInspector(TidemarkClient client) {
    try (ObjectSnapshot snapshot = ObjectDatabase.open(client).beginLatest()) {
      for (CollectionVersion collection : CollectionLayout.readCollections(snapshot).values()) {
        collectionsByOid.put(collection.oid, collection.stored);
      }
    } catch (RefusedException | SchemaException e) {
      // Inspection is most needed in a damaged database.
      LOG.warn("Cannot read the collections, so their names are omitted: {}", e.getMessage());
    }
  }

  /** Returns null for a deletion, and unless the object is typed. */
  public @Nullable Description describeObject(ObjectVersion object) {
    ObjectHeader header = ObjectHeader.findHeader(object);
    byte[] data = object.data();
    if (header == null || data == null) {
      return null;
    }
    Membership membership = header.membership();
    StoredCollection collection =
        membership == null ? null : collectionsByOid.get(membership.collectionOid());
    Map<String, String> fields = new LinkedHashMap<>();
    try (CBORParser parser = Cbor.createParser(data)) {
      parser.nextToken();
      // The header has only scalars and arrays.
      for (JsonToken token = parser.nextToken();
          token != null && token != JsonToken.START_OBJECT;
          token = parser.nextToken()) {
        parser.skipChildren();
      }
      if (parser.hasToken(JsonToken.START_OBJECT)) {
        readValue(parser, "", fields);
      }
    } catch (JacksonException _) {
      return null; // An application's own bytes may start like a header.
    }
    return new Description(
        header.typeName(), collection == null ? null : collection.name(), fields);
  }

  /** Returns null unless {@code rootOid} is a map of a collection. */
  public @Nullable ConflictSubject findMapSubject(long rootOid, byte @Nullable [] key) {
    for (StoredCollection collection : collectionsByOid.values()) {
      ConflictSubject subject = ConflictSubject.findInMaps(collection, rootOid, key);
      if (subject != null) {
        return subject;
      }
    }
    return null;
  }

  /** Returns the start of {@code bytes}, with a checksum that shows any change to the rest. */
  public static String formatBytes(byte[] bytes) {
    String preview =
        "0x" + HexFormat.of().formatHex(bytes, 0, Math.min(bytes.length, PREVIEW_BYTES));
    if (bytes.length <= PREVIEW_BYTES) {
      return preview;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return String.format(
        Locale.ROOT, "%s... (%s bytes, CRC-32C %08x)", preview, bytes.length, checksum.getValue());
  }

  private static void readValue(CBORParser parser, String path, Map<String, String> fields) {
    if (parser.hasToken(JsonToken.START_ARRAY)) {
      readArray(parser, path, fields);
    } else if (parser.hasToken(JsonToken.START_OBJECT)) {
      int previousCount = fields.size();
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        parser.nextToken();
        readValue(parser, path.isEmpty() ? name : path + "." + name, fields);
      }
      if (fields.size() == previousCount && !path.isEmpty()) {
        fields.put(path, "{}");
      }
    } else {
      fields.put(path, formatScalar(parser));
    }
  }

  /** An array of scalars is one value, so that an insertion does not change every later path. */
  private static void readArray(CBORParser parser, String path, Map<String, String> fields) {
    Map<String, String> elements = new LinkedHashMap<>();
    boolean hasOnlyScalars = true;
    for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
      hasOnlyScalars &= !parser.currentToken().isStructStart();
      readValue(parser, path + "[" + index + "]", elements);
    }
    fields.putAll(hasOnlyScalars ? Map.of(path, elements.values().toString()) : elements);
  }

  private static String formatScalar(CBORParser parser) {
    if (parser.hasToken(JsonToken.VALUE_STRING)) {
      return "\"" + parser.getString() + "\"";
    }
    if (parser.hasToken(JsonToken.VALUE_EMBEDDED_OBJECT)) {
      return formatBytes(parser.getBinaryValue());
    }
    return parser.getCurrentTag() == Cbor.REFERENCE_TAG
        ? "object " + parser.getString()
        : parser.getString();
  }
}
