package dev.tidemark.objects.expression;

import dev.tidemark.objects.expression.IndexDefinition.Kind;
import dev.tidemark.objects.expression.IndexDefinition.Projection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Compares a declaration with a stored definition. It matches only if it gives the stored entries
 * for every stored record, whichever code version wrote that record. So the two are equal, except
 * for these differences:
 *
 * <ul>
 *   <li>The version of the tokenizer, which {@link IndexDefinition#hasOtherTokenizer} reports.
 *   <li>A stored field without a default: every indexed member has that field.
 *   <li>A default of null in place of an empty list, where only the elements are read.
 *   <li>A stored expression without {@linkplain KeyExpression#createGuard guards}, as release 0.4
 *       wrote it. Guards change only the keys of members for which the Java function has no result.
 *   <li>The aliases of a field, if no member depends on {@link #getUnsharedNames}.
 * </ul>
 */
public final class DeclarationMatch {
  private final Set<String> unsharedNames = new HashSet<>();
  private final boolean isMatch;

  public DeclarationMatch(IndexDefinition stored, IndexDefinition declared) {
    isMatch =
        stored.kind() == declared.kind()
            && matchProjection(stored.key(), declared.key(), stored.kind() == Kind.MULTI_VALUED)
            && matchOptional(stored.order(), declared.order())
            && matchOptional(stored.included(), declared.included());
  }

  /** Returns whether both give equal entries for each record without any of the unshared names. */
  public boolean isMatch() {
    return isMatch;
  }

  /** Returns the names under which only one of the two reads a field. */
  public Set<String> getUnsharedNames() {
    return unsharedNames;
  }

  private boolean matchOptional(Optional<Projection> stored, Optional<Projection> declared) {
    return stored.isPresent() == declared.isPresent()
        && (stored.isEmpty() || matchProjection(stored.get(), declared.orElseThrow(), false));
  }

  private boolean matchProjection(Projection stored, Projection declared, boolean isIterated) {
    KeyExpression expression = stored.expression();
    boolean hasGuards = !expression.equals(expression.removeGuards());
    return stored.layout().equals(declared.layout())
        && matchExpression(
            expression,
            hasGuards ? declared.expression() : declared.expression().removeGuards(),
            isIterated);
  }

  private boolean matchExpression(
      KeyExpression stored, KeyExpression declared, boolean isIterated) {
    if (stored.operator() != declared.operator()) {
      return false;
    }
    if (stored.operator() == KeyOperator.FIELD) {
      return matchNames(stored.arguments(), declared.arguments())
          && matchExpression(stored.operands().getFirst(), declared.operands().getFirst(), false)
          && matchDefault(stored.operands(), declared.operands(), isIterated);
    }
    return (stored.usesTokenizer() || stored.arguments().equals(declared.arguments()))
        && stored.operands().size() == declared.operands().size()
        && IntStream.range(0, stored.operands().size())
            .allMatch(
                index ->
                    matchExpression(
                        stored.operands().get(index),
                        declared.operands().get(index),
                        stored.operator() == KeyOperator.FLAT_MAP));
  }

  private boolean matchNames(List<String> stored, List<String> declared) {
    Stream.concat(stored.stream(), declared.stream())
        .filter(name -> stored.contains(name) != declared.contains(name))
        .forEach(unsharedNames::add);
    return stored.contains(declared.getFirst());
  }

  private static boolean matchDefault(
      List<KeyExpression> storedOperands,
      List<KeyExpression> declaredOperands,
      boolean isIterated) {
    if (storedOperands.size() == 1 || declaredOperands.size() == 1) {
      return storedOperands.size() == 1;
    }
    KeyExpression stored = storedOperands.getLast();
    KeyExpression declared = declaredOperands.getLast();
    return stored.equals(declared)
        || (isIterated
            && stored.equals(KeyExpression.NULL)
            && declared.equals(KeyExpression.EMPTY_LIST));
  }
}
