package dev.tidemark.objects.evolution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.Index;
import dev.tidemark.objects.IndexedCollection;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.ObjectSnapshot;
import dev.tidemark.objects.ObjectTransaction;
import dev.tidemark.objects.Ref;
import dev.tidemark.objects.SchemaException;
import dev.tidemark.objects.UnknownFields;
import dev.tidemark.testkit.EmbeddedServer;
import java.lang.reflect.Constructor;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * For generated pairs of record versions: one builds an index, and the other declares it. Either
 * {@code openCollection} refuses, or each member is listed under the key that the Java function
 * gives for the decoded member.
 */
class IndexEvolutionPropertyTest {
  private static final int APPLICATION_COUNT = 30;

  /** With the first, which lacks the indexed field. */
  private static final int VERSION_COUNT = 4;

  private record Deployment<T, K>(
      IndexedVersion<T, K> version, ObjectDatabase database, String source) {}

  private final Random random = new Random(1);
  private int collectionCount;
  private int comparedKeyCount;
  private int acceptedPairCount;
  private int refusedPairCount;

  @Test
  void acceptedDeclarationGivesTheKeysOfItsJavaFunction(@TempDir Path outputDirectory)
      throws Exception {
    List<String> sources = new ArrayList<>();
    for (int count = 0; count < APPLICATION_COUNT; count++) {
      IndexedVersionGenerator generator = new IndexedVersionGenerator(random);
      sources.add(generator.generateFirstVersion("Version" + sources.size()));
      while (sources.size() % VERSION_COUNT != 0) {
        sources.add(generator.generateVersion("Version" + sources.size()));
      }
    }
    ClassLoader loader = CodeVersion.compileSources(sources, outputDirectory);
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient client = server.createClientBuilder().connect()) {
      List<Deployment<?, ?>> deployments = new ArrayList<>();
      for (int number = 0; number < sources.size(); number++) {
        Constructor<?> constructor = loader.loadClass("Version" + number).getDeclaredConstructor();
        constructor.setAccessible(true);
        IndexedVersion<?, ?> version = (IndexedVersion<?, ?>) constructor.newInstance();
        deployments.add(
            new Deployment<>(
                version,
                ObjectDatabase.open(client, version.getMemberType()),
                sources.get(number)));
        if (deployments.size() == VERSION_COUNT) {
          checkAllPairs(deployments);
          deployments.clear();
        }
      }
    }
    assertThat(List.of(acceptedPairCount, refusedPairCount))
        .allMatch(count -> count >= APPLICATION_COUNT);
    assertThat(comparedKeyCount).isGreaterThan(10 * APPLICATION_COUNT);
  }

  private void checkAllPairs(List<Deployment<?, ?>> deployments) {
    for (Deployment<?, ?> builder : deployments.subList(1, VERSION_COUNT)) {
      String name = "collection" + collectionCount++;
      List<Long> oids = new ArrayList<>();
      writeMembers(deployments.getFirst(), name, oids);
      writeMembers(deployments.get(random.nextInt(VERSION_COUNT)), name, oids);
      if (!buildIndex(builder, name)) {
        continue;
      }
      for (Deployment<?, ?> writer : deployments) {
        writeMembers(writer, name, oids);
        for (Deployment<?, ?> reader : deployments.subList(1, VERSION_COUNT)) {
          checkKeys(reader, builder, name, oids);
        }
      }
    }
  }

  /** Returns false if the index does not accept a member. */
  private static <T, K> boolean buildIndex(Deployment<T, K> builder, String name) {
    Index<T, K, Void> index = builder.version().declareIndex();
    try {
      builder.database().openCollection(name, builder.version().getMemberType()).buildIndex(index);
      return true;
    } catch (SchemaException | IllegalArgumentException _) {
      return false;
    }
  }

  /** Inserts two members and replaces one, as far as those writes are accepted. */
  private <T> void writeMembers(Deployment<T, ?> writer, String name, List<Long> oids) {
    IndexedCollection<T> collection =
        writer.database().openCollection(name, writer.version().getMemberType());
    for (int count = 0; count < 3; count++) {
      T member = writer.version().createMember(random.nextInt(5));
      try (ObjectTransaction transaction = writer.database().begin()) {
        if (count < 2) {
          long oid = collection.insert(transaction, member).oid();
          transaction.commit();
          oids.add(oid);
        } else if (!oids.isEmpty()) {
          Ref<Record> replaced = new Ref<>(oids.get(random.nextInt(oids.size())));
          transaction.set(replaced, UnknownFields.clearFields((Record) member)).commit();
        }
      } catch (SchemaException | IllegalArgumentException _) {
        // A refused write has no effect.
      }
    }
  }

  private <T, K> void checkKeys(
      Deployment<T, K> reader, Deployment<?, ?> builder, String name, List<Long> oids) {
    Class<T> memberType = reader.version().getMemberType();
    Index<T, K, Void> index = reader.version().declareIndex();
    // Each check is a new start of that version.
    ObjectDatabase database = ObjectDatabase.open(reader.database().getClient(), memberType);
    IndexedCollection<T> collection;
    try {
      collection = database.openCollection(name, memberType, index);
    } catch (SchemaException refusal) {
      assertThat(reader).as(refusal.getMessage()).isNotSameAs(builder);
      refusedPairCount++;
      return;
    }
    acceptedPairCount += reader.equals(builder) ? 0 : 1;
    try (ObjectSnapshot snapshot = database.begin()) {
      var entries = collection.select(snapshot, index).listEntries();
      for (long oid : oids) {
        T member;
        try {
          member = snapshot.get(new Ref<T>(oid));
        } catch (SchemaException _) {
          continue; // This version gets an error, and so no key.
        }
        List<K> expectedKeys = computeKeys(reader.version(), member);
        assertThat(
                entries.stream()
                    .filter(entry -> entry.getReference().oid() == oid)
                    .map(entry -> entry.getKey()))
            .as("%s, read by%n%sand indexed by%n%s", member, reader.source(), builder.source())
            .containsExactlyElementsOf(expectedKeys);
        for (K key : expectedKeys) {
          assertThat(collection.select(snapshot, index).equalTo(key).listEntries())
              .as("%s under %s, read by%n%s", member, key, reader.source())
              .anyMatch(entry -> entry.getReference().oid() == oid);
          comparedKeyCount++;
        }
      }
    }
  }

  @SuppressWarnings("CatchNullPointerException")
  private static <T, K> List<K> computeKeys(IndexedVersion<T, K> version, T member) {
    try {
      K key = version.getKeyFunction().apply(member);
      return key == null ? List.of() : List.of(key);
    } catch (NullPointerException _) {
      return List.of();
    }
  }
}
