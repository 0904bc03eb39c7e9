package dev.tidemark.objects;

import static dev.tidemark.objects.UnknownFields.clearFields;
import static dev.tidemark.objects.UnknownFields.copyFields;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.objects.ObjectDatabase.Action;
import dev.tidemark.testing.ExpectedFailure;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A transaction that has seen unknown fields must state the origin of each new instance. */
@SuppressWarnings("SameNameButDifferent") // Two code versions declare the same types.
class NewInstanceTest {
  interface Current {
    @StoredType(name = "Draft")
    record Draft(String title, String license) {}

    @StoredType(name = "Section")
    record Section(String name, List<Draft> drafts) {}

    @StoredType(name = "Page")
    record Page(List<Section> listed, Set<Section> unordered) {}
  }

  record Draft(String title) {}

  record Section(String name, List<Draft> drafts) {}

  record Page(List<Section> listed, Set<Section> unordered) {}

  /** Computes the new sections from the stored one and a draft to add. */
  private interface Edit extends BiFunction<Section, Draft, List<Section>> {}

  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private static final Current.Draft TIDE = new Current.Draft("Tide", "print");
  private static final Current.Section LIVE = new Current.Section("live", List.of(TIDE));

  private static final List<Edit> EDITS =
      List.of(
          (live, draft) -> List.of(live, new Section("news", List.of(draft))),
          (live, draft) -> List.of(new Section("live", List.of(draft, live.drafts().getFirst()))),
          (live, draft) ->
              List.of(new Section("archive", live.drafts()), new Section("live", List.of(draft))),
          (live, draft) ->
              List.of(
                  copyFields(live, new Section("archive", live.drafts())),
                  copyFields(live, new Section("live", List.of(draft)))));

  private final ObjectDatabase newCode =
      SERVER.openDatabase(Current.Page.class, Current.Section.class, Current.Draft.class);
  private final ObjectDatabase oldCode =
      ObjectDatabase.open(newCode.getClient(), Page.class, Section.class, Draft.class);

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void resultDependsOnNeitherPositionNorOrder(boolean isSet, boolean isReversed) {
    Draft fog = new Draft("Fog");
    for (Edit edit : EDITS) {
      assertThatThrownBy(() -> editPage(isSet, isReversed, (live, _) -> edit.apply(live, fog)))
          .isInstanceOf(SchemaException.class)
          .hasMessageContainingAll("license", "copyFields", "clearFields");
      assertThat(editPage(isSet, isReversed, (live, _) -> edit.apply(live, clearFields(fog))))
          .containsExactlyInAnyOrder(TIDE, new Current.Draft("Fog", null));
      assertThat(
              editPage(isSet, isReversed, (live, tide) -> edit.apply(live, copyFields(tide, fog))))
          .containsExactlyInAnyOrder(TIDE, new Current.Draft("Fog", "print"));
    }
  }

  @ParameterizedTest
  @CsvSource({"0", "60"})
  void copyBeforeTheReadOfItsOriginalIsRefusedAtTheCommit(int largeWriteCount) {
    Ref<Draft> original = new Ref<>(newCode.run(tx -> tx.create(TIDE)).oid());
    Ref<Section> section = oldCode.run(tx -> tx.create(new Section("news", List.of())));
    Draft copy = new Draft("Tide, revised");
    for (Action<ObjectTransaction> write :
        List.<Action<ObjectTransaction>>of(
            tx -> tx.create(copy), tx -> tx.set(section, new Section("news", List.of(copy))))) {
      assertThatThrownBy(() -> writeBeforeRead(write, largeWriteCount, original))
          .isInstanceOf(SchemaException.class)
          .hasMessageContainingAll("license", "copyFields", "clearFields");
    }
    writeBeforeRead(tx -> tx.create(clearFields(copy)), largeWriteCount, original);
  }

  @ParameterizedTest
  @CsvSource({"0", "60"})
  void equalRecordBeforeAReadOfUnknownFieldsIsAccepted(int largeWriteCount) {
    Ref<Draft> other = new Ref<>(newCode.run(tx -> tx.create(TIDE)).oid());
    Ref<Section> section =
        oldCode.run(tx -> tx.create(new Section("news", List.of(new Draft("Fog")))));
    Section renamed = new Section("archive", List.of(new Draft("Fog")));
    writeBeforeRead(tx -> tx.set(section, renamed), largeWriteCount, other);
    assertThat(oldCode.<Section>read(tx -> tx.get(section))).isEqualTo(renamed);
  }

  @Test
  @ExpectedFailure(bug = 704, message = "the copy has the license")
  void copyWhoseTransactionNeverMeetsItsOriginalKeepsTheFieldOrIsRefused() {
    Ref<Draft> original = createWithNewCode(TIDE);
    Draft form = oldCode.read(tx -> tx.get(original));
    Ref<Draft> copy;
    try {
      copy = oldCode.run(tx -> tx.create(new Draft(form.title() + ", revised")));
    } catch (SchemaException _) {
      return;
    }
    assertThat(readWithNewCode(copy))
        .as("the copy has the license")
        .isEqualTo(new Current.Draft("Tide, revised", "print"));
  }

  /** Between the two, it writes sections of 100 kB. */
  private void writeBeforeRead(
      Action<ObjectTransaction> write, int largeWriteCount, Ref<Draft> read) {
    oldCode.execute(
        tx -> {
          write.accept(tx);
          for (int count = 0; count < largeWriteCount; count++) {
            tx.create(new Section("x".repeat(100_000), List.of()));
          }
          assertThat(tx.get(read)).isEqualTo(new Draft("Tide"));
        });
  }

  @Test
  void copyInANewObjectIsRefusedAndTheTransactionStaysUsable() {
    Ref<Draft> source = createWithNewCode(TIDE);
    try (ObjectTransaction tx = oldCode.begin()) {
      Draft original = tx.get(source);
      Draft modified = new Draft("High " + original.title());
      assertThatThrownBy(() -> tx.create(modified)).isInstanceOf(SchemaException.class);
      Ref<Draft> copy = tx.create(copyFields(original, modified));
      tx.commit();
      assertThat(readWithNewCode(copy)).isEqualTo(new Current.Draft("High Tide", "print"));
    }
  }

  @Test
  void copyBesideAnOriginalFromAnEarlierTransactionIsRefused() {
    Ref<Draft> source = createWithNewCode(TIDE);
    Draft original = oldCode.read(tx -> tx.get(source));
    Draft modified = new Draft("High tide");
    assertRefused(tx -> tx.create(new Section("live", List.of(modified, original))));
    assertRefused(tx -> List.of(original, modified).forEach(tx::create));
  }

  @Test
  void insertionsAndUpdatesThatCannotBeCopiesAreSaved() {
    Ref<Draft> draft = createWithNewCode(TIDE);
    Ref<Section> section =
        oldCode.run(tx -> tx.create(new Section("news", List.of(new Draft("Fog")))));
    oldCode.execute(
        tx -> {
          tx.create(clearFields(new Draft("Inserted before the read")));
          tx.update(draft, old -> new Draft("High " + old.title()));
          tx.set(section, new Section("equal", List.of(new Draft("Fog"))));
          tx.create(new Section("read", tx.get(section).drafts()));
        });
    assertThat(readWithNewCode(draft)).isEqualTo(new Current.Draft("High Tide", "print"));
  }

  private List<Current.Draft> editPage(boolean isSet, boolean isReversed, Edit edit) {
    Ref<Page> page =
        createWithNewCode(
            isSet
                ? new Current.Page(List.of(), Set.of(LIVE))
                : new Current.Page(List.of(LIVE), Set.of()));
    oldCode.execute(
        tx -> {
          Section live =
              (isSet ? tx.get(page).unordered() : tx.get(page).listed()).iterator().next();
          List<Section> edited = edit.apply(live, live.drafts().getFirst());
          List<Section> sections = isReversed ? edited.reversed() : edited;
          tx.set(
              page,
              isSet
                  ? new Page(List.of(), new LinkedHashSet<>(sections))
                  : new Page(sections, Set.of()));
        });
    Current.Page stored = (Current.Page) readWithNewCode(page);
    return Stream.concat(stored.listed().stream(), stored.unordered().stream())
        .flatMap(section -> section.drafts().stream())
        .toList();
  }

  private <T> Ref<T> createWithNewCode(Object value) {
    return new Ref<>(newCode.run(tx -> tx.create(value)).oid());
  }

  private Object readWithNewCode(Ref<?> reference) {
    return newCode.read(tx -> tx.get(new Ref<Object>(reference.oid())));
  }

  private void assertRefused(Action<ObjectTransaction> writes) {
    assertThatThrownBy(() -> oldCode.execute(writes))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining("license");
  }
}
