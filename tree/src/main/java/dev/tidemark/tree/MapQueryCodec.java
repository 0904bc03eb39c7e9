package dev.tidemark.tree;

import dev.tidemark.base.Varints;
import dev.tidemark.tree.MapQuery.FirstEntries;
import dev.tidemark.tree.MapQuery.Intersection;
import dev.tidemark.tree.MapQuery.Keys;
import dev.tidemark.tree.MapQuery.Range;
import dev.tidemark.tree.MapQuery.Selection;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * The bytes of a {@link MapQuery} within a {@link MapRead}.
 *
 * <pre>
 * keys:          0  count:varint  key:bytes ...
 * range:         1  descending:1  maxEntries:varint  lowKey:bytes  highKey:bytes
 * intersection:  2  the fields of a range  prefix:bytes  otherPrefix:bytes
 * selection:     3  the fields of a range  count:varint  {@link QueryTerm} ...
 * first entries: 4  the fields of a range  {@link QueryTerm}
 * bytes:         as in {@link MapWrite}
 * </pre>
 */
final class MapQueryCodec {
  private static final byte KEYS = 0;
  private static final byte RANGE = 1;
  private static final byte INTERSECTION = 2;
  private static final byte SELECTION = 3;
  private static final byte FIRST_ENTRIES = 4;
  private static final int MAX_HEADER_BYTES = 2 + Varints.MAX_BYTES;

  private MapQueryCodec() {}

  static int getMaxBytes(MapQuery query) {
    return switch (query) {
      case Keys(List<byte[]> keys) -> getMaxBytes(keys);
      case Range range ->
          MAX_HEADER_BYTES
              + MapWrite.getMaxBytes(range.interval().lowKey())
              + MapWrite.getMaxBytes(range.interval().highKey());
      case Intersection(Range range, KeyIntersection intersection) ->
          getMaxBytes(range)
              + MapWrite.getMaxBytes(intersection.prefix())
              + MapWrite.getMaxBytes(intersection.otherPrefix());
      case Selection(Range suffixes, List<QueryTerm> terms) ->
          getMaxBytes(suffixes)
              + Varints.MAX_BYTES
              + terms.stream().mapToInt(QueryTerm::getMaxBytes).sum();
      case FirstEntries(Range range, QueryTerm term) -> getMaxBytes(range) + term.getMaxBytes();
    };
  }

  static int getMaxBytes(List<byte[]> keys) {
    int sizeBytes = MAX_HEADER_BYTES;
    for (byte[] key : keys) {
      sizeBytes += MapWrite.getMaxBytes(key);
    }
    return sizeBytes;
  }

  static void writeQuery(MapQuery query, ByteBuffer output) {
    switch (query) {
      case Keys(List<byte[]> keys) -> writeKeys(keys, output.put(KEYS));
      case Range range -> writeRange(range, output.put(RANGE));
      case Intersection(Range range, KeyIntersection intersection) -> {
        writeRange(range, output.put(INTERSECTION));
        MapWrite.putBytes(output, intersection.prefix());
        MapWrite.putBytes(output, intersection.otherPrefix());
      }
      case Selection(Range suffixes, List<QueryTerm> terms) -> {
        writeRange(suffixes, output.put(SELECTION));
        Varints.put(output, terms.size());
        terms.forEach(term -> term.write(output));
      }
      case FirstEntries(Range range, QueryTerm term) -> {
        writeRange(range, output.put(FIRST_ENTRIES));
        term.write(output);
      }
    }
  }

  static MapQuery readQuery(ByteBuffer input) {
    return switch (input.get()) {
      case KEYS -> new Keys(readKeys(input));
      case RANGE -> readRange(input);
      case INTERSECTION ->
          new Intersection(
              readRange(input),
              new KeyIntersection(MapWrite.getBytes(input), MapWrite.getBytes(input)));
      case SELECTION -> new Selection(readRange(input), readList(input, QueryTerm::read));
      case FIRST_ENTRIES -> new FirstEntries(readRange(input), QueryTerm.read(input));
      default -> throw new IllegalArgumentException("The query has an unknown kind");
    };
  }

  static void writeRange(Range range, ByteBuffer output) {
    Varints.put(output.put((byte) (range.descending() ? 1 : 0)), range.maxEntries());
    MapWrite.putBytes(output, range.interval().lowKey());
    MapWrite.putBytes(output, range.interval().highKey());
  }

  static Range readRange(ByteBuffer input) {
    boolean descending = input.get() != 0;
    int maxEntries = Math.toIntExact(Varints.get(input));
    KeyInterval interval =
        new KeyInterval(MapWrite.getBytes(input), MapWrite.getOptionalBytes(input));
    return new Range(interval, descending, maxEntries);
  }

  static void writeKeys(List<byte[]> keys, ByteBuffer output) {
    Varints.put(output, keys.size());
    keys.forEach(key -> MapWrite.putBytes(output, key));
  }

  static List<byte[]> readKeys(ByteBuffer input) {
    return readList(input, MapWrite::getBytes);
  }

  private static <E> List<E> readList(ByteBuffer input, Function<ByteBuffer, E> reader) {
    List<E> elements = new ArrayList<>();
    for (long count = Varints.get(input); count > 0; count--) {
      elements.add(reader.apply(input));
    }
    return elements;
  }
}
