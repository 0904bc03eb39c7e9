package dev.tidemark.tree;

import dev.tidemark.base.Varints;
import dev.tidemark.protocol.Limits;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One query of a fetch, with the reads that depend on its result (M6, M8, M11).
 *
 * <pre>
 * (rootOid:varint  maxNodeLevel:4  isOptional:1  query  dependents) ...
 * </pre>
 *
 * @param maxNodeLevel the highest level of the nodes to send, of those that the query reads; or
 *     {@link #PAGE} for the query's entries instead
 * @param isOptional whether it only reads ahead, so that a server omits what it cannot read
 */
public record MapRead(
    long rootOid, MapQuery query, int maxNodeLevel, boolean isOptional, DependentReads dependents) {
  public static final int PAGE = -1;

  /** The limit on the reads of one fetch. */
  public static final int MAX_COUNT = 256;

  public MapRead {
    // A page does not name its query, and only that of a range has all entries of its interval.
    if (isOptional && !(query instanceof MapQuery.Range)) {
      throw new IllegalArgumentException("Only a range can be an optional query");
    }
  }

  /** Creates a read that is not optional. */
  public MapRead(long rootOid, MapQuery query, int maxNodeLevel, DependentReads dependents) {
    this(rootOid, query, maxNodeLevel, false, dependents);
  }

  public boolean isAnsweredByPage() {
    return maxNodeLevel == PAGE;
  }

  /** Returns at least the size of its encoding. */
  public int getMaxBytes() {
    return Varints.MAX_BYTES
        + Integer.BYTES
        + 1
        + MapQueryCodec.getMaxBytes(query)
        + dependents.getMaxBytes();
  }

  public static byte[] encodeAll(List<MapRead> reads) {
    int maxBytes = 0;
    for (MapRead read : reads) {
      maxBytes += read.getMaxBytes();
    }
    ByteBuffer output = ByteBuffer.allocate(maxBytes);
    for (MapRead read : reads) {
      Varints.put(output, read.rootOid);
      output.putInt(read.maxNodeLevel).put((byte) (read.isOptional ? 1 : 0));
      MapQueryCodec.writeQuery(read.query, output);
      read.dependents.write(output);
    }
    return Arrays.copyOf(output.array(), output.position());
  }

  /** Decodes bytes from a client, or throws an {@link IllegalArgumentException}. */
  public static List<MapRead> decodeAll(byte[] bytes) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    List<MapRead> reads = new ArrayList<>(1);
    try {
      while (input.hasRemaining()) {
        if (reads.size() == MAX_COUNT) {
          throw new IllegalArgumentException("A fetch takes at most " + MAX_COUNT + " queries");
        }
        long rootOid = Limits.checkOid(Varints.get(input));
        int maxNodeLevel = input.getInt();
        boolean isOptional = input.get() != 0;
        MapQuery query = MapQueryCodec.readQuery(input);
        reads.add(
            new MapRead(rootOid, query, maxNodeLevel, isOptional, DependentReads.read(input, 0)));
      }
    } catch (BufferUnderflowException | ArithmeticException e) {
      throw new IllegalArgumentException("The query is truncated, or has an invalid number", e);
    }
    if (reads.size() > 1 && !reads.stream().allMatch(MapRead::isOptional)) {
      throw new IllegalArgumentException("A fetch with several queries takes only optional ones");
    }
    return reads;
  }
}
