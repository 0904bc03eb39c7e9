package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.objects.codec.Encoded;
import dev.tidemark.objects.schema.TypeIdentity;
import dev.tidemark.objects.value.Decoded;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import tools.jackson.dataformat.cbor.CBORMapper;

/** Two code versions exchange the bytes of one object. */
class SchemaEvolutionTest {
  @StoredType(name = "Story")
  record OldStory(
      String title,
      OldByline byline,
      List<OldByline> credits,
      Map<String, OldByline> roles,
      int legacyScore) {
    OldStory withByline(OldByline newByline) {
      return new OldStory(title, newByline, credits, roles, legacyScore);
    }

    OldStory withCredits(List<OldByline> newCredits) {
      return new OldStory(title, byline, newCredits, roles, legacyScore);
    }
  }

  @StoredType(name = "Byline")
  record OldByline(String name) {}

  @StoredType(name = "Story", removedFields = "legacyScore")
  record NewStory(
      @StoredField(name = "title") String headline,
      NewByline byline,
      List<NewByline> credits,
      Map<String, NewByline> roles,
      @StoredField(defaultValue = "DRAFT") Status status,
      List<Ref<NewStory>> related,
      Optional<Double> rating) {}

  @StoredType(name = "Byline")
  record NewByline(String name, Ref<NewStory> profile) {}

  enum Status {
    DRAFT,
    LIVE
  }

  @StoredType(aliases = "Story")
  record Report(@StoredField(aliases = "title") String heading, long legacyScore) {}

  sealed interface Block {}

  record Paragraph(String text) implements Block {}

  record Figure(Bytes image, List<Block> caption) implements Block {}

  record Document(
      List<Block> blocks,
      Set<UUID> ids,
      Map<Integer, Optional<Long>> numbers,
      Instant time,
      LocalDate date,
      Duration duration,
      BigDecimal price,
      boolean flag,
      double ratio,
      Boolean unset) {}

  record WithArray(byte[] data) {}

  record WithBadDefault(@StoredField(defaultValue = "many") int count) {}

  @StoredType(name = "Story")
  record NumericStory(int title) {}

  private static final ObjectCodec OLD = new ObjectCodec(List.of(OldStory.class));
  private static final ObjectCodec NEW = new ObjectCodec(List.of(NewStory.class));
  private static final NewByline ANN = new NewByline("Ann", new Ref<>(11));
  private static final NewByline BOB = new NewByline("Bob", new Ref<>(12));
  private static final NewStory STORY =
      new NewStory(
          "Tide",
          ANN,
          List.of(ANN, BOB),
          Map.of("photo", BOB),
          Status.LIVE,
          List.of(new Ref<>(7), new Ref<>(1L << 35)),
          Optional.of(0.1));

  @Test
  void everySupportedTypeRoundTrips() {
    ObjectCodec codec = new ObjectCodec(List.of(Document.class));
    Document document =
        new Document(
            List.of(
                new Paragraph("é😀".repeat(9000)),
                new Figure(Bytes.copyOf(new byte[] {1, -1}), List.of(new Paragraph("")))),
            Set.of(new UUID(1, -2)),
            Map.of(-1, Optional.of(Long.MIN_VALUE), 2, Optional.empty()),
            Instant.ofEpochSecond(5, 6),
            LocalDate.of(2020, 2, 29),
            Duration.ofNanos(7),
            new BigDecimal("1.10"),
            true,
            0.1,
            null);
    assertThat(codec.decodeObject(1, codec.encodeObject(document, null).data()).value())
        .isEqualTo(document);
  }

  @Test
  void genericCborReaderShowsTypeAndFieldNames() {
    byte[] data =
        OLD.encodeObject(new OldStory("Tide", new OldByline("Ann"), List.of(), Map.of(), 3), null)
            .data();
    assertThat(new CBORMapper().readTree(data).toString())
        .isEqualTo(
            "[2,\"Story\",{\"title\":\"Tide\",\"byline\":{\"@\":%s,\"name\":\"Ann\"},\"credits\":[],\"roles\":[],\"legacyScore\":3}]"
                .formatted(TypeIdentity.getInstance(OldByline.class).id));
  }

  @Test
  void newCodeFillsDefaultsAndDropsOnlyRemovedFields() {
    byte[] data =
        OLD.encodeObject(new OldStory("Tide", new OldByline("Ann"), List.of(), Map.of(), 3), null)
            .data();
    Decoded decoded = NEW.decodeObject(1, data);
    assertThat(decoded.value())
        .isEqualTo(
            new NewStory(
                "Tide",
                new NewByline("Ann", null),
                List.of(),
                Map.of(),
                Status.DRAFT,
                List.of(),
                Optional.empty()));
    OldStory rewritten =
        (OldStory) OLD.decodeObject(1, NEW.encodeObject(decoded.value(), decoded).data()).value();
    assertThat(rewritten.legacyScore()).isZero();
    assertThat(rewritten.title()).isEqualTo("Tide");
  }

  @Test
  void aliasesReadRenamedTypesAndFields() {
    byte[] data = OLD.encodeObject(new OldStory("Tide", null, List.of(), Map.of(), 3), null).data();
    assertThat(new ObjectCodec(List.of(Report.class)).decodeObject(1, data).value())
        .isEqualTo(new Report("Tide", 3));
  }

  @Test
  void oldCodeKeepsNewerFieldsAndTheirReferences() {
    Encoded rewritten =
        rewriteWithOldCode(
            old ->
                new OldStory(
                    "Ebb",
                    UnknownFields.copyFields(old.byline(), new OldByline("Anne")),
                    old.credits().reversed(),
                    Map.of(
                        "photo",
                        UnknownFields.copyFields(old.roles().get("photo"), new OldByline("Rob"))),
                    1));
    assertThat(NEW.decodeObject(1, rewritten.data()).value())
        .isEqualTo(
            new NewStory(
                "Ebb",
                new NewByline("Anne", ANN.profile()),
                List.of(BOB, ANN),
                Map.of("photo", new NewByline("Rob", BOB.profile())),
                Status.LIVE,
                STORY.related(),
                STORY.rating()));
    assertThat(rewritten.referencedOids()).containsExactlyInAnyOrder(11, 11, 12, 12, 7, 1L << 35);
  }

  @Test
  void newerFieldsFollowAMovedRecord() {
    Encoded rewritten = rewriteWithOldCode(old -> old.withByline(old.credits().getLast()));
    assertThat(((NewStory) NEW.decodeObject(1, rewritten.data()).value()).byline()).isEqualTo(BOB);
  }

  @Test
  void oldCodeMayAddOrRemoveListElements() {
    Encoded shorter = rewriteWithOldCode(old -> old.withCredits(old.credits().subList(1, 2)));
    assertThat(((NewStory) NEW.decodeObject(1, shorter.data()).value()).credits())
        .containsExactly(BOB);
    Encoded longer =
        rewriteWithOldCode(
            old ->
                old.withCredits(
                    List.of(
                        UnknownFields.clearFields(new OldByline("Cy")),
                        old.credits().get(0),
                        old.credits().get(1))));
    assertThat(((NewStory) NEW.decodeObject(1, longer.data()).value()).credits())
        .containsExactly(new NewByline("Cy", null), ANN, BOB);
  }

  @Test
  void replacingAListElementWithNewerFieldsIsRefused() {
    assertThatThrownBy(
            () ->
                rewriteWithOldCode(
                    old -> old.withCredits(List.of(new OldByline("Anne"), old.credits().get(1)))))
        .isInstanceOf(SchemaException.class)
        .hasMessageContainingAll("[profile]", "OldByline");
  }

  @Test
  void mismatchesAreRefusedByName() {
    byte[] data = NEW.encodeObject(STORY, null).data();
    assertThatThrownBy(() -> new ObjectCodec(List.of()).decodeObject(9, data))
        .hasMessageContainingAll("object 9", "Story is not registered");
    assertThatThrownBy(() -> OLD.encodeObject(STORY, null))
        .hasMessageContaining("NewStory is not registered");
    assertThatThrownBy(() -> new ObjectCodec(List.of(NumericStory.class)).decodeObject(9, data))
        .hasMessageContaining("NumericStory.title");
    assertThatThrownBy(() -> new ObjectCodec(List.of(OldStory.class, NewStory.class)))
        .hasMessageContaining("same stored name Story");
    assertThatThrownBy(() -> new ObjectCodec(List.of(WithArray.class)))
        .hasMessageContaining("WithArray.data: byte[] cannot be stored");
    assertThatThrownBy(() -> new ObjectCodec(List.of(WithBadDefault.class)))
        .hasMessageContainingAll("WithBadDefault.count", "many");
  }

  @Test
  void everyTruncationIsRefused() {
    byte[] data = NEW.encodeObject(STORY, null).data();
    for (int length = 0; length < data.length; length++) {
      byte[] truncated = Arrays.copyOf(data, length);
      assertThatThrownBy(() -> OLD.decodeObject(1, truncated)).isInstanceOf(SchemaException.class);
    }
  }

  private static Encoded rewriteWithOldCode(UnaryOperator<OldStory> change) {
    Decoded decoded = OLD.decodeObject(1, NEW.encodeObject(STORY, null).data());
    return OLD.encodeObject(change.apply((OldStory) decoded.value()), decoded);
  }
}
