package dev.tidemark.tree;

import dev.tidemark.base.Varints;
import dev.tidemark.protocol.Limits;
import dev.tidemark.tree.PrefixSet.Bounded;
import dev.tidemark.tree.PrefixSet.Listed;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.LongFunction;

/**
 * Keys of one map that a server reads as a transaction sees them (M12).
 *
 * <pre>
 * rootOid:varint  showsStoredEntries:1  operations:bytes  prefixes
 * prefixes:  0  count:varint  prefix:bytes ...  |  1  lowKey:bytes  highKey:bytes  elementTypes:bytes
 * </pre>
 *
 * @param showsStoredEntries false if the transaction has created or cleared the map
 * @param operations the transaction's operations on the keys that the query covers
 */
public record QueryTerm(
    long rootOid, PrefixSet prefixes, boolean showsStoredEntries, KeyOperations operations) {
  private static final byte LISTED = 0;
  private static final byte BOUNDED = 1;

  MapView openView(LongFunction<MapView> mapsByRootOid) {
    MapView stored = showsStoredEntries ? mapsByRootOid.apply(rootOid) : OverlayView.EMPTY_MAP;
    return operations.getCount() == 0 ? stored : new OverlayView(stored, operations);
  }

  static int countListedPrefixes(PrefixSet prefixes) {
    return prefixes instanceof Listed(List<byte[]> listed) ? listed.size() : 0;
  }

  static int getMaxBytes(PrefixSet prefixes) {
    return switch (prefixes) {
      case Listed(List<byte[]> listed) -> MapQueryCodec.getMaxBytes(listed);
      case Bounded(KeyInterval keys, String elementTypes) ->
          1
              + MapWrite.getMaxBytes(keys.lowKey())
              + MapWrite.getMaxBytes(keys.highKey())
              + Varints.MAX_BYTES
              + elementTypes.length();
    };
  }

  int getMaxBytes() {
    return Varints.MAX_BYTES + 1 + MapWrite.getMaxBytes(operations.data()) + getMaxBytes(prefixes);
  }

  void write(ByteBuffer output) {
    Varints.put(output, rootOid);
    MapWrite.putBytes(output.put((byte) (showsStoredEntries ? 1 : 0)), operations.data());
    switch (prefixes) {
      case Listed(List<byte[]> listed) -> MapQueryCodec.writeKeys(listed, output.put(LISTED));
      case Bounded(KeyInterval keys, String elementTypes) -> {
        MapWrite.putBytes(output.put(BOUNDED), keys.lowKey());
        MapWrite.putBytes(output, keys.highKey());
        MapWrite.putBytes(output, elementTypes.getBytes(StandardCharsets.US_ASCII));
      }
    }
  }

  static QueryTerm read(ByteBuffer input) {
    long rootOid = Limits.checkOid(Varints.get(input));
    boolean showsStoredEntries = input.get() != 0;
    KeyOperations operations = readOperations(MapWrite.getBytes(input));
    PrefixSet prefixes =
        switch (input.get()) {
          case LISTED -> new Listed(MapQueryCodec.readKeys(input));
          case BOUNDED ->
              new Bounded(
                  new KeyInterval(MapWrite.getBytes(input), MapWrite.getOptionalBytes(input)),
                  new String(MapWrite.getBytes(input), StandardCharsets.US_ASCII));
          default -> throw new IllegalArgumentException("A term has an unknown kind of prefixes");
        };
    return new QueryTerm(rootOid, prefixes, showsStoredEntries, operations);
  }

  private static KeyOperations readOperations(byte[] data) {
    try {
      KeyOperations operations = KeyOperations.wrapBytes(data);
      operations.checkOperations(NodeLimits.MAX_NODE_BYTES);
      return operations;
    } catch (MalformedTreeException e) {
      throw new IllegalArgumentException("The operations of a term are truncated", e);
    }
  }
}
