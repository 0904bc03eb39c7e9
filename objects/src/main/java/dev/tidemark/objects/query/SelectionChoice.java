package dev.tidemark.objects.query;

import dev.tidemark.tree.MapQuery;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The selection of a query whose word searches have two forms. Their character pairs find more
 * texts, but may leave no term for an intersection. The choice does not depend on the order in
 * which the terms are added.
 *
 * @param compact has the form with the fewest terms of each search
 * @param preferred null if it equals {@code compact}, or if {@code exceedsLimit}
 * @param exceedsLimit whether the preferred forms exceed {@link MapQuery#MAX_TERM_COUNT}
 */
public record SelectionChoice(
    EntrySelection compact, @Nullable EntrySelection preferred, boolean exceedsLimit) {
  public SelectionChoice(EntrySelection selection) {
    this(selection, null, false);
  }

  public EntrySelection getSelection() {
    return Objects.requireNonNullElse(preferred, compact);
  }

  /** Applies {@code change}, which adds {@code addedTermCount} terms, to both forms. */
  public SelectionChoice changeSelection(int addedTermCount, UnaryOperator<EntrySelection> change) {
    return changeForms(change.apply(compact), preferred != null, addedTermCount, change);
  }

  /** Keeps the members that have all encoded keys of one list. Neither list is empty. */
  public SelectionChoice narrowToAllKeys(List<byte[]> preferredKeys, List<byte[]> otherKeys) {
    boolean hasTwoForms = otherKeys.size() < preferredKeys.size();
    return changeForms(
        compact.narrowToAllKeys(hasTwoForms ? otherKeys : preferredKeys),
        hasTwoForms || preferred != null,
        preferredKeys.size() - 1,
        selection -> selection.narrowToAllKeys(preferredKeys));
  }

  public SelectionChoice intersect(SelectionChoice other) {
    EntrySelection newCompact = compact.intersect(other.compact);
    return other.exceedsLimit
        ? new SelectionChoice(newCompact, null, true)
        : changeForms(
            newCompact,
            preferred != null || other.preferred != null,
            other.getSelection().countTerms(),
            selection -> selection.intersect(other.getSelection()));
  }

  private SelectionChoice changeForms(
      EntrySelection newCompact,
      boolean hasTwoForms,
      int addedTermCount,
      UnaryOperator<EntrySelection> preferredChange) {
    if (exceedsLimit || getSelection().countTerms() + addedTermCount > MapQuery.MAX_TERM_COUNT) {
      return new SelectionChoice(newCompact, null, true);
    }
    return new SelectionChoice(
        newCompact, hasTwoForms ? preferredChange.apply(getSelection()) : null, false);
  }
}
