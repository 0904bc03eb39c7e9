package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.ConflictException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Interleaves writers with the build of a unique index over members that start with duplicate keys,
 * in an order that a seed decides. The complete index must match a map of the members.
 */
class UniqueBuildModelTest {
  private static final int MEMBER_COUNT = 24;
  private static final int CODE_COUNT = 48;
  private static final int MAX_STEP_COUNT = 20_000;

  record Item(int code, int price) {}

  /** {@code onCommit} updates the model. */
  private record OpenTransaction(ObjectTransaction transaction, Runnable onCommit) {}

  private static final Index<Item, Integer, Integer> BY_CODE =
      Index.declareUnique("byCode", Item.class, int.class, Item::code)
          .including(int.class, Item::price);

  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private final ObjectDatabase database = SERVER.openDatabase(Item.class);
  private final IndexedCollection<Item> items =
      database.openCollection(UUID.randomUUID().toString(), Item.class);
  private final IndexBatches batches = new IndexBatches(items.definitions.oid());
  private final Map<Ref<Item>, Item> committed = new TreeMap<>();
  private final List<OpenTransaction> openTransactions = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void completeIndexMatchesTheModel(int seed) {
    Random random = new Random(seed);
    database.execute(
        tx -> {
          for (int number = 0; number < MEMBER_COUNT; number++) {
            Item item = new Item(number / 2, 0);
            committed.put(items.insert(tx, item), item);
          }
        });
    items.defineIndex(BY_CODE);
    for (int step = 0; !database.<Boolean>read(tx -> items.isComplete(tx, BY_CODE)); step++) {
      assertThat(step).isLessThan(MAX_STEP_COUNT);
      if (openTransactions.size() > random.nextInt(5)) {
        commitTransaction(openTransactions.remove(random.nextInt(openTransactions.size())));
      } else if (random.nextInt(3) == 0) {
        beginTransaction(tx -> batches.buildBatch(tx, _ -> true), () -> {});
      } else {
        beginWriter(random);
      }
    }
    openTransactions.forEach(UniqueBuildModelTest::commitTransaction);
    try (ObjectSnapshot snapshot = database.begin()) {
      List<Item> expected =
          committed.values().stream().sorted(Comparator.comparingInt(Item::code)).toList();
      assertThat(items.select(snapshot, BY_CODE).listValues()).isEqualTo(expected);
      assertThat(items.checkIndexes(snapshot).violations()).isEmpty();
    }
  }

  private void beginWriter(Random random) {
    Ref<Item> member = List.copyOf(committed.keySet()).get(random.nextInt(committed.size()));
    if (random.nextInt(20) == 0 && committed.size() > MEMBER_COUNT / 2) {
      beginTransaction(tx -> tx.delete(member), () -> committed.remove(member));
      return;
    }
    int code = random.nextBoolean() ? committed.get(member).code() : random.nextInt(CODE_COUNT);
    Item item = new Item(code, random.nextInt(100));
    beginTransaction(tx -> tx.set(member, item), () -> committed.put(member, item));
  }

  private void beginTransaction(Consumer<ObjectTransaction> writes, Runnable onCommit) {
    ObjectTransaction transaction = database.begin();
    try {
      writes.accept(transaction);
      openTransactions.add(new OpenTransaction(transaction, onCommit));
    } catch (UniqueViolationException _) {
      assertThat(transaction.getWriteCount()).isZero();
      transaction.close();
    }
  }

  private static void commitTransaction(OpenTransaction open) {
    try (ObjectTransaction transaction = open.transaction()) {
      transaction.commit();
      open.onCommit().run();
    } catch (ConflictException _) {
      // The model stays as it is.
    }
  }
}
