package dev.tidemark.objects;

import static dev.tidemark.objects.UnknownFields.copyFields;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whether a nested record has moved does not depend on the iteration order of a set. */
@SuppressWarnings("SameNameButDifferent") // Two code versions declare the same types.
class SetElementMovesTest {
  interface Current {
    @StoredType(name = "Draft")
    record Draft(String title, String license) {}

    @StoredType(name = "Section")
    record Section(String name, int revision, List<Draft> drafts) {}

    @StoredType(name = "Page")
    record Page(Set<Section> sections) {}
  }

  record Draft(String title) {}

  record Section(String name, int revision, List<Draft> drafts) {}

  record Page(Set<Section> sections) {}

  /** Computes the new sections from the one that has {@link #TIDE}. */
  private interface Replacement extends Function<Section, List<Section>> {}

  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private static final Current.Draft TIDE = new Current.Draft("Tide", "print");
  private static final List<Draft> NEW_DRAFTS = List.of(new Draft("Fog"));

  private final ObjectDatabase newCode = SERVER.openDatabase(Current.Page.class);
  private final ObjectDatabase oldCode = ObjectDatabase.open(newCode.getClient(), Page.class);
  private Current.Section emptySection = new Current.Section("archive", 2, List.of());

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void moveBetweenChangedElementsIsRefused(boolean isReversed) {
    assertRefused(
        isReversed,
        live ->
            List.of(new Section("live", 2, NEW_DRAFTS), new Section("archive", 3, live.drafts())));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unchangedDistinctComponentMatchesTheElements(boolean isReversed) {
    assertSaved(
        isReversed,
        live ->
            List.of(new Section("live", 2, live.drafts()), new Section("archive", 3, NEW_DRAFTS)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void componentsThatDisagreeMatchNoElement(boolean isReversed) {
    assertRefused(
        isReversed,
        live ->
            List.of(new Section("live", 2, NEW_DRAFTS), new Section("archive", 1, live.drafts())));
    assertRefused(
        isReversed,
        live ->
            List.of(new Section("live", 2, live.drafts()), new Section("archive", 1, NEW_DRAFTS)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void elementsThatDifferOnlyInCollectionsNeedCopyFields(boolean isReversed) {
    emptySection = new Current.Section("live", 1, List.of());
    assertRefused(
        isReversed, live -> List.of(new Section("live", 1, NEW_DRAFTS), appendDraft(live)));
    assertSaved(
        isReversed,
        live -> List.of(new Section("live", 1, NEW_DRAFTS), copyFields(live, appendDraft(live))));
  }

  private static Section appendDraft(Section section) {
    return new Section(
        section.name(),
        section.revision(),
        List.of(section.drafts().getFirst(), NEW_DRAFTS.getFirst()));
  }

  private void assertRefused(boolean isReversed, Replacement replacement) {
    assertThatThrownBy(() -> replaceSections(isReversed, replacement))
        .isInstanceOf(SchemaException.class)
        .hasMessageContaining("license");
  }

  private void assertSaved(boolean isReversed, Replacement replacement) {
    assertThat(replaceSections(isReversed, replacement))
        .containsOnly(TIDE, new Current.Draft("Fog", null));
  }

  /** Lets old code replace the sections of a new page, and returns the stored drafts. */
  private List<Current.Draft> replaceSections(boolean isReversed, Replacement replacement) {
    List<Current.Section> initial =
        List.of(new Current.Section("live", 1, List.of(TIDE)), emptySection);
    Ref<Current.Page> page =
        newCode.run(tx -> tx.create(new Current.Page(new LinkedHashSet<>(initial))));
    Ref<Page> oldPage = new Ref<>(page.oid());
    oldCode.execute(
        tx -> {
          Section live =
              tx.get(oldPage).sections().stream()
                  .filter(section -> !section.drafts().isEmpty())
                  .findFirst()
                  .orElseThrow();
          List<Section> sections = replacement.apply(live);
          tx.set(
              oldPage, new Page(new LinkedHashSet<>(isReversed ? sections.reversed() : sections)));
        });
    Set<Current.Section> stored = newCode.read(tx -> tx.get(page).sections());
    return stored.stream().flatMap(section -> section.drafts().stream()).toList();
  }
}
