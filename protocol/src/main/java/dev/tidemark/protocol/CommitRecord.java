package dev.tidemark.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.base.Invariant;
import dev.tidemark.base.Varints;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * What the replicated log, the change log and backups record about a commit besides its versions.
 * Invalidations do not carry it. Immutable.
 *
 * <p>Every field is optional. The record stays encoded, so the commit path only copies its bytes,
 * and a field with an unknown tag is preserved.
 *
 * <pre>
 * record: (tag:varint  length:varint  value) ...
 * </pre>
 */
public final class CommitRecord {
  /** The record of an epoch start, and of a commit from before version 0.2. */
  public static final CommitRecord EMPTY = new CommitRecord(new byte[0]);

  /** The fields, whose tags are stored and never reused. */
  public enum Field {
    /**
     * {@code micros:8 [[disputedByClient:1] alternativeMicros:8]}. Only release 0.3 wrote the flag.
     */
    TIME(1),
    /** UTF-8. */
    CLIENT_NAME(2),
    /** UTF-8. */
    LABEL(3),
    /** The application's bytes. */
    METADATA(4),
    /** {@code oidDelta:varint ...}. */
    ADDED_REFERENCES(5),
    /** {@code micros:8}. */
    CLIENT_TIME(6),
    /** UTF-8: the common name in the certificate of the client. */
    WRITER(7),
    /** {@code tidDelta:varint ...}. */
    UNDONE_TIDS(8),
    /** An encoded {@code WriteSet}. Only a commit that writes a map has it. */
    WRITE_SET(9),
    /** {@code oidDelta:varint ...}. */
    UNCACHED_NODES(16);

    private final int tag;

    Field(int tag) {
      this.tag = tag;
    }
  }

  private static final int MAX_TIME_BYTES = 2 * Long.BYTES + 1;

  private final byte[] bytes;

  private CommitRecord(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Wraps the result of {@link #getBytes} without copying it. */
  public static CommitRecord wrapBytes(byte[] bytes) {
    return bytes.length == 0 ? EMPTY : new CommitRecord(bytes);
  }

  /** Returns the encoded record, which the caller must not modify. */
  public byte[] getBytes() {
    return bytes;
  }

  /** Adds {@code field}, which must be absent. An empty {@code value} is not stored. */
  public CommitRecord withField(Field field, byte[] value) {
    if (value.length == 0) {
      return this;
    }
    ByteBuffer header = ByteBuffer.allocate(2 * Varints.MAX_BYTES);
    Varints.put(header, field.tag);
    Varints.put(header, value.length);
    ByteBuffer extended = ByteBuffer.allocate(bytes.length + header.position() + value.length);
    return new CommitRecord(extended.put(bytes).put(header.flip()).put(value).array());
  }

  /** Adds the fields of {@code other}, all of which must be absent. */
  public CommitRecord withFields(CommitRecord other) {
    return wrapBytes(
        ByteBuffer.allocate(bytes.length + other.bytes.length).put(bytes).put(other.bytes).array());
  }

  /** Returns the value of {@code field}, which is empty if the field is absent. */
  public byte[] getField(Field field) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    while (in.hasRemaining()) {
      long tag = Varints.get(in);
      int length = Math.toIntExact(Varints.get(in));
      if (tag == field.tag) {
        return Arrays.copyOfRange(bytes, in.position(), in.position() + length);
      }
      in.position(in.position() + length);
    }
    return EMPTY.bytes;
  }

  /** Returns a record with only {@code fields}. */
  public CommitRecord selectFields(Field... fields) {
    CommitRecord selected = EMPTY;
    for (Field field : fields) {
      selected = selected.withField(field, getField(field));
    }
    return selected;
  }

  /** Returns the fields that describe the commit, without those that list what it wrote. */
  public CommitRecord selectDetails() {
    return selectFields(
        Field.TIME,
        Field.CLIENT_NAME,
        Field.WRITER,
        Field.LABEL,
        Field.METADATA,
        Field.UNDONE_TIDS);
  }

  public CommitRecord withTime(CommitTime time) {
    ByteBuffer value = ByteBuffer.allocate(MAX_TIME_BYTES);
    value.putLong(time.micros());
    if (time.isDisputed()) {

      value.putLong(time.alternativeMicros());
    }
    return withField(Field.TIME, Arrays.copyOf(value.array(), value.position()));
  }

  /** Returns null for a commit from before version 0.2, whose TID is its only timestamp. */
  public @Nullable CommitTime getTime() {
    ByteBuffer value = ByteBuffer.wrap(getField(Field.TIME));
    return value.hasRemaining()
        ? new CommitTime(
            value.getLong(0),
            value.getLong(value.limit() - Long.BYTES),
            value.limit() == MAX_TIME_BYTES && value.get(Long.BYTES) != 0)
        : null;
  }

  /** Adds the time by the committing client's wall clock, unless {@code clientMicros} is 0. */
  public CommitRecord withClientMicros(long clientMicros) {
    return clientMicros == 0
        ? this
        : withField(
            Field.CLIENT_TIME, ByteBuffer.allocate(Long.BYTES).putLong(clientMicros).array());
  }

  /** Returns the client's time, or 0. Only a standalone server records it. */
  public long getClientMicros() {
    byte[] value = getField(Field.CLIENT_TIME);
    return value.length == 0 ? 0 : ByteBuffer.wrap(value).getLong();
  }

  public CommitRecord withClientName(String clientName) {
    return withField(Field.CLIENT_NAME, clientName.getBytes(UTF_8));
  }

  public String getClientName() {
    return new String(getField(Field.CLIENT_NAME), UTF_8);
  }

  public CommitRecord withWriter(String writer) {
    return withField(Field.WRITER, writer.getBytes(UTF_8));
  }

  /** Returns the common name in the client's certificate, or an empty string without TLS. */
  public String getWriter() {
    return new String(getField(Field.WRITER), UTF_8);
  }

  /** Adds the commits that this one undoes, in strictly ascending order. */
  public CommitRecord withUndoneTids(long[] tids) {
    return withOids(Field.UNDONE_TIDS, tids);
  }

  public long[] getUndoneTids() {
    return getOids(Field.UNDONE_TIDS);
  }

  public CommitRecord withLabel(String label) {
    return withField(Field.LABEL, label.getBytes(UTF_8));
  }

  public String getLabel() {
    return new String(getField(Field.LABEL), UTF_8);
  }

  public CommitRecord withMetadata(byte[] metadata) {
    return withField(Field.METADATA, metadata);
  }

  public byte[] getMetadata() {
    return getField(Field.METADATA);
  }

  /** Adds the targets of the references that the commit added, in strictly ascending order. */
  public CommitRecord withAddedReferences(long[] targetOids) {
    return withOids(Field.ADDED_REFERENCES, targetOids);
  }

  /** Adds the changed nodes that the commit's invalidation omits (M8), in ascending order. */
  public CommitRecord withUncachedNodes(long[] nodeOids) {
    return withOids(Field.UNCACHED_NODES, nodeOids);
  }

  public long[] getUncachedNodes() {
    return getOids(Field.UNCACHED_NODES);
  }

  private CommitRecord withOids(Field field, long[] oids) {
    ByteBuffer value = ByteBuffer.allocate(Varints.MAX_BYTES * oids.length);
    long previousOid = 0;
    for (long oid : oids) {
      Invariant.check(oid >= previousOid, "the OIDs of a field ascend", previousOid, oid);
      Varints.put(value, oid - previousOid);
      previousOid = oid;
    }
    return withField(field, Arrays.copyOf(value.array(), value.position()));
  }

  /** Returns the targets of the references that the commit added, in ascending order. */
  public long[] getAddedReferences() {
    return getOids(Field.ADDED_REFERENCES);
  }

  private long[] getOids(Field field) {
    ByteBuffer value = ByteBuffer.wrap(getField(field));
    long[] oids = new long[value.remaining()];
    int oidCount = 0;
    for (long oid = 0; value.hasRemaining(); oidCount++) {
      oid += Varints.get(value);
      oids[oidCount] = oid;
    }
    return Arrays.copyOf(oids, oidCount);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof CommitRecord record && Arrays.equals(bytes, record.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return "CommitRecord[" + HexFormat.of().formatHex(bytes) + "]";
  }
}
