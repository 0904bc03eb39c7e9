package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.MapHandle;
import dev.tidemark.objects.value.EntryValueCodec;
import dev.tidemark.objects.value.KeyCodec;
import java.math.BigInteger;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A changed type reads what was stored, or throws with the remedy. */
class SchemaMismatchTest {
  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  @StoredType(name = "Box")
  record LongBox(long value) {}

  @StoredType(name = "Box")
  record DoubleBox(double value) {}

  @StoredType(name = "Box")
  record OptionalBox(Optional<Long> value) {}

  @StoredType(name = "Box")
  record TextBox(String value) {}

  @StoredType(name = "Box")
  record BigIntegerBox(BigInteger value) {}

  @StoredType(name = "Box")
  record InstantBox(Instant value) {}

  @StoredType(name = "Box")
  record ListBox(List<String> value) {}

  @StoredType(name = "Box")
  record ReferenceBox(Ref<Object> value) {}

  @StoredType(name = "Box")
  record RenamedBox(long cents) {}

  @StoredType(name = "Box")
  record DefaultBox(@StoredField(defaultToEmpty = true) long cents) {}

  @StoredType(name = "Box", removedFields = "value")
  record ReplacedBox(long cents) {}

  @StoredType(name = "Box")
  record AliasBox(@StoredField(aliases = "value") long cents) {}

  @StoredType(name = "Box")
  record TwoFieldBox(long cents, long value) {}

  @StoredType(name = "Box")
  record StatusBox(Status value) {}

  @StoredType(name = "Box")
  record ActiveBox(Active value) {}

  @StoredType(name = "Box")
  record BannedBox(Banned value) {}

  @StoredType(name = "Box")
  record ClampedBox(long value) {
    ClampedBox {
      value = Math.clamp(value, 1, 100);
    }
  }

  @StoredType(name = "Box")
  record EmptyBox() {}

  enum Section {
    NEWS
  }

  enum Region {
    EAST
  }

  @StoredType(name = "Section")
  enum Department {
    NEWS
  }

  @StoredType(name = "Box")
  record SectionsBox(PersistentSortedSet<Section> value) {}

  @StoredType(name = "Box")
  record RegionsBox(PersistentSortedSet<Region> value) {}

  @StoredType(name = "Box")
  record DepartmentsBox(PersistentSortedSet<Department> value) {}

  @StoredType(name = "Box")
  record NamesBox(PersistentSortedSet<String> value) {}

  @StoredType(name = "Box")
  record NestedBox(Site value) {}

  sealed interface Status {}

  record Active(String changedBy) implements Status {}

  record Banned(String changedBy) implements Status {}

  interface Billing {
    record Account(String name) {}
  }

  interface Login {
    record Account(String name) {}
  }

  @StoredType(name = "Account")
  record MovedAccount(String name) {}

  record StoryKey(String section, String slug) {}

  @StoredType(name = "StoryKey")
  record ReorderedKey(String slug, String section) {}

  @StoredType(name = "Site")
  record Site(PersistentSortedSet<StoryKey> keys) {}

  @StoredType(name = "Site")
  record ReorderedSite(PersistentSortedSet<ReorderedKey> keys) {}

  @StoredType(name = "Links")
  record LinkSet(PersistentSortedSet<Ref<Object>> links) {}

  @StoredType(name = "Links")
  record LinkMap(PersistentSortedMap<Ref<Object>, Ref<Object>> links) {}

  @StoredType(name = "Links")
  record OptionalLinkMap(PersistentSortedMap<Ref<Object>, Optional<Ref<Object>>> links) {}

  static Stream<Arguments> listRefusedReads() {
    return Stream.of(
        Arguments.of(new OptionalBox(Optional.empty()), LongBox.class, "a primitive cannot hold"),
        Arguments.of(
            new LongBox(500), ClampedBox.class, "changes the stored value of ClampedBox.value"),
        Arguments.of(
            new NamesBox(createHandle(String.class)), NestedBox.class, "is a sorted collection"),
        Arguments.of(
            new SectionsBox(createHandle(Section.class)), RegionsBox.class, "type Section"),
        Arguments.of(new SectionsBox(createHandle(Section.class)), NamesBox.class, "type Section"),
        Arguments.of(new NamesBox(createHandle(String.class)), SectionsBox.class, "type String"),
        Arguments.of(new TextBox(null), ListBox.class, "differs from an empty collection"),
        Arguments.of(new LongBox((1L << 53) + 1), DoubleBox.class, "no exact double"),
        Arguments.of(new LongBox(Long.MAX_VALUE), DoubleBox.class, "no exact double"),
        Arguments.of(new ReferenceBox(new Ref<>(5)), LongBox.class, "found a reference"),
        Arguments.of(new TextBox("007"), BigIntegerBox.class, "would become \"7\""),
        Arguments.of(new LongBox(500), RenamedBox.class, "@StoredField(name = \"value\")"),
        Arguments.of(new TwoFieldBox(1, 2), AliasBox.class, "different stored values"),
        Arguments.of(new StatusBox(new Banned("a")), ActiveBox.class, "type Banned, not Active"),
        Arguments.of(new BannedBox(new Banned("a")), ActiveBox.class, "the type Active"),
        Arguments.of(new Billing.Account("a"), Login.Account.class, "name = \"Account\""));
  }

  static Stream<Arguments> listExactReads() {
    return Stream.of(
        Arguments.of(new LongBox(1L << 53), new DoubleBox(0x1p53)),
        Arguments.of(new OptionalBox(Optional.of(5L)), new LongBox(5)),
        Arguments.of(new LongBox(50), new ClampedBox(50)),
        Arguments.of(new EmptyBox(), new ClampedBox(1)),
        Arguments.of(
            new SectionsBox(createHandle(Section.class)),
            new DepartmentsBox(createHandle(Department.class))),
        Arguments.of(new TextBox("7"), new BigIntegerBox(BigInteger.valueOf(7))),
        Arguments.of(new TextBox("text"), new RenamedBox(0)),
        Arguments.of(new LongBox(500), new DefaultBox(0)),
        Arguments.of(new LongBox(500), new ReplacedBox(0)),
        Arguments.of(new LongBox(500), new AliasBox(500)),
        Arguments.of(new TwoFieldBox(2, 2), new AliasBox(2)),
        Arguments.of(new StatusBox(new Active("a")), new ActiveBox(new Active("a"))),
        Arguments.of(new BannedBox(new Banned("a")), new StatusBox(new Banned("a"))),
        Arguments.of(new Billing.Account("a"), new MovedAccount("a")),
        Arguments.of(new MovedAccount("a"), new Billing.Account("a")));
  }

  @ParameterizedTest
  @MethodSource("listRefusedReads")
  void inexactReadIsRefused(Object written, Class<?> readerType, String expectedMessage) {
    byte[] data = encodeObject(written);
    assertThatThrownBy(() -> decodeObject(data, readerType))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @MethodSource("listExactReads")
  void exactReadSucceeds(Object written, Object expected) {
    assertThat(decodeObject(encodeObject(written), expected.getClass())).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2020-01-01t00:00:00Z",
        "2020-01-01T00:00:00z",
        "2020-01-01T24:00:00Z",
        "2020-01-01T23:59:60Z",
        "2020-01-01T00:00:00.000Z",
        "2020-01-01T00:00:00.5Z",
        "2020-01-01T00:00:00.500000Z",
        "2020-01-01T00:00:00.000001+01:00"
      })
  void otherTextOfAnInstantIsRefused(String text) {
    assertThatThrownBy(() -> decodeObject(encodeObject(new TextBox(text)), InstantBox.class))
        .hasMessageContaining("would become");
  }

  @Test
  void firstFormatIsReadOnlyWithAssumedTypes() {
    // [1, "Box", {"value": null}]
    byte[] nullBox = HexFormat.of().parseHex("d9d9f7830163426f78bf6576616c7565f6ff");
    assertThat(decodeAssumingType(nullBox, ListBox.class)).isEqualTo(new ListBox(List.of()));
    assertThatThrownBy(() -> decodeAssumingType(nullBox, LongBox.class))
        .hasMessageContaining("a primitive cannot hold");
    // [1, "Account", {"name": "a"}]
    byte[] account = HexFormat.of().parseHex("d9d9f78301674163636f756e74bf646e616d656161ff");
    assertThatThrownBy(() -> decodeObject(account, Login.Account.class))
        .hasMessageContaining("migrateTypes");
    assertThat(decodeAssumingType(account, Login.Account.class)).isEqualTo(new Login.Account("a"));
  }

  @Test
  void reorderedKeyComponentsAreRefused() {
    Ref<Site> site =
        SERVER
            .openDatabase(Site.class)
            .run(tx -> tx.create(new Site(PersistentSortedSet.create(tx, StoryKey.class))));
    assertThatThrownBy(() -> SERVER.openDatabase(ReorderedSite.class).read(tx -> tx.get(site)))
        .hasMessageContainingAll("stored keys have section", "has slug");
  }

  @Test
  void setAndMapAreNotReadAsEachOther() {
    ObjectDatabase setCode = SERVER.openDatabase(LinkSet.class);
    ObjectDatabase mapCode = ObjectDatabase.open(setCode.getClient(), LinkMap.class);
    Ref<LinkSet> set =
        setCode.run(tx -> tx.create(new LinkSet(PersistentSortedSet.createOfReferences(tx))));
    Ref<LinkMap> map = new Ref<>(set.oid());
    Ref<Object> key = new Ref<>(set.oid());
    setCode.run(tx -> tx.get(set).links().add(tx, key));
    assertThatThrownBy(() -> mapCode.read(tx -> tx.get(map).links().get(tx, key)))
        .hasMessageContaining("not a reference");
    setCode.run(tx -> tx.get(set).links().remove(tx, key));
    assertThatThrownBy(() -> mapCode.run(tx -> tx.get(map).links().put(tx, key, key)))
        .hasMessageContaining("stored value kind is \"none\"");
  }

  @Test
  void referenceValueCanBecomeOptional() {
    ObjectDatabase oldCode = SERVER.openDatabase(LinkMap.class);
    ObjectDatabase newCode = ObjectDatabase.open(oldCode.getClient(), OptionalLinkMap.class);
    @SuppressWarnings("unchecked")
    Class<Ref<Object>> keyType = (Class<Ref<Object>>) (Class<?>) Ref.class;
    Ref<LinkMap> map =
        oldCode.run(tx -> tx.create(new LinkMap(PersistentSortedMap.createIndex(tx, keyType))));
    Ref<Object> key = new Ref<>(map.oid());
    var oldLinks = oldCode.read(tx -> tx.get(map)).links();
    var newLinks = newCode.read(tx -> tx.get(new Ref<OptionalLinkMap>(map.oid()))).links();
    oldCode.run(tx -> oldLinks.put(tx, key, key));
    assertThat(newCode.run(tx -> newLinks.put(tx, key, Optional.of(key))).orElseThrow())
        .contains(key);
    assertThat(oldCode.read(tx -> oldLinks.get(tx, key)).orElseThrow()).isEqualTo(key);
    newCode.run(tx -> newLinks.put(tx, key, Optional.empty()));
    assertThatThrownBy(() -> oldCode.read(tx -> oldLinks.get(tx, key)))
        .isInstanceOf(SchemaException.class);
  }

  private static <K> PersistentSortedSet<K> createHandle(Class<K> keyType) {
    return new PersistentSortedSet<>(
        new PersistentSortedMap<>(
            new MapHandle(5, 4096), KeyCodec.create(keyType), EntryValueCodec.NONE));
  }

  private static byte[] encodeObject(Object value) {
    return new ObjectCodec(List.of(value.getClass())).encodeObject(value, null).data();
  }

  private static Object decodeAssumingType(byte[] data, Class<?> type) {
    return new ObjectCodec(List.of(type)).assumeDeclaredTypes().decodeObject(1, data).value();
  }

  private static Object decodeObject(byte[] data, Class<?> type) {
    return new ObjectCodec(List.of(type)).decodeObject(1, data).value();
  }
}
