package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.objects.value.KeyCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** With one code version, a value reads back equal or its write is refused. */
class ExactValueTest {
  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  record Basket(List<String> items) {}

  record Patch(Optional<Optional<String>> subtitle) {}

  record Groups(Set<List<String>> lists, Map<Basket, String> labels) {}

  record Escaped(String text) {
    Escaped {
      text = text.replace("&", "&amp;");
    }
  }

  record Revision(int id, int number) {
    Revision {
      number++;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Revision revision && id == revision.id;
    }

    @Override
    public int hashCode() {
      return id;
    }
  }

  record Masked(String password) {
    @Override
    public String password() {
      return "*".repeat(password.length());
    }
  }

  record SortedInPlace(Map<String, List<String>> lists) {
    SortedInPlace {
      lists.values().forEach(Collections::sort);
    }
  }

  record Order(Optional<Basket> basket) {
    Order {
      basket = basket.map(item -> new Basket(new ArrayList<>(item.items())));
    }
  }

  record Cart(List<String> items) {
    Cart {
      items = new ArrayList<>(items);
    }

    @Override
    public List<String> items() {
      return List.copyOf(items);
    }

    void addItem(String item) {
      items.add(item);
    }
  }

  record Chain(Chain next) {}

  sealed interface Status {}

  record Active() implements Status {}

  record Banned() implements Status {}

  private final ObjectDatabase database =
      SERVER.openDatabase(Basket.class, Patch.class, Order.class, Cart.class, Status.class);

  @SuppressWarnings({"unchecked", "NullOptional"})
  static Stream<Arguments> listInexactValues() {
    List<String> changedElement = new ArrayList<>();
    Set<List<String>> lists = new HashSet<>(List.of(List.of("a"), changedElement));
    changedElement.add("a");
    IdentityHashMap<Basket, String> labels = new IdentityHashMap<>();
    labels.put(new Basket(List.of()), "first");
    labels.put(new Basket(List.of()), "second");
    return Stream.of(
        Arguments.of(new Basket(null), "Basket.items: a null collection"),
        Arguments.of(new Patch(null), "Patch.subtitle: a null collection or Optional"),
        Arguments.of(new Patch(Optional.of(Optional.empty())), "Wrap the inner Optional"),
        Arguments.of(new Groups(lists, Map.of()), "equal elements"),
        Arguments.of(new Groups(Set.of(), labels), "equal elements"),
        Arguments.of(new Escaped("a&b"), "idempotent"),
        Arguments.of(new Revision(1, 1), "idempotent"),
        Arguments.of(new Masked("secret"), "would not read back equal"),
        Arguments.of(
            new SortedInPlace(Map.of("a", new ArrayList<>())), "UnsupportedOperationException"),
        Arguments.of(new Basket((List<String>) (List<?>) List.of(1)), "java.lang.Integer"));
  }

  @ParameterizedTest
  @MethodSource("listInexactValues")
  void inexactValueIsRefused(Object value, String expectedMessage) {
    ObjectCodec codec = new ObjectCodec(List.of(value.getClass()));
    assertThatThrownBy(() -> codec.encodeObject(value, null))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void inexactKeyIsRefused() {
    assertThatThrownBy(() -> KeyCodec.create(Escaped.class).encode(new Escaped("a&b")))
        .hasMessageContaining("idempotent");
    byte[] storedKey = KeyCodec.create(String.class).encode("a&b").data();
    assertThatThrownBy(() -> KeyCodec.create(Escaped.class).decode(storedKey))
        .hasMessageContaining("changes the stored key [a&b]");
  }

  @Test
  void deepestWritableValueIsReadable() {
    ObjectCodec codec = new ObjectCodec(List.of(Chain.class));
    assertThatThrownBy(
            () -> {
              for (Chain chain = new Chain(null); ; chain = new Chain(chain)) {
                byte[] data = codec.encodeObject(chain, null).data();
                assertThat(codec.decodeObject(1, data).overheadBytes()).isPositive();
              }
            })
        .isInstanceOf(SchemaException.class)
        .hasMessageStartingWith("Cannot encode")
        .hasMessageContaining("nesting depth");
  }

  @Test
  void mutableValueInsideARecordIsNotShared() {
    Order order = new Order(Optional.of(new Basket(List.of("book"))));
    Ref<Order> orderReference = database.run(tx -> tx.create(order));
    Ref<Cart> cartReference = database.run(tx -> tx.create(new Cart(List.of("book"))));
    try (ObjectTransaction tx = database.begin()) {
      tx.get(orderReference).basket().orElseThrow().items().add("aborted");
      tx.get(cartReference).addItem("aborted");
    }
    database.read(
        tx -> {
          assertThat(tx.get(orderReference)).isEqualTo(order);
          assertThat(tx.get(cartReference).items()).containsExactly("book");
        });
  }

  @Test
  void objectChangesItsTypeOnlyWithinASealedInterface() {
    Ref<Status> status =
        database.run(tx -> tx.getOrCreateRoot("status", Status.class, Active::new));
    database.run(
        tx -> {
          Basket basket = new Basket(List.of());
          for (long oid : new long[] {status.oid(), ObjectSnapshot.ROOTS.oid()}) {
            assertThatThrownBy(() -> tx.set(new Ref<>(oid), basket))
                .isInstanceOf(SchemaException.class)
                .hasMessageContaining("Basket cannot replace");
          }
          assertThatThrownBy(() -> tx.delete(new Ref<Basket>(ObjectSnapshot.ROOTS.oid())))
              .hasMessageContaining("removeRoot");
          tx.set(status, new Banned());
        });
    Status actual = database.read(tx -> tx.get(tx.getRoot("status", Status.class)));
    assertThat(actual).isEqualTo(new Banned());
  }
}
