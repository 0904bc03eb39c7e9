package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.testing.ExpectedFailure;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A changed index function is refused also if it agrees on the sampled members. */
class IndexProbesTest {
  record User(String email) {}

  @StoredType(name = "User")
  record UserWithAlias(String email, Optional<String> alias) {}

  record Account(String email) {
    Account {
      if (!email.contains("@")) {
        throw new IllegalArgumentException("email lacks an @");
      }
    }
  }

  enum Role {
    READER
  }

  sealed interface Node {}

  record Branch(
      List<Node> children,
      Map<Role, Set<String>> labels,
      Ref<Node> parent,
      PersistentSortedSet<String> names,
      Instant time,
      short count)
      implements Node {}

  record Leaf(String text) implements Node {}

  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private final String name = UUID.randomUUID().toString();
  private final ObjectDatabase database =
      SERVER.openDatabase(User.class, Account.class, Node.class);

  @Test
  void addedNormalizationIsRefusedInAnEmptyCollection() {
    openCollection(database, User.class, User::email);
    List<UnaryOperator<String>> normalizations =
        List.of(
            text -> text.toLowerCase(Locale.ROOT),
            String::strip,
            text -> text.replaceAll("[^\\p{ASCII}]", ""),
            text -> text.replaceFirst("\\+.*@", "@"),
            text -> text.isEmpty() ? null : text,
            text -> text.substring(0, Math.min(text.length(), 64)));
    for (UnaryOperator<String> normalization : normalizations) {
      assertRefused(database, User.class, user -> normalization.apply(user.email()));
    }
  }

  @Test
  void equalFunctionIsAcceptedWithoutACommit() {
    openCollection(database, User.class, User::email);
    long tid = database.read(ObjectSnapshot::getSnapshotTid);
    openCollection(database, User.class, user -> user.email().concat(""));
    assertThat(database.read(ObjectSnapshot::getSnapshotTid)).isEqualTo(tid);
  }

  @Test
  void valuesThatAConstructorOrFunctionRejectsAreSkipped() {
    openCollection(database, Account.class, account -> account.email().substring(30));
    openCollection(database, Account.class, Account::email);
    assertRefused(database, Account.class, account -> account.email().toLowerCase(Locale.ROOT));
  }

  @Test
  void functionMayUseAnAddedComponent() {
    openCollection(database, User.class, User::email);
    ObjectDatabase newCode = ObjectDatabase.open(database.getClient(), UserWithAlias.class);
    openCollection(newCode, UserWithAlias.class, user -> user.alias().orElse(user.email()));
    openCollection(database, User.class, User::email);
    assertRefused(newCode, UserWithAlias.class, UserWithAlias::email);
  }

  @Test
  void eachSubtypeOfARecursiveTypeIsCompared() {
    Function<Node, String> original =
        node -> node instanceof Branch branch ? branch.labels().toString() : node.toString();
    openCollection(database, Node.class, original);
    for (Class<?> subtype : List.of(Branch.class, Leaf.class)) {
      assertRefused(
          database, Node.class, node -> subtype.isInstance(node) ? "" : original.apply(node));
    }
  }

  @Test
  void indexThatIsBuiltLaterIsCompared() {
    database.openCollection(name, User.class);
    Index<User, String, Void> index = declareIndex(User.class, User::email);
    ObjectDatabase otherCode = ObjectDatabase.open(database.getClient(), User.class);
    IndexedCollection<User> changed =
        openCollection(otherCode, User.class, user -> user.email().strip());
    database.openCollection(name, User.class, index).buildIndex(index);
    assertThatThrownBy(() -> otherCode.run(tx -> changed.insert(tx, new User("ann"))))
        .isInstanceOf(SchemaException.class);
  }

  @Test
  @ExpectedFailure(bug = 55, message = "Expecting code to raise a throwable")
  void functionThatDiffersForOneValueKeepsUniqueKeys() {
    IndexedCollection<User> users = openCollection(database, User.class, User::email);
    for (int number = 0; number <= 20; number++) {
      User user = new User("user" + number);
      database.run(tx -> users.insert(tx, user));
    }
    assertThatThrownBy(
            () -> {
              IndexedCollection<User> changed =
                  openCollection(
                      database, User.class, user -> user.email().replace("user20", "other"));
              database.run(tx -> changed.insert(tx, new User("user20")));
            })
        .isInstanceOfAny(SchemaException.class, UniqueViolationException.class);
  }

  private <T> void assertRefused(
      ObjectDatabase code, Class<T> type, Function<T, String> keyFunction) {
    assertThatThrownBy(() -> openCollection(code, type, keyFunction))
        .isInstanceOf(SchemaException.class)
        .hasMessageContainingAll("byKey", "new name");
  }

  private <T> IndexedCollection<T> openCollection(
      ObjectDatabase code, Class<T> type, Function<T, String> keyFunction) {
    return code.openCollection(name, type, declareIndex(type, keyFunction));
  }

  private static <T> Index<T, String, Void> declareIndex(
      Class<T> type, Function<T, String> keyFunction) {
    return Index.declareUnique("byKey", type, String.class, keyFunction);
  }
}
