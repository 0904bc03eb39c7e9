package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A scan selects a member by its own type, not by those with which its collection was created. */
class MemberTypeTest {
  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  @StoredType(name = "Note")
  record FirstNote(String text) {}

  @StoredType(name = "Post")
  sealed interface Post permits Note, Reply {}

  @StoredType(name = "Note")
  record Note(String text) implements Post {}

  @StoredType(name = "Reply")
  record Reply(String text) implements Post {}

  @StoredType(name = "Reply")
  record ReaderReply(String text) {}

  @Test
  void subtypeThatALaterCodeVersionAddsReachesAReaderWithoutItsInterface() {
    SERVER.openDatabase(FirstNote.class).openCollection("notes", FirstNote.class);
    ObjectDatabase later = SERVER.openDatabase(Post.class);
    TestDatabase.catchUp(later);
    IndexedCollection<Post> posts = later.openCollection("notes", Post.class);
    later.run(tx -> posts.insert(tx, new Reply("new")));

    assertThat(scanValues(SERVER.openDatabase(ReaderReply.class), ReaderReply.class))
        .containsExactly(new ReaderReply("new"));
  }

  private static <T> List<T> scanValues(ObjectDatabase database, Class<T> type) {
    TestDatabase.catchUp(database);
    List<T> values = new ArrayList<>();
    try (ObjectScan<T> scan = database.openScan(database.planScan(), type)) {
      for (var batch = scan.readBatch(); !batch.isEmpty(); batch = scan.readBatch()) {
        batch.forEach(item -> values.add(item.value()));
      }
    }
    return values;
  }
}
