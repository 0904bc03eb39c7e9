package dev.tidemark.objects.expression;

import dev.tidemark.objects.StoredType;
import dev.tidemark.objects.text.TokenizerVersion;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that decides the entries of an index. The collection stores it, and every writer and
 * command computes the entries from it alone.
 *
 * @param key a list of keys if the index is multi-valued
 */
@StoredType(name = "tidemark.IndexDefinition")
public record IndexDefinition(
    Kind kind, Projection key, Optional<Projection> order, Optional<Projection> included) {
  public enum Kind {
    UNIQUE,
    NON_UNIQUE,
    MULTI_VALUED
  }

  /** A value that is computed from a member, with the name of its {@link KeyLayout}. */
  @StoredType(name = "tidemark.Projection")
  public record Projection(String layout, KeyExpression expression) {
    public KeyLayout getKeyLayout() {
      return KeyLayout.getInstance(layout);
    }

    Projection withCurrentTokenizer() {
      return new Projection(layout, expression.withCurrentTokenizer());
    }

    @Override
    public String toString() {
      return layout + ": " + expression;
    }
  }

  /** Returns the stored names of all fields that it reads, at any depth. */
  public Set<String> collectFieldNames() {
    return collectFields().stream().flatMap(List::stream).collect(Collectors.toUnmodifiableSet());
  }

  /** Returns each field that it reads, as the list of the field's names. */
  public Set<List<String>> collectFields() {
    return streamExpressions()
        .flatMap(KeyExpression::streamNodes)
        .filter(node -> node.operator() == KeyOperator.FIELD)
        .map(KeyExpression::arguments)
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Returns the elements of a key if counts have a counter for each key, and otherwise null. */
  public @Nullable String findCountedKeyTypes() {
    return kind == Kind.UNIQUE ? null : key.getKeyLayout().elementTypes;
  }

  /** Returns whether a key may be a word's, which keeps only the start of a long word. */
  public boolean hasWordKeys() {
    return key.expression().streamNodes().anyMatch(KeyExpression::usesTokenizer);
  }

  /** Returns whether the keys of a text include its {@code SearchKeys}. */
  public boolean hasSearchKeys() {
    return key.expression()
        .streamNodes()
        .anyMatch(
            node ->
                node.operator() == KeyOperator.WORDS
                    && TokenizerVersion.hasSearchKeys(node.arguments().getFirst()));
  }

  public IndexDefinition withCurrentTokenizer() {
    return new IndexDefinition(
        kind,
        key.withCurrentTokenizer(),
        order.map(Projection::withCurrentTokenizer),
        included.map(Projection::withCurrentTokenizer));
  }

  /** Returns whether it splits words with a {@link TokenizerVersion} that this process lacks. */
  public boolean hasOtherTokenizer() {
    return !equals(withCurrentTokenizer());
  }

  @Override
  public String toString() {
    return "%s(%s)".formatted(kind, key)
        + order.map(projection -> " orderedBy(" + projection + ")").orElse("")
        + included.map(projection -> " including(" + projection + ")").orElse("");
  }

  private Stream<KeyExpression> streamExpressions() {
    return Stream.of(Optional.of(key), order, included)
        .flatMap(Optional::stream)
        .map(Projection::expression);
  }
}
