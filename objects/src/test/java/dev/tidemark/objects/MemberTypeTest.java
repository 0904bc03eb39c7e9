package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.References;
import dev.tidemark.client.internal.InternalTransaction;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Scans, feeds and {@code findReference} take a member only for a type of its collection. */
class MemberTypeTest {
  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  @StoredType(name = "Article")
  record Article(String title) {}

  @StoredType(name = "Comment")
  record Comment(String text) {}

  @StoredType(name = "Article")
  record ForgedArticle(int title) {}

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
  @ExpectedFailure(bug = 715, message = "a comment counts as an article")
  void memberOfAnotherCollectionIsSkippedWhateverItsHeaderSays() {
    ObjectDatabase database = SERVER.openDatabase(Article.class, Comment.class);
    IndexedCollection<Article> articles = database.openCollection("articles", Article.class);
    long commentsOid = database.openCollection("comments", Comment.class).definitions.oid();
    byte[] wrongFields =
        encodeAndDelete(SERVER.openDatabase(ForgedArticle.class), new ForgedArticle(1));
    TestDatabase.catchUp(database);
    long startTid = database.getClient().getLastTid();
    Ref<Article> article = database.run(tx -> articles.insert(tx, new Article("real")));
    byte[] copy = database.getClient().read(tx -> tx.load(article.oid()));
    byte[] wrongFormat = copy.clone();
    wrongFormat[Integer.BYTES] = 23;

    for (byte[] data : List.of(copy, wrongFields, wrongFormat)) {
      long oid = storeMember(database, commentsOid, data);
      assertThat(database.<Boolean>read(tx -> tx.findReference(oid, Article.class).isPresent()))
          .as("a comment counts as an article")
          .isFalse();
    }
    assertThat(scanValues(database, Article.class)).containsExactly(new Article("real"));
    List<Ref<Article>> delivered = new ArrayList<>();
    try (ChangeFeed<Article> feed = database.changesSince(startTid, Article.class)) {
      for (var batch = feed.readBatch(); !batch.isEmpty(); batch = feed.readBatch()) {
        batch.forEach(item -> delivered.add(item.reference()));
      }
    }
    assertThat(delivered).containsExactly(article);
  }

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

  private static byte[] encodeAndDelete(ObjectDatabase database, Object value) {
    Ref<Object> reference = database.run(tx -> tx.create(value));
    byte[] data = database.getClient().read(tx -> tx.load(reference.oid()));
    database.execute(tx -> tx.delete(reference));
    return data;
  }

  /** Writes what the primary accepts from a writer that is limited to {@code collectionOid}. */
  private static long storeMember(ObjectDatabase database, long collectionOid, byte[] data) {
    return database
        .getClient()
        .run(
            tx -> {
              long[] oid = new long[1];
              InternalTransaction.fromTransaction(tx)
                  .runProtectedWrites(
                      ObjectKind.PROTECTED,
                      () -> oid[0] = tx.create(data, References.of(collectionOid)));
              return oid[0];
            });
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
