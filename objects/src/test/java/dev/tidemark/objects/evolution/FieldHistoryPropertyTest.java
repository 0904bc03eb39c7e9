package dev.tidemark.objects.evolution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.evolution.TypeModel.Component;
import dev.tidemark.objects.evolution.TypeModel.RecordType;
import dev.tidemark.objects.evolution.TypeModel.ScalarType;
import dev.tidemark.objects.evolution.TypeModel.SealedType;
import dev.tidemark.testkit.EmbeddedServer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs seeded {@linkplain FieldHistory histories} of three code versions, each of which adds
 * fields, and of two variants of the first whose constructors normalize their components. {@code
 * -Dtidemark.evolution.seeds=N} runs 16 histories for each of N seeds.
 */
class FieldHistoryPropertyTest {
  private static final int HISTORIES_PER_SEED = 16;

  @Test
  void everyWriteKeepsAllFieldsOrIsRefused(@TempDir Path outputDirectory) throws Exception {
    Map<String, Integer> outcomeCounts = new ConcurrentHashMap<>();
    List<TypeModel> types =
        List.of(
            createItemType(0, ""),
            createItemType(1, ""),
            createItemType(2, ""),
            createItemType(0, "quantity = Math.min(quantity, 1);"),
            createItemType(0, "detail = new Detail(detail.id());"));
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient client = server.createClientBuilder().connect();
        ExecutorService executor = Executors.newFixedThreadPool(2 * HISTORIES_PER_SEED)) {
      List<CodeVersion> versions =
          CodeVersion.compileVersions(types, false, outputDirectory, client);
      List<Future<?>> results = new ArrayList<>();
      long historyCount = EvolutionPropertyTest.listSeeds().count() * HISTORIES_PER_SEED;
      for (long seed = 1; seed <= historyCount; seed++) {
        results.add(executor.submit(new FieldHistory(seed, versions, outcomeCounts)::runSteps));
      }
      for (Future<?> result : results) {
        result.get();
      }
    }
    for (String feature : List.of("earlier instance", "subtype change", "move", "normalization")) {
      assertThat(outcomeCounts).containsKeys(feature + " saved", feature + " refused");
    }
  }

  private static TypeModel createItemType(int addedFieldCount, String constructorBody) {
    RecordType detail = new RecordType("Detail", "Detail", listComponents(addedFieldCount));
    List<Component> components = listComponents(addedFieldCount);
    components.add(new Component("", "quantity", new ScalarType("int")));
    components.add(new Component("", "detail", detail));
    return new SealedType(
        "Item",
        Stream.of("Draft", "Published")
            .map(
                name ->
                    new RecordType(
                        name, name, components, "public %s {%s}".formatted(name, constructorBody)))
            .toList());
  }

  private static List<Component> listComponents(int addedFieldCount) {
    List<Component> components = new ArrayList<>();
    components.add(new Component("", "id", new ScalarType("int")));
    for (int number = 1; number <= addedFieldCount; number++) {
      components.add(
          new Component(
              "@StoredField(defaultToEmpty = true)", "added" + number, new ScalarType("int")));
    }
    return components;
  }
}
