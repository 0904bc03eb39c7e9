package dev.tidemark.objects;

import static dev.tidemark.objects.UnknownFields.copyFields;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whether a nested record has moved does not depend on the order of its parents in their list. */
@SuppressWarnings("SameNameButDifferent") // Two code versions declare the same types.
class MovedRecordsTest {
  interface Current {
    @StoredType(name = "Draft")
    record Draft(String title, String license) {}

    @StoredType(name = "Section")
    record Section(String name, List<Draft> drafts) {}

    @StoredType(name = "Page")
    record Page(List<Section> sections) {}
  }

  record Draft(String title) {}

  record Section(String name, List<Draft> drafts) {}

  record Page(List<Section> sections) {}

  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private static final Current.Draft TIDE = new Current.Draft("Tide", "print");
  private static final Current.Draft FOG = new Current.Draft("Fog", null);

  private final ObjectDatabase newCode = SERVER.openDatabase(Current.Page.class);
  private final ObjectDatabase oldCode = ObjectDatabase.open(newCode.getClient(), Page.class);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void moveToANewParentBesideANewInstanceIsRefused(boolean isReversed) {
    for (Function<Section, Section> modification :
        List.<Function<Section, Section>>of(
            live -> copyFields(live, createSection("renamed")),
            _ -> createSection("live"),
            _ -> createSection("renamed"))) {
      assertThatThrownBy(
              () ->
                  replaceSection(
                      isReversed,
                      live ->
                          List.of(new Section("archive", live.drafts()), modification.apply(live))))
          .isInstanceOf(SchemaException.class)
          .hasMessageContaining("license");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordInACopyOfItsParentIsNotMoved(boolean isReversed) {
    assertThat(
            replaceSection(
                isReversed,
                live ->
                    List.of(
                        createSection("news"),
                        copyFields(live, new Section("renamed", live.drafts())))))
        .containsExactlyInAnyOrder(FOG, TIDE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordWhoseParentChangesOnlyACollectionIsNotMoved(boolean isReversed) {
    assertThat(
            replaceSection(
                isReversed,
                live ->
                    List.of(
                        createSection("news"),
                        new Section("live", List.of(new Draft("Fog"), live.drafts().getFirst())))))
        .containsExactlyInAnyOrder(FOG, FOG, TIDE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void moveToASecondCopyOfTheParentBesideANewInstanceIsRefused(boolean isReversed) {
    for (String name : List.of("live", "renamed")) {
      assertThatThrownBy(
              () ->
                  replaceSection(
                      isReversed,
                      live ->
                          List.of(
                              copyFields(live, new Section("archive", live.drafts())),
                              copyFields(live, createSection(name)))))
          .isInstanceOf(SchemaException.class)
          .hasMessageContaining("license");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondCopyOfTheParentMovesNoRecord(boolean isReversed) {
    assertThat(
            replaceSection(
                isReversed,
                live ->
                    List.of(
                        copyFields(live, createSection("news")),
                        copyFields(
                            live,
                            new Section(
                                "live", List.of(new Draft("Fog"), live.drafts().getFirst()))))))
        .containsExactlyInAnyOrder(FOG, FOG, TIDE);
  }

  private static Section createSection(String name) {
    return new Section(name, List.of(new Draft("Fog")));
  }

  /** Lets old code replace the only section of a page, and returns the stored drafts. */
  private List<Current.Draft> replaceSection(
      boolean isReversed, Function<Section, List<Section>> replacement) {
    Current.Section live = new Current.Section("live", List.of(TIDE));
    Ref<Current.Page> page = newCode.run(tx -> tx.create(new Current.Page(List.of(live))));
    Ref<Page> oldPage = new Ref<>(page.oid());
    oldCode.execute(
        tx -> {
          List<Section> sections = replacement.apply(tx.get(oldPage).sections().getFirst());
          tx.set(oldPage, new Page(isReversed ? sections.reversed() : sections));
        });
    List<Current.Section> stored = newCode.read(tx -> tx.get(page).sections());
    return stored.stream().flatMap(section -> section.drafts().stream()).toList();
  }
}
