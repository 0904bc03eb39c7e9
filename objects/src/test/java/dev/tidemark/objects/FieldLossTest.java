package dev.tidemark.objects;

import static dev.tidemark.objects.UnknownFields.clearFields;
import static dev.tidemark.objects.UnknownFields.copyFields;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.objects.ObjectDatabase.Action;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A transaction of old code keeps the fields that new code stored, or is refused. */
@SuppressWarnings("SameNameButDifferent") // Two code versions declare the same types.
class FieldLossTest {
  interface Old {
    sealed interface Article {}

    @StoredType(name = "Draft")
    record Draft(String title) implements Article {}

    @StoredType(name = "Published")
    record Published(String title) implements Article {}

    record Licensed(String title, String license) implements Article {}

    @StoredType(name = "Issue")
    record Issue(List<Article> articles) {}

    @StoredType(name = "Archive")
    record Archive(PersistentSortedMap<Integer, Article> articles) {}

    @StoredType(name = "Page")
    record Page(Optional<Article> current, List<Issue> issues, Map<String, Article> revisions) {}

    @StoredType(name = "Teaser")
    record Teaser(Draft draft) {
      public Teaser {
        draft = new Draft(draft.title().strip());
      }
    }
  }

  sealed interface Article {}

  record Draft(String title, String license) implements Article {}

  record Published(String title, String license) implements Article {}

  record Issue(List<Article> articles) {}

  record Archive(PersistentSortedMap<Integer, Article> articles) {}

  record Teaser(Draft draft) {}

  record Page(Optional<Article> current, List<Issue> issues, Map<String, Article> revisions) {}

  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private static final Draft TIDE = new Draft("Tide", "print");
  private static final Draft GALE = new Draft("Gale", "web");

  private final ObjectDatabase newCode =
      SERVER.openDatabase(Article.class, Issue.class, Archive.class, Teaser.class, Page.class);
  private final ObjectDatabase oldCode =
      ObjectDatabase.open(
          newCode.getClient(),
          Old.Article.class,
          Old.Issue.class,
          Old.Archive.class,
          Old.Teaser.class,
          Old.Page.class);
  private final PersistentSortedMap<Integer, Article> newMap =
      newCode.run(
          tx ->
              PersistentSortedMap.create(tx, Integer.class, Article.class)
                  .putAll(tx, Map.of(1, TIDE, 2, GALE)));
  private final PersistentSortedMap<Integer, Old.Article> oldMap =
      readWithOldCode(this.<Old.Archive>createWithNewCode(new Archive(newMap))).articles();

  @Test
  void subtypeChangeOfAnObjectNeedsCopyFields() {
    Ref<Old.Article> article = createWithNewCode(TIDE);
    assertRefused(tx -> tx.set(article, new Old.Published("Tide")));
    assertRefused(
        tx ->
            tx.update(article, old -> copyFields((Record) old, new Old.Licensed("Tide", "free"))));
    oldCode.run(
        tx -> tx.update(article, old -> copyFields((Record) old, new Old.Published("Tide"))));
    assertThat(readWithNewCode(article)).isEqualTo(new Published("Tide", "print"));
    oldCode.run(tx -> tx.set(article, clearFields(new Old.Draft("Ebb"))));
    assertThat(readWithNewCode(article)).isEqualTo(new Draft("Ebb", null));
  }

  @Test
  void subtypeChangeOfNestedRecordOrMapValueIsRefused() {
    Ref<Old.Issue> issue = createWithNewCode(new Issue(List.of(TIDE)));
    assertRefused(tx -> tx.set(issue, new Old.Issue(List.of(new Old.Published("Tide")))));
    assertRefused(tx -> oldMap.put(tx, 1, new Old.Published("Tide")));
  }

  @Test
  void removalAndNewInstanceInOneTransactionAreRefusedInEitherOrder() {
    Ref<Old.Issue> issue = createWithNewCode(new Issue(List.of(TIDE)));
    Old.Draft modified = new Old.Draft("High tide");
    List<Action<ObjectTransaction>> removals =
        List.of(
            tx -> oldMap.remove(tx, 1),
            tx -> oldMap.get(tx, 1).ifPresent(_ -> oldMap.removeAll(tx, List.of(1))),
            tx -> oldMap.get(tx, 1).ifPresent(_ -> oldMap.clear(tx)),
            tx -> tx.set(issue, new Old.Issue(List.of())));
    List<Action<ObjectTransaction>> additions =
        List.of(
            tx -> oldMap.put(tx, 3, modified),
            tx -> oldMap.putAll(tx, Map.of(3, modified)),
            tx -> tx.create(new Old.Issue(List.of(modified))),
            tx -> tx.create(modified));
    for (Action<ObjectTransaction> removal : removals) {
      for (Action<ObjectTransaction> addition : additions) {
        assertRefused(tx -> List.of(removal, addition).forEach(write -> write.accept(tx)));
        assertRefused(tx -> List.of(addition, removal).forEach(write -> write.accept(tx)));
      }
    }
    assertThat(listMapValues()).containsExactly(TIDE, GALE);
  }

  @Test
  void modifiedCopyWithRemoveAllOfUnreadEntriesIsRefused() {
    assertRefused(
        tx -> {
          oldMap.removeAll(tx, List.of(1));
          oldMap.put(tx, 3, new Old.Draft("High tide"));
        });
  }

  @Test
  void modifiedCopyWithClearOfUnreadEntriesIsRefused() {
    assertRefused(
        tx -> {
          oldMap.clear(tx);
          oldMap.put(tx, 1, new Old.Draft("High tide"));
        });
  }

  @Test
  void modifiedCopyWithDeleteIsRefused() {
    Ref<Old.Draft> article = createWithNewCode(TIDE);
    assertRefused(
        tx -> {
          tx.create(new Old.Draft("High " + tx.get(article).title()));
          tx.delete(article);
        });
  }

  @Test
  void deleteOfUnreadObjectBesideANewInstanceNeedsCopyFields() {
    Ref<Old.Draft> article = createWithNewCode(TIDE);
    assertRefused(tx -> tx.delete(article).create(new Old.Draft("High tide")));
    Old.Draft modified = copyFields(readWithOldCode(article), new Old.Draft("High tide"));
    Ref<Old.Draft> copy = oldCode.run(tx -> tx.delete(article).create(modified));
    assertThat(readWithNewCode(copy)).isEqualTo(new Draft("High tide", "print"));
  }

  @Test
  void earlierMapValueMovedToAnObjectDoesNotRevertAField() {
    oldCode.run(tx -> oldMap.put(tx, 3, new Old.Draft("Fog")));
    for (int key : List.of(1, 3)) {
      Record earlier = (Record) oldCode.<Old.Article>read(tx -> oldMap.get(tx, key).orElseThrow());
      newCode.run(tx -> newMap.put(tx, key, new Draft("Ebb", "radio")));
      assertRefused(
          tx -> {
            oldMap.remove(tx, key);
            tx.create(copyFields(earlier, new Old.Draft("High tide")));
          });
    }
  }

  @Test
  void modifiedCopyBesideItsMovedOriginalNeedsCopyFields() {
    Ref<Old.Page> page = createWithNewCode(new Page(Optional.of(TIDE), List.of(), Map.of()));
    Old.Draft modified = new Old.Draft("High tide");
    assertRefused(tx -> tx.update(page, old -> archiveCurrent(old, modified)));
    assertRefused(
        tx -> {
          tx.update(page, old -> archiveCurrent(old, null));
          tx.update(page, old -> new Old.Page(Optional.of(modified), List.of(), old.revisions()));
        });
    oldCode.run(
        tx ->
            tx.update(
                page,
                old ->
                    archiveCurrent(
                        old, copyFields((Record) old.current().orElseThrow(), modified))));
    assertThat(readWithNewCode(page))
        .isEqualTo(
            new Page(Optional.of(new Draft("High tide", "print")), List.of(), Map.of("1", TIDE)));
  }

  @Test
  void modifiedCopyBesideAnOriginalUnderAnotherKeyIsRefused() {
    Ref<Old.Page> page =
        createWithNewCode(new Page(Optional.empty(), List.of(), Map.of("1", TIDE)));
    Old.Draft modified = new Old.Draft("High tide");
    assertRefused(
        tx -> {
          Old.Article original = tx.get(page).revisions().get("1");
          tx.set(
              page,
              new Old.Page(Optional.empty(), List.of(), Map.of("1", modified, "2", original)));
        });
    assertRefused(
        tx -> {
          oldMap.put(tx, 3, oldMap.remove(tx, 1).orElseThrow());
          oldMap.put(tx, 1, modified);
        });
  }

  @Test
  void modifiedCopyBesideItsUnmovedOriginalKeepsFieldsOrIsRefused() {
    Ref<Old.Issue> issue = createWithNewCode(new Issue(List.of(TIDE)));
    Old.Draft modified = new Old.Draft("High tide");
    Issue expected = new Issue(List.of(new Draft("High tide", "print"), TIDE));
    try {
      oldCode.run(
          tx ->
              tx.update(issue, old -> new Old.Issue(List.of(modified, old.articles().getFirst()))));
    } catch (SchemaException _) {
      expected = new Issue(List.of(TIDE));
    }
    assertThat(readWithNewCode(issue))
        .as("the fields of a copy beside its original")
        .isEqualTo(expected);
  }

  @Test
  void insertionBesideRecordsFromAnEarlierTransactionNeedsClearFields() {
    List<Issue> issues = List.of(new Issue(List.of(TIDE)), new Issue(List.of(GALE)));
    Ref<Old.Page> page = createWithNewCode(new Page(Optional.empty(), issues, Map.of()));
    List<Old.Issue> oldIssues = readWithOldCode(page).issues();
    Old.Article tide = oldIssues.getFirst().articles().getFirst();
    Old.Article gale = oldIssues.getLast().articles().getFirst();
    Old.Article fog = new Old.Draft("Fog");
    assertRefused(tx -> tx.set(page, createPage(List.of(List.of(fog), List.of(gale, tide)))));
    assertRefused(tx -> tx.set(page, createPage(List.of(List.of(gale), List.of(fog, tide)))));
    Old.Article other = clearFields(new Old.Draft("Fog"));
    oldCode.run(
        tx ->
            tx.set(page, createPage(List.of(List.of(gale), List.of(other, tide), List.of(other)))));
    Draft storedFog = new Draft("Fog", null);
    assertThat(((Page) readWithNewCode(page)).issues())
        .map(Issue::articles)
        .containsExactly(List.of(GALE), List.of(storedFog, TIDE), List.of(storedFog));
  }

  @Test
  void secondWriteOfACopyKeepsItsFields() {
    Ref<Old.Issue> issue = createWithNewCode(new Issue(List.of(TIDE)));
    oldCode.execute(
        tx -> {
          Old.Draft edited =
              copyFields((Record) tx.get(issue).articles().getFirst(), new Old.Draft("Ebb"));
          Old.Article appended = oldMap.get(tx, 2).orElseThrow();
          tx.set(issue, new Old.Issue(List.of(edited, appended)));
          tx.set(
              issue, new Old.Issue(List.of(edited, appended, clearFields(new Old.Draft("Fog")))));
        });
    oldCode.execute(
        tx -> {
          Old.Draft edited =
              copyFields((Record) oldMap.get(tx, 1).orElseThrow(), new Old.Draft("Low tide"));
          oldMap.put(tx, 1, edited);
          oldMap.put(
              tx,
              1,
              copyFields((Record) oldMap.get(tx, 1).orElseThrow(), new Old.Draft("High tide")));
          oldMap.put(tx, 1, copyFields(edited, new Old.Draft("Ebb")));
          oldMap.put(tx, 3, clearFields(new Old.Draft("Fog")));
        });
    List<Article> expected = List.of(new Draft("Ebb", "print"), GALE, new Draft("Fog", null));
    assertThat(readWithNewCode(issue)).isEqualTo(new Issue(expected));
    assertThat(listMapValues()).isEqualTo(expected);
  }

  @Test
  void secondWriteThatMovesOrRemovesACopyBesideANewInstanceIsRefused() {
    Ref<Old.Page> page = createWithNewCode(new Page(Optional.of(TIDE), List.of(), Map.of()));
    for (boolean isMoved : List.of(false, true)) {
      assertRefused(
          tx -> {
            Old.Draft edited =
                copyFields((Record) tx.get(page).current().orElseThrow(), new Old.Draft("Ebb"));
            tx.set(page, new Old.Page(Optional.of(edited), List.of(), Map.of()));
            tx.set(
                page,
                new Old.Page(
                    Optional.of(new Old.Draft("Fog")),
                    List.of(),
                    isMoved ? Map.of("1", edited) : Map.of()));
          });
    }
  }

  @Test
  void movesAndUnambiguousRemovalsSucceed() {
    oldCode.run(
        tx -> {
          Old.Article moved = oldMap.remove(tx, 1).orElseThrow();
          oldMap.put(tx, 1, clearFields(new Old.Draft("Ebb")));
          oldMap.put(tx, 3, copyFields((Record) moved, new Old.Draft("High tide")));
        });
    oldCode.run(
        tx -> {
          oldMap.put(tx, 0, oldMap.remove(tx, 1).orElseThrow());
          oldMap.remove(tx, 2);
          oldMap.put(tx, 4, clearFields(new Old.Draft("Fog")));
        });
    assertThat(listMapValues())
        .containsExactly(
            new Draft("Ebb", null), new Draft("High tide", "print"), new Draft("Fog", null));
  }

  @Test
  void copyOfOriginalWithoutFieldsDoesNotClearThem() {
    Ref<Old.Draft> article = oldCode.run(tx -> tx.create(new Old.Draft("Tide")));
    Old.Draft modified = copyFields(readWithOldCode(article), new Old.Draft("High tide"));
    setWithNewCode(article, TIDE);
    oldCode.run(tx -> tx.set(article, modified));
    assertThat(readWithNewCode(article)).isEqualTo(new Draft("High tide", "print"));
    assertRefused(tx -> oldMap.put(tx, 1, modified));
  }

  @Test
  void earlierInstanceOfAnObjectDoesNotRevertAField() {
    Ref<Old.Draft> article = createWithNewCode(TIDE);
    Old.Draft earlier = readWithOldCode(article);
    setWithNewCode(article, new Draft("Ebb", "print"));
    oldCode.run(tx -> tx.set(article, earlier));
    setWithNewCode(article, new Draft("Ebb", "web"));
    assertRefused(tx -> tx.set(article, earlier));
    assertRefused(tx -> tx.set(article, copyFields(earlier, new Old.Draft("High tide"))));
    oldCode.run(tx -> tx.update(article, current -> copyFields(current, earlier)));
    assertThat(readWithNewCode(article)).isEqualTo(new Draft("Tide", "web"));
  }

  @Test
  void earlierNestedInstanceDoesNotRevertAField() {
    Draft webTide = new Draft("Tide", "web");
    Ref<Old.Issue> issue = createWithNewCode(new Issue(List.of(TIDE, webTide)));
    Old.Issue earlier = readWithOldCode(issue);
    for (List<Article> articles :
        List.<List<Article>>of(
            List.of(webTide, TIDE), List.of(TIDE, TIDE), List.of(new Draft("Ebb", "radio")))) {
      setWithNewCode(issue, new Issue(articles));
      assertRefused(tx -> tx.set(issue, earlier));
    }
  }

  @Test
  void earlierMapValueDoesNotRevertAField() {
    Old.Article earlier = oldCode.read(tx -> oldMap.get(tx, 1).orElseThrow());
    newCode.run(tx -> newMap.put(tx, 1, new Draft("Ebb", "radio")));
    assertRefused(tx -> oldMap.put(tx, 1, earlier));
    assertRefused(tx -> oldMap.remove(tx, 1).ifPresent(_ -> oldMap.put(tx, 3, earlier)));
    newCode.run(tx -> newMap.put(tx, 3, newMap.remove(tx, 1).orElseThrow()));
    assertRefused(tx -> oldMap.put(tx, 3, earlier));
    Ref<Old.Issue> issue = createWithNewCode(new Issue(List.of(new Draft("Ebb", "radio"))));
    newCode.run(tx -> newMap.delete(tx));
    assertRefused(tx -> tx.set(issue, new Old.Issue(List.of(earlier))));
  }

  @Test
  void instanceFromAnotherLocationReplacesARecord() {
    Ref<Old.Article> article = createWithNewCode(TIDE);
    Ref<Old.Issue> issue = createWithNewCode(new Issue(List.of(TIDE)));
    Old.Article gale = oldCode.read(tx -> oldMap.get(tx, 2).orElseThrow());
    oldCode.run(tx -> tx.set(article, gale));
    oldCode.run(tx -> tx.set(issue, new Old.Issue(List.of(gale))));
    oldCode.run(tx -> oldMap.put(tx, 2, oldMap.put(tx, 1, gale).orElseThrow()));
    assertThat(listMapValues()).containsExactly(GALE, TIDE);
    assertThat(readWithNewCode(article)).isEqualTo(GALE);
    assertThat(readWithNewCode(issue)).isEqualTo(new Issue(List.of(GALE)));
  }

  @Test
  void instanceInTwoPositionsInheritsOnlyEqualFields() {
    Old.Draft shared = new Old.Draft("Tide");
    Old.Issue replacement = new Old.Issue(List.of(shared, shared));
    Ref<Old.Issue> issue = createWithNewCode(new Issue(List.of(TIDE, TIDE)));
    oldCode.run(tx -> tx.set(issue, replacement));
    assertThat(readWithNewCode(issue)).isEqualTo(new Issue(List.of(TIDE, TIDE)));
    for (Draft second : List.of(new Draft("Tide", "web"), GALE)) {
      setWithNewCode(issue, new Issue(List.of(TIDE, second)));
      assertRefused(tx -> tx.set(issue, replacement));
    }
  }

  @Test
  void otherRecordWithEqualFieldsDoesNotHideALoss() {
    Ref<Old.Issue> issue = createWithNewCode(new Issue(List.of(TIDE)));
    for (Draft other : List.of(new Draft("Gale", TIDE.license()), TIDE)) {
      Ref<Old.Draft> appended = createWithNewCode(other);
      assertRefused(
          tx ->
              tx.set(issue, new Old.Issue(List.of(new Old.Draft("High tide"), tx.get(appended)))));
    }
  }

  @Test
  void removalBesideANewObjectOfAnotherSubtypeIsRefused() {
    Ref<Old.Draft> article = createWithNewCode(TIDE);
    assertRefused(tx -> oldMap.remove(tx, 1).ifPresent(_ -> tx.create(new Old.Published("Tide"))));
    assertRefused(tx -> tx.delete(article).create(new Old.Published("Tide")));
  }

  @Test
  void deleteBesideANewInstanceThatInheritsNeedsCopyFields() {
    Ref<Old.Draft> source = createWithNewCode(TIDE);
    Ref<Old.Draft> withoutFields = oldCode.run(tx -> tx.create(new Old.Draft("Fog")));
    Ref<Old.Draft> withFields = createWithNewCode(GALE);
    for (Ref<Old.Draft> target : List.of(withoutFields, withFields)) {
      assertRefused(tx -> tx.delete(source).set(target, new Old.Draft("Tide")));
    }
    oldCode.run(
        tx -> {
          tx.update(withoutFields, old -> copyFields(old, new Old.Draft("Mist")));
          tx.update(withFields, _ -> copyFields(tx.get(source), new Old.Draft("High tide")));
          tx.delete(source);
        });
    assertThat(readWithNewCode(withoutFields)).isEqualTo(new Draft("Mist", null));
    assertThat(readWithNewCode(withFields)).isEqualTo(new Draft("High tide", "print"));
  }

  @Test
  void wrappersOfOneTransactionShareItsCheck() {
    assertRefused(
        tx -> {
          oldMap.remove(tx, 1);
          oldMap.put(oldCode.wrap(tx.unwrap()), 3, new Old.Draft("High tide"));
        });
  }

  @Test
  void overwrittenObjectCountsAsARemoval() {
    Ref<Old.Draft> first = createWithNewCode(TIDE);
    Ref<Old.Draft> second = createWithNewCode(GALE);
    assertRefused(tx -> tx.set(first, tx.get(second)).set(second, new Old.Draft("Tide")));
    assertRefused(
        tx -> tx.set(first, clearFields(new Old.Draft("Ebb"))).create(new Old.Draft("Tide")));
  }

  @Test
  void newInstanceThatEqualsAReplacedRecordDoesNotHideALoss() {
    Old.Issue issue = new Old.Issue(List.of(new Old.Draft("Tide")));
    Ref<Old.Issue> withoutFields = oldCode.run(tx -> tx.create(issue));
    Ref<Old.Issue> withFields = createWithNewCode(new Issue(List.of(new Draft("Tide", "web"))));
    oldCode.run(tx -> oldMap.put(tx, 3, new Old.Draft("Tide")));
    newCode.run(tx -> newMap.put(tx, 4, new Draft("Tide", "web")));
    for (int key : List.of(3, 4)) {
      assertRefused(
          tx -> oldMap.remove(tx, 1).ifPresent(_ -> oldMap.put(tx, key, new Old.Draft("Tide"))));
    }
    for (Ref<Old.Issue> target : List.of(withoutFields, withFields)) {
      assertRefused(tx -> oldMap.remove(tx, 1).ifPresent(_ -> tx.set(target, issue)));
    }
  }

  @Test
  void equalRecordOfAChangedSourceDoesNotHideARevertedField() {
    Ref<Old.Issue> issue = createWithNewCode(new Issue(List.of(TIDE, TIDE, GALE)));
    List<Old.Article> earlier = readWithOldCode(issue).articles();
    setWithNewCode(issue, new Issue(List.of(TIDE, new Draft("Tide", "web"), GALE)));
    assertRefused(tx -> tx.set(issue, new Old.Issue(earlier.subList(0, 2))));
    assertRefused(tx -> tx.set(issue, new Old.Issue(earlier.subList(1, 3))));
  }

  /** The transactions exceed the sizes up to which reads and removals are retained. */
  @Test
  void largeTransactionDistinguishesReadInstancesFromNewOnes() {
    int keyCount = 20_000;
    newCode.run(
        tx -> newMap.putAll(tx, createEntries(keyCount, key -> new Draft("" + key, "web"))));
    oldCode.run(
        tx ->
            oldMap.putAll(
                tx, createEntries(keyCount / 2, key -> clearFields(new Old.Draft("" + key)))));
    Action<ObjectTransaction> removalOfLastEntry =
        tx -> {
          List<Map.Entry<Integer, Old.Article>> entries = oldMap.select(tx).stream().toList();
          oldMap.clear(tx).buildFromSorted(tx, entries.stream().limit(keyCount - 1));
        };
    assertRefused(
        tx -> {
          removalOfLastEntry.accept(tx);
          tx.create(new Old.Draft("New"));
        });
    assertRefused(
        tx -> {
          tx.create(new Old.Draft("New"));
          removalOfLastEntry.accept(tx);
        });
    List<Article> expected = listMapValues().subList(0, keyCount - 1);
    oldCode.execute(removalOfLastEntry);
    assertThat(listMapValues()).isEqualTo(expected);
  }

  @Test
  void clearCountsTheTransactionsOwnEntries() {
    Ref<Old.Draft> article = createWithNewCode(TIDE);
    oldCode.run(tx -> oldMap.clear(tx));
    assertRefused(
        tx -> {
          oldMap.put(tx, 1, tx.get(article));
          tx.delete(article);
          oldMap.clear(tx).put(tx, 1, new Old.Draft("Tide"));
        });
  }

  @Test
  void recordWhoseConstructorDiscardedFieldsIsNotWritten() {
    Ref<Old.Teaser> teaser = createWithNewCode(new Teaser(TIDE));
    assertRefused(tx -> tx.create(tx.get(teaser)));
  }

  private static Old.Page archiveCurrent(Old.Page page, Old.Article replacement) {
    return new Old.Page(
        Optional.ofNullable(replacement), List.of(), Map.of("1", page.current().orElseThrow()));
  }

  private static Old.Page createPage(List<List<Old.Article>> issues) {
    return new Old.Page(Optional.empty(), issues.stream().map(Old.Issue::new).toList(), Map.of());
  }

  private static <V> Map<Integer, V> createEntries(int keyCount, Function<Integer, V> values) {
    return IntStream.range(0, keyCount).boxed().collect(Collectors.toMap(key -> key, values));
  }

  private <T> Ref<T> createWithNewCode(Object value) {
    return new Ref<>(newCode.run(tx -> tx.create(value)).oid());
  }

  private void setWithNewCode(Ref<?> reference, Object value) {
    newCode.run(tx -> tx.set(new Ref<>(reference.oid()), value));
  }

  private Object readWithNewCode(Ref<?> reference) {
    return newCode.read(tx -> tx.get(new Ref<Object>(reference.oid())));
  }

  private <T> T readWithOldCode(Ref<T> reference) {
    return oldCode.read(tx -> tx.get(reference));
  }

  private List<Article> listMapValues() {
    return newCode.read(tx -> newMap.select(tx).stream().map(Map.Entry::getValue).toList());
  }

  private void assertRefused(Action<ObjectTransaction> writes) {
    assertThatThrownBy(() -> oldCode.execute(writes))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining("license");
  }
}
