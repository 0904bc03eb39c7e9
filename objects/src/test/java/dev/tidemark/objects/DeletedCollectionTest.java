package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A collection whose definitions are deleted has no indexes that a write could bypass. */
class DeletedCollectionTest {
  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  record User(String email) {}

  private static final byte[] REPLACEMENT_DATA = {1};

  private final ObjectDatabase database = SERVER.openDatabase(User.class);
  private final List<Ref<User>> members = createMembersOfDeletedCollection();
  private final long deletedOid = members.getFirst().oid();
  private final long replacedOid = members.getLast().oid();

  @Test
  void typedWriteMakesAFormerMemberAPlainObject() {
    database.run(tx -> tx.delete(members.getFirst()).set(members.getLast(), new User("c")));
    database.getClient().run(tx -> tx.store(replacedOid, REPLACEMENT_DATA));
    assertWritesSaved();
  }

  @Test
  void formerMemberCanJoinAnotherCollection() {
    IndexedCollection<User> others = database.openCollection("others", User.class);
    database.run(tx -> others.add(tx, members.getFirst()));
    assertThat(database.read(others::checkIndexes)).isEqualTo(new IndexReport(1, 0, List.of()));
  }

  private List<Ref<User>> createMembersOfDeletedCollection() {
    IndexedCollection<User> users =
        database.openCollection(
            "users",
            User.class,
            Index.declareUnique("byEmail", User.class, String.class, User::email));
    List<Ref<User>> references =
        database.run(
            tx -> List.of(users.insert(tx, new User("a")), users.insert(tx, new User("b"))));
    database.run(tx -> tx.delete(tx.getRoot("users", Object.class)).removeRoot("users"));
    return references;
  }

  private void assertWritesSaved() {
    try (ObjectTransaction transaction = database.begin()) {
      assertThat(transaction.unwrap().loadVersion(deletedOid).exists()).isFalse();
      assertThat(transaction.unwrap().load(replacedOid)).isEqualTo(REPLACEMENT_DATA);
    }
  }
}
