package dev.tidemark.protocol;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.jspecify.annotations.Nullable;

/**
 * Wraps an {@link Envelope} in a compressed one. The committing client compresses once, which saves
 * bytes in every socket, log and store. A client caches the plain form of the objects that it reads
 * most, so that their hits stay zero-copy (journal/compression.md).
 *
 * <pre>
 * crc32c:4 (of all that follows)  format:1  plainLength:4  LZ4 block of the plain envelope
 * </pre>
 */
public final class Compression {
  public static final int MIN_COMPRESSED_BYTES = 256;

  /** An event loop may convert an envelope up to this size. */
  public static final int MAX_SMALL_BYTES = 32 << 10;

  private static final int MAX_READ_AHEAD_REFERENCES = 1 << 16;
  private static final int MAX_SHORT_LIST_OIDS = 4;
  private static final int HEADER_BYTES = Envelope.HEADER_BYTES + Integer.BYTES;
  private static final LZ4Compressor COMPRESSOR = Lz4Library.FACTORY.fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR = Lz4Library.FACTORY.safeDecompressor();

  private Compression() {}

  /** Returns the compressed form, or {@code plain} itself if that would save under an eighth. */
  public static byte[] compress(byte[] plain) {
    if (plain.length < MIN_COMPRESSED_BYTES) {
      return plain;
    }
    byte[] buffer = new byte[HEADER_BYTES + COMPRESSOR.maxCompressedLength(plain.length)];
    int length = HEADER_BYTES + COMPRESSOR.compress(plain, 0, plain.length, buffer, HEADER_BYTES);
    if (length > plain.length - plain.length / 8) {
      return plain;
    }
    ByteBuffer compressed = ByteBuffer.wrap(Arrays.copyOf(buffer, length));
    compressed
        .putInt(0)
        .put(Envelope.encodeType(Envelope.getKind(plain), Envelope.FORMAT_LZ4))
        .putInt(plain.length);
    return compressed.putInt(0, Envelope.computeChecksum(compressed.array())).array();
  }

  /** Like {@link #compress}, for an envelope of either form. */
  public static byte[] compressIfPlain(byte[] envelope) {
    return isCompressed(MemorySegment.ofArray(envelope)) ? envelope : compress(envelope);
  }

  public static boolean isCompressed(MemorySegment envelope) {
    return envelope.byteSize() >= HEADER_BYTES
        && Envelope.getFormat(envelope.get(ValueLayout.JAVA_BYTE, Integer.BYTES))
            == Envelope.FORMAT_LZ4;
  }

  /**
   * For an event loop, which a large object would hold up for a millisecond: such an object is
   * cached compressed, and each reader expands it.
   */
  public static byte[] expandIfSmall(byte[] envelope) {
    return isCachedExpanded(envelope) ? expand(envelope) : envelope;
  }

  /**
   * Returns whether clients audit the plain form. Only then may servers differ in the form that
   * they store.
   */
  public static boolean isCachedExpanded(byte[] envelope) {
    return envelope.length <= MAX_SMALL_BYTES;
  }

  /**
   * Returns whether an intact envelope expands and has a readable reference list. Its checksum
   * proves only that it is what its writer built.
   */
  public static boolean isWellFormed(byte[] envelope) {
    try {
      var _ = Envelope.streamReferencedOids(expand(envelope));
      return true;
    } catch (IllegalArgumentException | BufferUnderflowException _) {
      return false;
    }
  }

  /**
   * Returns the first references of an intact envelope, to read ahead. Version 0.1 saved malformed
   * lists, which only a read of that object reports.
   */
  public static long[] findValidReferences(byte[] envelope) {
    if (Envelope.getKind(envelope) == ObjectKind.BLOB) {
      return AddedReferences.NONE; // Its chunks bypass the cache.
    }
    long[] oids = findShortReferenceList(envelope);
    return oids != null
        ? oids
        : AddedReferences.streamReferences(envelope)
            .limit(MAX_READ_AHEAD_REFERENCES)
            .filter(Compression::isValidOid)
            .toArray();
  }

  /** Returns a valid list that needs no expansion, as a short one nearly always is; or null. */
  private static long @Nullable [] findShortReferenceList(byte[] envelope) {
    ByteBuffer plainPrefix = viewPlainPrefix(envelope);
    if (plainPrefix.limit() <= Envelope.HEADER_BYTES
        || Envelope.hasReferences(plainPrefix, MAX_SHORT_LIST_OIDS + 1)) {
      return null;
    }
    try {
      long[] oids = Envelope.getReferencedOids(plainPrefix);
      for (long oid : oids) {
        if (!isValidOid(oid)) {
          return null;
        }
      }
      return oids;
    } catch (IllegalArgumentException | BufferUnderflowException _) {
      return null;
    }
  }

  private static boolean isValidOid(long oid) {
    return oid >= 0 && oid <= Limits.MAX_OID;
  }

  /**
   * Returns the start of the plain form, as far as {@code prefix} has it verbatim: in a compressed
   * envelope, that is the first literals of the LZ4 block.
   */
  private static ByteBuffer viewPlainPrefix(byte[] prefix) {
    if (prefix.length <= HEADER_BYTES
        || Envelope.getFormat(prefix[Integer.BYTES]) != Envelope.FORMAT_LZ4) {
      return ByteBuffer.wrap(prefix);
    }
    // A token's high four bits count the literals. If they are 15, more length bytes follow.
    long literalCount = Byte.toUnsignedInt(prefix[HEADER_BYTES]) >> 4;
    int index = HEADER_BYTES + 1;
    for (boolean continued = literalCount == 15; continued && index < prefix.length; ) {
      literalCount += Byte.toUnsignedInt(prefix[index]);
      continued = prefix[index++] == -1;
    }
    return ByteBuffer.wrap(prefix, index, (int) Math.min(literalCount, prefix.length - index))
        .slice();
  }

  /**
   * Returns whether {@code checksum} may be that of the envelope that starts with {@code prefix},
   * or that of its plain form. It expands nothing: the plain checksum starts the LZ4 block, whose
   * first literals it nearly always is. If they are not at hand, any checksum may match.
   */
  public static boolean mayHaveChecksum(byte[] prefix, int checksum) {
    if (Envelope.getChecksum(prefix) == checksum) {
      return true;
    }
    ByteBuffer plainPrefix = viewPlainPrefix(prefix);
    return plainPrefix.remaining() < Integer.BYTES || plainPrefix.getInt() == checksum;
  }

  /** Returns at least the length of {@link #expand(byte[])}'s result, without expanding. */
  public static int getExpandedBytes(byte[] envelope) {
    return Envelope.getFormat(envelope[Integer.BYTES]) != Envelope.FORMAT_LZ4
            || envelope.length < HEADER_BYTES
        ? envelope.length
        : Math.max(envelope.length, ByteBuffer.wrap(envelope).getInt(Envelope.HEADER_BYTES));
  }

  /** Like {@link #expand(byte[])}, for the envelope that fills {@code envelope} from index 0. */
  public static ByteBuffer expand(ByteBuffer envelope) {
    if (Envelope.getFormat(envelope.get(Integer.BYTES)) != Envelope.FORMAT_LZ4) {
      return envelope;
    }
    byte[] compressed = new byte[envelope.limit()];
    envelope.get(0, compressed);
    return ByteBuffer.wrap(expand(compressed)).asReadOnlyBuffer();
  }

  /**
   * Returns the plain form of an intact envelope. One that its writer built wrongly is returned as
   * it is, so that only reading that object fails.
   */
  public static byte[] expand(byte[] envelope) {
    if (Envelope.getFormat(envelope[Integer.BYTES]) != Envelope.FORMAT_LZ4
        || envelope.length < HEADER_BYTES) {
      return envelope;
    }
    int plainLength = ByteBuffer.wrap(envelope).getInt(Envelope.HEADER_BYTES);
    // LZ4 cannot shrink its input more than 255 times. Version 0.1 stored envelopes above
    // MAX_ENVELOPE_BYTES, so that limit applies only to writes.
    if (plainLength < 0
        || plainLength > Math.min(Limits.MAX_COMMIT_BYTES, 255L * envelope.length)) {
      return envelope;
    }
    byte[] plain = new byte[plainLength];
    try {
      DECOMPRESSOR.decompress(envelope, HEADER_BYTES, envelope.length - HEADER_BYTES, plain, 0);
    } catch (LZ4Exception _) {
      return envelope;
    }
    return Envelope.isIntact(plain) ? plain : envelope;
  }
}
