package dev.tidemark.objects;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectStreamConstants;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAccessor;

/**
 * Parses a {@link ZonedDateTime} with its stored local time, offset and zone, even if the zone's
 * rules have changed since. Every factory method adjusts one of the three to the current rules.
 * Only deserialization does not, so such a value is built from the JDK's documented serialized
 * form.
 */
final class ZonedDateTimeText {
  private static final String PROXY_CLASS = "java.time.Ser";
  private static final long PROXY_SERIAL_VERSION = -7683839454370182990L;
  private static final int ZONED_DATE_TIME_TYPE = 6;
  private static final int ZONE_REGION_TYPE = 7;
  private static final int OFFSET_IN_SECONDS = 127;

  private ZonedDateTimeText() {}

  static ZonedDateTime parseText(String text) {
    TemporalAccessor fields = DateTimeFormatter.ISO_ZONED_DATE_TIME.parse(text);
    ZonedDateTime adjusted = ZonedDateTime.from(fields);
    OffsetDateTime stored = OffsetDateTime.from(fields);
    if (adjusted.getOffset().equals(stored.getOffset())
        || adjusted.getZone() instanceof ZoneOffset) {
      return adjusted;
    }
    try {
      byte[] stream = createObjectStream(serializeFields(stored, adjusted.getZone()));
      return (ZonedDateTime) new ObjectInputStream(new ByteArrayInputStream(stream)).readObject();
    } catch (IOException | ClassNotFoundException e) {
      throw new SchemaException(
          "the current time-zone rules contradict %s. Let the JVM's serialization filter allow java.time.*"
              .formatted(text),
          e);
    }
  }

  private static byte[] serializeFields(OffsetDateTime time, ZoneId zone) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(bytes);
    output.writeByte(ZONED_DATE_TIME_TYPE);
    output.writeInt(time.getYear());
    output.writeByte(time.getMonthValue());
    output.writeByte(time.getDayOfMonth());
    output.writeByte(time.getHour());
    output.writeByte(time.getMinute());
    output.writeByte(time.getSecond());
    output.writeInt(time.getNano());
    output.writeByte(OFFSET_IN_SECONDS);
    output.writeInt(time.getOffset().getTotalSeconds());
    output.writeByte(ZONE_REGION_TYPE);
    output.writeUTF(zone.getId());
    return bytes.toByteArray();
  }

  private static byte[] createObjectStream(byte[] fields) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(bytes);
    output.writeShort(ObjectStreamConstants.STREAM_MAGIC);
    output.writeShort(ObjectStreamConstants.STREAM_VERSION);
    output.writeByte(ObjectStreamConstants.TC_OBJECT);
    output.writeByte(ObjectStreamConstants.TC_CLASSDESC);
    output.writeUTF(PROXY_CLASS);
    output.writeLong(PROXY_SERIAL_VERSION);
    output.writeByte(ObjectStreamConstants.SC_EXTERNALIZABLE | ObjectStreamConstants.SC_BLOCK_DATA);
    output.writeShort(0); // The number of serializable fields.
    output.writeByte(ObjectStreamConstants.TC_ENDBLOCKDATA);
    output.writeByte(ObjectStreamConstants.TC_NULL); // The superclass.
    output.writeByte(ObjectStreamConstants.TC_BLOCKDATALONG);
    output.writeInt(fields.length);
    output.write(fields);
    output.writeByte(ObjectStreamConstants.TC_ENDBLOCKDATA);
    return bytes.toByteArray();
  }
}
