package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.testing.StartsProcesses;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The heap that a {@code clear} needs does not grow with the unknown fields that it removes. */
@StartsProcesses
class BulkRemovalMemoryTest {
  record Item(int quantity, String note) {}

  record Stock(PersistentSortedMap<Integer, Item> items) {}

  @StoredType(name = "Item")
  record OldItem(int quantity) {}

  @StoredType(name = "Stock")
  record OldStock(PersistentSortedMap<Integer, OldItem> items) {}

  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private static final int ITEM_COUNT = 200_000;

  @Test
  void oldCodeClearsALargeMapWithASmallHeap() throws Exception {
    ObjectDatabase database = SERVER.openDatabase(Stock.class);
    PersistentSortedMap<Integer, Item> items =
        database.run(
            tx ->
                PersistentSortedMap.create(tx, Integer.class, Item.class)
                    .buildFromSorted(
                        tx,
                        IntStream.range(0, ITEM_COUNT)
                            .mapToObj(key -> Map.entry(key, new Item(key, "note " + key)))));
    Ref<Stock> stock = database.run(tx -> tx.create(new Stock(items)));

    Process process =
        SERVER
            .createClientProcess(OldApplication.class, "80m", Long.toString(stock.oid()))
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
    try (ObjectTransaction tx = database.beginLatest()) {
      assertThat(items.select(tx).countEntries()).isZero();
    }
  }

  static final class OldApplication {
    private OldApplication() {}

    static void main(String[] arguments) {
      try (TidemarkClient client = TestDatabase.connectClient(arguments[0])) {
        Ref<OldStock> stock = new Ref<>(Long.parseLong(arguments[1]));
        ObjectDatabase.open(client, OldStock.class).run(tx -> tx.get(stock).items().clear(tx));
      }
    }
  }
}
