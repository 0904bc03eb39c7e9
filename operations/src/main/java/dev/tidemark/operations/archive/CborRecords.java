package dev.tidemark.operations.archive;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.Failures;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.Objects;
import java.util.Optional;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.StreamSupport;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.SequenceWriter;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.dataformat.cbor.CBORMapper;

/** Reads and writes CBOR sequences (RFC 8742). */
public final class CborRecords {
  static final JsonSetter.Value REJECT_NULLS =
      JsonSetter.Value.forValueNulls(Nulls.FAIL, Nulls.FAIL);

  private static final CBORMapper CBOR =
      CBORMapper.builder()
          .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
          .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
          .disable(StreamWriteFeature.FLUSH_PASSED_TO_STREAM)
          .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .changeDefaultNullHandling(_ -> REJECT_NULLS)
          .build();

  private CborRecords() {}

  /**
   * Writes the records that {@code producer} passes to its argument. Leaves {@code output} open.
   */
  public static <R> void writeRecords(OutputStream output, Consumer<Consumer<R>> producer) {
    try (SequenceWriter writer = CBOR.writer().writeValues(output)) {
      producer.accept(writer::write);
    } catch (JacksonException failure) {
      throw Objects.requireNonNullElse(Failures.classify(failure), failure);
    }
  }

  /** {@code damageErrors} creates the failure for malformed input, from the reason. */
  public static <R> void readRecords(
      InputStream input,
      Class<R> type,
      Consumer<Iterator<R>> consumer,
      Function<String, CommandException> damageErrors) {
    try (MappingIterator<R> records = CBOR.readerFor(type).readValues(input)) {
      consumer.accept(
          StreamSupport.stream(Spliterators.spliteratorUnknownSize(records, 0), false)
              .map(
                  record ->
                      Optional.ofNullable(record)
                          .orElseThrow(() -> damageErrors.apply("a record is null")))
              .iterator());
    } catch (JacksonException invalid) {
      throw invalid.getCause() instanceof CommandException inputFailure
          ? inputFailure
          : damageErrors.apply(invalid.getOriginalMessage());
    }
  }
}
