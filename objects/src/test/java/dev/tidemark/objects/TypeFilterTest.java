package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A scan or feed skips only the objects that certainly have another type. */
class TypeFilterTest {
  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  sealed interface Content {}

  record Article(String title) implements Content {}

  sealed interface RenamedContent {}

  @StoredType(name = "Article")
  record NewArticle(String title) implements RenamedContent {}

  record Video(String title) implements RenamedContent {}

  @StoredType(name = "Content")
  sealed interface ReplacedContent {}

  sealed interface Media extends ReplacedContent {}

  record Audio(String title) implements Media {}

  @StoredType(aliases = "Article")
  record Story(String title) {}

  sealed interface Payment {}

  record Refund(long cents) implements Payment {}

  record Note(String text) {}

  private final ObjectDatabase oldCode = SERVER.openDatabase(Content.class);
  private final long startTid = oldCode.getClient().getLastTid();

  @Test
  void newSubtypeIsRefused() {
    for (Object value : List.of(new Video("a"), new Audio("a"))) {
      long tid = oldCode.getClient().getLastTid();
      long oid = createObject(value).oid();
      try (ChangeFeed<Content> feed = oldCode.changesSince(tid, Content.class)) {
        assertThatThrownBy(feed::readBatch).hasMessageContainingAll("object " + oid, "subtype");
        assertThat(feed.getResumeTid()).isEqualTo(tid);
      }
      ScanPosition position = new ScanPosition(oldCode.getClient().getLastTid(), oid, oid + 1);
      try (ObjectScan<Content> scan = oldCode.openScan(position, Content.class)) {
        assertThatThrownBy(scan::readBatch).hasMessageContaining("subtype");
      }
    }
    assertThat(readFeed(startTid, Article.class)).isEmpty();
  }

  @Test
  void newStoredNameIsRefused() {
    createObject(new Story("a"));
    assertThatThrownBy(() -> readFeed(startTid, Article.class))
        .hasMessageContainingAll("Story", "another name");
  }

  @Test
  void unrelatedTypesAreSkipped() {
    createObject(new Refund(1));
    createObject(new Note("a"));
    long oid = createObject(new NewArticle("a")).oid();
    assertThat(readFeed(startTid, Content.class))
        .containsExactly(new ChangeFeed.Item<>(new Ref<>(oid), Optional.of(new Article("a"))));
  }

  @Test
  void unregisteredTypeOfTheFirstFormatMayBeASubtype() {
    // [1, "Note", {"text": "a"}]
    byte[] note = HexFormat.of().parseHex("d9d9f78301644e6f7465bf64746578746161ff");
    oldCode.run(tx -> tx.unwrap().create(note));
    assertThat(readFeed(startTid, Article.class)).isEmpty();
    assertThatThrownBy(() -> readFeed(startTid, Content.class))
        .hasMessageContainingAll("Note", "ObjectDatabase.open");
    try (ChangeFeed<Content> feed =
        ObjectDatabase.open(oldCode.getClient(), Content.class, Note.class)
            .changesSince(startTid, Content.class)) {
      assertThat(feed.readBatch()).isEmpty();
    }
  }

  @Test
  void objectThatChangedItsTypeAppearsAsDeleted() {
    ObjectDatabase newCode = ObjectDatabase.open(oldCode.getClient(), RenamedContent.class);
    Ref<RenamedContent> content = newCode.run(tx -> tx.create(new NewArticle("a")));
    long createdTid = oldCode.getClient().getLastTid();
    newCode.run(tx -> tx.update(content, _ -> new Video("a")));
    newCode.run(tx -> tx.update(content, _ -> new Video("b")));
    assertThat(readFeed(createdTid, Article.class))
        .containsOnly(new ChangeFeed.Item<>(new Ref<>(content.oid()), Optional.empty()));
  }

  private Ref<Object> createObject(Object value) {
    return ObjectDatabase.open(oldCode.getClient(), value.getClass()).run(tx -> tx.create(value));
  }

  private <T> List<ChangeFeed.Item<T>> readFeed(long afterTid, Class<T> type) {
    try (ChangeFeed<T> feed = oldCode.changesSince(afterTid, type)) {
      return Stream.generate(feed::readBatch)
          .takeWhile(batch -> !batch.isEmpty())
          .flatMap(List::stream)
          .toList();
    }
  }
}
