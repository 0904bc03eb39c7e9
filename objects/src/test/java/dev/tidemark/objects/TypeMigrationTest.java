package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.References;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.ObjectDatabase.Action;
import dev.tidemark.objects.codec.Cbor;
import dev.tidemark.objects.schema.TypeIdentity;
import dev.tidemark.objects.value.EntryValueCodec;
import dev.tidemark.objects.value.ObjectHeader;
import dev.tidemark.objects.value.RecordChanges;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.core.JsonToken;
import tools.jackson.dataformat.cbor.CBORGenerator;
import tools.jackson.dataformat.cbor.CBORParser;

/** Data without its types is refused until the migration has stored them. */
class TypeMigrationTest {
  record Active(String changedBy) {}

  record Banned(String changedBy) {}

  @StoredType(name = "User")
  record User(Active status, String note) {}

  @StoredType(name = "User")
  record BannedUser(Banned status, String note) {}

  @StoredType(name = "User")
  record UserWithNotes(Active status, List<String> note) {}

  @StoredType(name = "User")
  record UserWithoutStatus(String note) {}

  record Edge(int source, int target) {}

  @StoredType(name = "Edge")
  record ReorderedEdge(int target, int source) {}

  record Graph(PersistentSortedMap<Edge, Active> edges) {}

  @StoredType(name = "Graph")
  record ReorderedGraph(PersistentSortedMap<ReorderedEdge, Active> edges) {}

  @StoredType(name = "Graph")
  record SetGraph(PersistentSortedSet<Edge> edges) {}

  record Folder(Ref<User> owner, Optional<PersistentSortedMap<Ref<User>, Folder>> children) {}

  enum Section {
    NEWS
  }

  enum Region {
    EAST
  }

  @StoredType(name = "Site")
  record Sections(PersistentSortedSet<Section> keys) {}

  @StoredType(name = "Site")
  record Regions(PersistentSortedSet<Region> keys) {}

  @StoredType(name = "Site")
  record Names(PersistentSortedSet<String> keys) {}

  record Edition(String name, PersistentSortedSet<Section> sections) {}

  private static final User USER = new User(new Active("ann"), null);
  private static final Edge EDGE = new Edge(1, 2);

  @TempDir Path directory;
  private EmbeddedServer server;
  private TidemarkClient client;
  private ObjectDatabase database;

  @BeforeEach
  void startServer() {
    server = EmbeddedServer.start(directory, Map.of());
    client = server.createClientBuilder().connect();
    database = ObjectDatabase.open(client, User.class, Graph.class, Folder.class, Sections.class);
  }

  @AfterEach
  void closeServer() {
    client.close();
    server.close();
  }

  @Test
  void nestedRecordAndNullAreReadOnlyAsTheMigratedTypes() {
    long oid = createUntyped(USER);
    long tidBeforeMigration = database.planScan().snapshotTid();
    for (Class<?> type : List.of(User.class, BannedUser.class, UserWithNotes.class)) {
      assertThatThrownBy(() -> readAs(type, oid)).hasMessageContaining("migrateTypes");
    }

    assertRewrites(database.migrateTypes(), 1);

    assertThat(readAs(User.class, oid)).isEqualTo(USER);
    assertThatThrownBy(() -> readAs(BannedUser.class, oid)).hasMessageContaining("type Banned");
    assertThatThrownBy(() -> readAs(UserWithNotes.class, oid))
        .hasMessageContaining("differs from an empty collection");
    try (ObjectSnapshot earlier = database.assumeDeclaredTypes().beginAt(tidBeforeMigration)) {
      assertThat(earlier.get(new Ref<User>(oid))).isEqualTo(USER);
    }
    assertRewrites(database.migrateTypes(), 0);
  }

  @Test
  void nullCollectionBecomesEmpty() {
    long oid = createUntyped(USER);
    assertRewrites(ObjectDatabase.open(client, UserWithNotes.class).migrateTypes(), 1);
    assertThat(readAs(UserWithNotes.class, oid))
        .isEqualTo(new UserWithNotes(USER.status(), List.of()));
  }

  @Test
  void unknownFieldStaysUntypedUntilCodeThatDeclaresItMigrates() {
    long oid = createUntyped(USER);
    assertRewrites(ObjectDatabase.open(client, UserWithoutStatus.class).migrateTypes(), 1);
    assertThatThrownBy(() -> readAs(BannedUser.class, oid))
        .hasMessageContainingAll("a nested record", "migrateTypes");
    assertRewrites(database.migrateTypes(), 1);
    assertThat(readAs(User.class, oid)).isEqualTo(USER);
  }

  @Test
  void collectionGetsItsKeyNamesAndValueKind() {
    long oid = createUntypedGraph(4096, Map.of(EDGE, USER.status()));
    assertThatThrownBy(() -> readAs(ReorderedGraph.class, oid))
        .hasMessageContaining("migrateTypes");
    assertThat(ObjectDatabase.open(client, SetGraph.class).migrateTypes().failures())
        .singleElement()
        .asString()
        .contains("object " + oid, "PersistentSortedMap");

    assertRewrites(database.migrateTypes(), 2);

    assertThat(listEdges(oid)).containsExactly(Map.entry(EDGE, USER.status()));
    assertThatThrownBy(() -> readAs(ReorderedGraph.class, oid))
        .hasMessageContaining("stored keys have source");
    assertRefused(
        tx -> readAs(SetGraph.class, oid).edges().removeAll(tx, List.of(EDGE)), "value kind");
  }

  @Test
  void handleWithoutValueKindIsRefusedInARewrittenObject() {
    // [2, "Graph", {"edges": {"root": 39(1), "maxNodeBytes": 4096, "key": "integer,integer"}}]
    byte[] graph =
        HexFormat.of()
            .parseHex(
                "d9d9f78302654772617068bf656564676573bf64726f6f74d827016c6d61784e6f64654279746573"
                    + "191000636b65796f696e74656765722c696e7465676572ffff");
    assertThatThrownBy(() -> database.codec.decodeObject(2, graph))
        .hasMessageContainingAll("a sorted collection", "migrateTypes");
  }

  @Test
  void secondCallMigratesTheEntriesThatAnInterruptedOneLeft() {
    List<Map.Entry<Edge, Active>> edges =
        IntStream.range(0, 2500)
            .mapToObj(index -> Map.entry(new Edge(index, 0), new Active("user " + index)))
            .toList();
    Graph graph =
        database.run(
            tx ->
                new Graph(
                    PersistentSortedMap.create(tx, Edge.class, Active.class)
                        .buildFromSorted(tx, edges.stream())));
    long oid = database.run(tx -> tx.create(graph)).oid();
    removeTypes(graph.edges());
    assertThatThrownBy(() -> listEdges(oid)).hasMessageContaining("migrateTypes");
    assertRewrites(database.migrateTypes(), edges.size());
    assertThat(listEdges(oid)).isEqualTo(edges);
  }

  @Test
  void partsOfAScanCoverEveryObjectOnce() {
    List<Ref<User>> users =
        database.run(tx -> IntStream.range(0, 5000).mapToObj(_ -> tx.create(USER)).toList());
    removeTypes(users.stream().mapToLong(Ref::oid).toArray());
    assertThat(
            database.planScan().split(2).stream()
                .mapToLong(part -> database.migrateTypes(part).rewrittenCount())
                .sum())
        .isEqualTo(users.size());
    assertThat(database.<List<User>>read(tx -> tx.getAll(users))).containsOnly(USER);
  }

  @Test
  @SuppressWarnings("unchecked")
  void nestedAndCyclicMapsKeepTheirDanglingReferences() {
    Class<Ref<User>> keyType = (Class<Ref<User>>) (Class<?>) Ref.class;
    List<Ref<User>> users = database.run(tx -> List.of(tx.create(USER), tx.create(USER)));
    Ref<User> key = users.getFirst();
    List<Folder> folders =
        database.run(
            tx ->
                IntStream.range(0, 2)
                    .mapToObj(_ -> PersistentSortedMap.create(tx, keyType, Folder.class))
                    .map(map -> new Folder(users.getLast(), Optional.of(map)))
                    .toList());
    var outer = folders.getFirst().children().orElseThrow();
    var inner = folders.getLast().children().orElseThrow();
    database.run(tx -> outer.put(tx, key, folders.getLast()));
    database.run(tx -> inner.put(tx, key, folders.getFirst()));
    long oid = createUntyped(folders.getFirst());
    List.of(outer, inner).forEach(this::removeTypes);
    database.execute(tx -> users.forEach(tx::delete));

    assertRewrites(database.migrateTypes(), 3);

    assertThat(readAs(Folder.class, oid)).isEqualTo(folders.getFirst());
    try (ObjectSnapshot snapshot = database.begin()) {
      assertThat(inner.get(snapshot, key)).contains(folders.getFirst());
      assertThat(snapshot.openMap(inner.handle).findEntry(inner.encodeKey(key)).referencedOids())
          .containsExactly(users.getLast().oid(), outer.handle.rootOid(), key.oid());
    }
  }

  @Test
  void handleOfADeletedMapIsMigrated() {
    long oid = createUntypedGraph(4096, Map.of());
    database.assumeDeclaredTypes().run(tx -> tx.get(new Ref<Graph>(oid)).edges().delete(tx));
    assertRewrites(database.migrateTypes(), 1);
  }

  @Test
  void entryWithoutRoomForItsTypeIsReportedAndStaysReadableThroughTheView() {
    long oid = createUntypedGraph(256, Map.of(EDGE, USER.status()));
    var edges = database.assumeDeclaredTypes().read(tx -> tx.get(new Ref<Graph>(oid))).edges();
    Edge largeKey = new Edge(0, 0);
    Active large = new Active("x".repeat(38));
    byte[] value =
        removeTypes(
            EntryValueCodec.create(Active.class)
                .encode(large, new RecordChanges(null, 0, false))
                .data());
    database.execute(
        tx ->
            tx.openMap(edges.handle)
                .put(new TreeEntry(edges.encodeKey(largeKey), value, new long[0])));

    MigrationReport report = database.migrateTypes();

    assertThat(report.rewrittenCount()).isEqualTo(2);
    assertThat(report.failureCount()).isEqualTo(1);
    assertThat(report.failures().getFirst()).contains("collection " + edges.handle.rootOid());
    assertThat(database.<Optional<Active>>read(tx -> edges.get(tx, EDGE))).contains(USER.status());
    assertRefused(tx -> edges.get(tx, largeKey), "migrateTypes");
    assertThat(
            database.assumeDeclaredTypes().<Optional<Active>>run(tx -> edges.remove(tx, largeKey)))
        .contains(large);
    assertRewrites(database.migrateTypes(), 0);
  }

  @Test
  void damagedObjectAndMapAreReportedAndAllOtherObjectsAreMigrated() throws IOException {
    Active damaged = new Active("q7x2k9w4z1v8");
    long firstOid = createUntyped(USER);
    long damagedOid = createUntyped(new User(damaged, null));
    long graphOid =
        createUntypedGraph(
            256,
            IntStream.range(0, 200)
                .boxed()
                .collect(
                    Collectors.toMap(
                        index -> new Edge(index, 0),
                        index -> index == 100 ? damaged : USER.status())));
    long intactGraphOid = createUntypedGraph(256, Map.of(EDGE, USER.status()));
    long lastOid = createUntyped(USER);
    server.getServer().getCore().takeCheckpoint();
    closeServer();
    SegmentDamage.overwriteText(directory, damaged.changedBy());
    startServer();

    MigrationReport report = database.migrateTypes();

    long rootOid = readAs(Graph.class, graphOid).edges().handle.rootOid();
    assertThat(report.failureCount()).as("the object and the map").isEqualTo(2);
    assertThat(report.failures().getFirst()).contains("object " + damagedOid, "DAMAGED_RECORD");
    assertThat(report.failures().getLast()).contains("collection " + rootOid, "DAMAGED_RECORD");
    assertThat(readAs(User.class, firstOid)).isEqualTo(USER);
    assertThat(readAs(User.class, lastOid)).isEqualTo(USER);
    assertThat(listEdges(intactGraphOid)).containsExactly(Map.entry(EDGE, USER.status()));
  }

  @Test
  void unregisteredTypeIsReported() {
    long oid = createUntyped(USER);
    assertThat(ObjectDatabase.open(client, Graph.class).migrateTypes().failures())
        .singleElement()
        .asString()
        .contains("object " + oid, "User is not registered");
  }

  @Test
  void handleWithoutEnumNameRefusesWritesUntilItIsMigrated() {
    long oid = createSetWithoutEnumName();
    ObjectDatabase regionCode = ObjectDatabase.open(client, Regions.class);
    regionCode.run(tx -> tx.update(new Ref<Regions>(oid), same -> same));
    assertRefused(tx -> readAs(Names.class, oid).keys().add(tx, "east"), "migrateTypes");
    assertRefused(tx -> readAs(Regions.class, oid).keys().add(tx, Region.EAST), "migrateTypes");
    assertThat(
            database.<Boolean>read(
                tx -> readAs(Sections.class, oid).keys().contains(tx, Section.NEWS)))
        .isTrue();
    assertThat(regionCode.migrateTypes().failures().getFirst()).contains("no constant NEWS");

    assertRewrites(database.migrateTypes(), 1);

    assertEnumIsNamed(oid);
  }

  @Test
  void memberKeepsItsIndexEntries() {
    Index<Edition, String, Void> byName =
        Index.declareUnique("byName", Edition.class, String.class, Edition::name);
    ObjectDatabase editionCode = ObjectDatabase.open(client, Edition.class);
    IndexedCollection<Edition> editions =
        editionCode.openCollection("editions", Edition.class, byName);
    Edition edition =
        new Edition("late", readAs(Sections.class, createSetWithoutEnumName()).keys());
    Ref<Edition> member = editionCode.run(tx -> editions.insert(tx, edition));

    assertRewrites(editionCode.migrateTypes(), 1);

    editionCode.execute(
        tx -> {
          assertThat(editions.select(tx, byName).equalTo("late").listValues())
              .containsExactly(edition);
          assertThat(tx.get(member).sections().add(tx, Section.NEWS)).isFalse();
        });
  }

  @Test
  void adoptKeyTypeNamesTheEnumOfOneHandle() {
    long oid = createSetWithoutEnumName();
    assertRefused(tx -> readAs(Regions.class, oid).keys().adoptKeyType(tx), "no constant NEWS");
    database.run(
        tx -> tx.update(new Ref<Sections>(oid), old -> new Sections(old.keys().adoptKeyType(tx))));
    assertEnumIsNamed(oid);
  }

  private void assertEnumIsNamed(long oid) {
    assertThatThrownBy(() -> readAs(Names.class, oid))
        .hasMessageContaining("the stored keys have the type Section");
    boolean isAdded = database.run(tx -> readAs(Sections.class, oid).keys().add(tx, Section.NEWS));
    assertThat(isAdded).isFalse();
  }

  private static void assertRewrites(MigrationReport report, long expectedCount) {
    assertThat(report).isEqualTo(new MigrationReport(expectedCount, 0, List.of()));
  }

  private void assertRefused(Action<ObjectTransaction> body, String expectedMessage) {
    assertThatThrownBy(() -> database.execute(body))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining(expectedMessage);
  }

  private <T> T readAs(Class<T> type, long oid) {
    return ObjectDatabase.open(client, type).read(tx -> tx.get(new Ref<T>(oid)));
  }

  private List<Map.Entry<Edge, Active>> listEdges(long graphOid) {
    return database.read(
        tx -> tx.get(new Ref<Graph>(graphOid)).edges().select(tx).stream().toList());
  }

  /** Stores the handle as version 0.2 does. */
  private long createSetWithoutEnumName() {
    var map =
        database.run(
            tx ->
                PersistentSortedSet.create(tx, Section.class)
                    .addAll(tx, List.of(Section.NEWS))
                    .map);
    PersistentSortedSet<Section> unnamed =
        new PersistentSortedSet<>(
            new PersistentSortedMap<>(map.handle, map.keyCodec, EntryValueCodec.NONE, null, false));
    return database.run(tx -> tx.create(new Sections(unnamed))).oid();
  }

  private long createUntypedGraph(int maxNodeBytes, Map<Edge, Active> entries) {
    var edges =
        database.run(
            tx ->
                PersistentSortedMap.create(tx, Edge.class, Active.class, maxNodeBytes)
                    .putAll(tx, entries));
    removeTypes(edges);
    return createUntyped(new Graph(edges));
  }

  private long createUntyped(Object value) {
    long oid = database.run(tx -> tx.create(value)).oid();
    removeTypes(new long[] {oid});
    return oid;
  }

  private void removeTypes(long[] oids) {
    client.run(
        tx -> {
          for (var version : tx.loadVersions(oids)) {
            byte[] data = removeTypes(version.data());
            // The header stays, and its array keeps its definite length.
            byte[] tagged = Arrays.copyOf(version.data(), data.length + 2);
            System.arraycopy(data, 1, tagged, 4, data.length - 2);
            tagged[4] = ObjectHeader.FIRST_FORMAT_VERSION;
            tx.store(version.oid(), tagged, References.of(version.referencedOids()));
          }
          return true;
        });
  }

  private void removeTypes(PersistentSortedMap<?, ?> map) {
    database.execute(
        tx -> {
          var writer = tx.openMap(map.handle);
          for (TreeEntry entry :
              EntryStreams.streamCursor(writer.openCursor(KeyInterval.ALL, false)).toList()) {
            writer.put(
                new TreeEntry(entry.key(), removeTypes(entry.value()), entry.referencedOids()));
          }
        });
  }

  /** Omits what version 0.1 did not write, and every tag but that of references. */
  private static byte[] removeTypes(byte[] cbor) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (CBORParser parser = Cbor.createParser(cbor);
        CBORGenerator generator = Cbor.createGenerator(output)) {
      for (JsonToken token; (token = parser.nextToken()) != null; ) {
        if (token == JsonToken.PROPERTY_NAME
            && List.of(TypeIdentity.ID_FIELD, "keyType", "value").contains(parser.currentName())) {
          parser.nextToken();
          parser.skipChildren();
          continue;
        }
        if (token.isNumeric() && parser.getCurrentTag() == Cbor.REFERENCE_TAG) {
          generator.writeTag(Cbor.REFERENCE_TAG);
        }
        generator.copyCurrentEventExact(parser);
      }
    }
    return output.toByteArray();
  }
}
