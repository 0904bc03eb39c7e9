package dev.tidemark.objects;

import dev.tidemark.objects.expression.IndexDefinition;
import dev.tidemark.objects.expression.IndexDefinition.Kind;
import dev.tidemark.objects.expression.IndexDefinition.Projection;
import dev.tidemark.objects.expression.KeyExpression;
import dev.tidemark.objects.index.MemberEntries;
import dev.tidemark.objects.translator.ComponentExpressions;
import dev.tidemark.objects.translator.KeyTranslator;
import dev.tidemark.objects.translator.UntranslatableException;
import dev.tidemark.objects.value.KeyCodec;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The declaration of one index of an {@link IndexedCollection}. It is immutable, and belongs to no
 * database.
 *
 * {@snippet :
 * static final Index<Article, String, String> BY_SECTION =
 *     Index.declareNonUnique("bySection", Article.class, String.class, Article::section)
 *         .orderedBy(Instant.class, Article::publishedAt)
 *         .including(String.class, Article::title);
 * }
 *
 * <p>Each function is translated into data here, and the collection stores that. Keys therefore
 * come from a member's stored fields, and are the same in every process. A function may read
 * components, create key records, test conditions, and call {@link Words} and some methods of
 * strings, collections and {@code Optional}; the manual lists them. Any other is refused with a
 * {@link SchemaException}: store such a key as a component. Keys, sort values and included values
 * have the key types of {@link PersistentSortedMap}.
 *
 * @param <T> the type of the members
 * @param <K> the key type
 * @param <V> the type of the included value, or {@code Void}
 */
public final class Index<T, K, V> {
  /** The limit on the encoded size of a key and its sort value. A longer one refuses the write. */
  public static final int MAX_KEY_BYTES = MemberEntries.MAX_KEY_BYTES;

  final String name;
  final IndexDefinition definition;
  final KeyCodec keyCodec;
  final @Nullable KeyCodec orderCodec;
  final @Nullable KeyCodec includedCodec;
  final boolean isCached;
  final boolean isCounted;
  final String keyTypes;
  final boolean hasWordKeys;
  final JoinFields joinFields;
  private final Class<T> memberType;

  private Index(
      String name,
      Class<T> memberType,
      IndexDefinition definition,
      KeyCodec keyCodec,
      @Nullable KeyCodec orderCodec,
      @Nullable KeyCodec includedCodec,
      boolean isCached,
      boolean isCounted) {
    if (name.isBlank()) {
      throw new IllegalArgumentException("The name of an index must not be blank");
    }
    this.name = name;
    this.memberType = memberType;
    this.definition = definition;
    this.keyCodec = keyCodec;
    this.includedCodec = includedCodec;
    this.orderCodec = orderCodec;
    this.isCached = isCached;
    this.isCounted = isCounted;
    keyTypes = definition.key().getKeyLayout().elementTypes;
    hasWordKeys = definition.hasWordKeys();
    joinFields = new JoinFields(definition);
  }

  /** Declares an index in which no two members have one key. A null key gives no entry. */
  public static <T, K> Index<T, K, Void> declareUnique(
      String name,
      Class<T> memberType,
      Class<K> keyType,
      KeyFunction<? super T, ? extends @Nullable K> keyFunction) {
    return declareIndex(name, Kind.UNIQUE, memberType, keyType, keyFunction);
  }

  /** Declares an index in which members may share a key. A null key gives no entry. */
  public static <T, K> Index<T, K, Void> declareNonUnique(
      String name,
      Class<T> memberType,
      Class<K> keyType,
      KeyFunction<? super T, ? extends @Nullable K> keyFunction) {
    return declareIndex(name, Kind.NON_UNIQUE, memberType, keyType, keyFunction);
  }

  /**
   * Declares an index with any number of keys for each member, such as the {@link Words} of a text.
   * Repeated and null keys are ignored. It is uncached unless {@link #cached} says otherwise.
   */
  public static <T, K> Index<T, K, Void> declareMultiValued(
      String name,
      Class<T> memberType,
      Class<K> keyType,
      KeyFunction<? super T, ? extends Iterable<? extends @Nullable K>> keyFunction) {
    return declareIndex(name, Kind.MULTI_VALUED, memberType, keyType, keyFunction);
  }

  /**
   * Sorts the members of each key by a value that is never null, and then by OID. Without it they
   * sort by OID, which is not the order of their creation.
   */
  public <S> Index<T, K, V> orderedBy(Class<S> type, KeyFunction<? super T, ? extends S> function) {
    if (definition.kind() == Kind.UNIQUE || definition.order().isPresent()) {
      throw new IllegalStateException(
          "The index %s is unique or already ordered. To sort by several values, use a record of them"
              .formatted(name));
    }
    KeyCodec codec = KeyCodec.create(type);
    Projection order = translateFunction(name, memberType, codec, false, function);
    IndexDefinition ordered =
        new IndexDefinition(
            definition.kind(), definition.key(), Optional.of(order), definition.included());
    return new Index<>(
        name, memberType, ordered, keyCodec, codec, includedCodec, isCached, isCounted);
  }

  /**
   * Stores a value in each entry, so that a query for it loads no member. If the value is null or
   * has over 480 bytes, queries compute it from the member instead.
   */
  public <W> Index<T, K, W> including(
      Class<W> type, KeyFunction<? super T, ? extends @Nullable W> function) {
    if (includedCodec != null) {
      throw new IllegalStateException(
          "The index %s already includes a value. To include several, use a record of them"
              .formatted(name));
    }
    KeyCodec codec = KeyCodec.create(type);
    Projection included = translateFunction(name, memberType, codec, false, function);
    IndexDefinition extended =
        new IndexDefinition(
            definition.kind(), definition.key(), definition.order(), Optional.of(included));
    return new Index<>(
        name, memberType, extended, keyCodec, orderCodec, codec, isCached, isCounted);
  }

  /**
   * Sets whether clients cache the index's nodes, or send each query to a server. Caching does not
   * pay if entries change more often than one client reads them. It applies when the index is
   * built.
   */
  public Index<T, K, V> cached(boolean enabled) {
    return new Index<>(
        name, memberType, definition, keyCodec, orderCodec, includedCodec, enabled, isCounted);
  }

  /**
   * Has every write maintain the number of entries, in all and for each key, so that {@link
   * IndexQuery#countEntries} and {@link IndexQuery#countByKey} read no entry. Writers do not
   * conflict on a count. {@link IndexedCollection#buildIndex} adds counts to an existing index.
   */
  public Index<T, K, V> counted() {
    return new Index<>(
        name, memberType, definition, keyCodec, orderCodec, includedCodec, isCached, true);
  }

  public String getName() {
    return name;
  }

  @Override
  public String toString() {
    return name + " " + definition;
  }

  KeyCodec getOrderCodec() {
    if (orderCodec == null) {
      throw new IllegalStateException(
          "The index %s has no sort value. Declare one with orderedBy".formatted(name));
    }
    return orderCodec;
  }

  Projection translateValue(KeyCodec codec, KeyFunction<?, ?> function) {
    return translateFunction(name, memberType, codec, false, function);
  }

  private static <T, K> Index<T, K, Void> declareIndex(
      String name,
      Kind kind,
      Class<T> memberType,
      Class<K> keyType,
      KeyFunction<?, ?> keyFunction) {
    KeyCodec codec = KeyCodec.create(keyType);
    boolean isMultiValued = kind == Kind.MULTI_VALUED;
    Projection key = translateFunction(name, memberType, codec, isMultiValued, keyFunction);
    IndexDefinition definition = new IndexDefinition(kind, key, Optional.empty(), Optional.empty());
    return new Index<>(name, memberType, definition, codec, null, null, !isMultiValued, false);
  }

  private static Projection translateFunction(
      String name,
      Class<?> memberType,
      KeyCodec codec,
      boolean isList,
      KeyFunction<?, ?> function) {
    try {
      KeyExpression result =
          KeyTranslator.translateFunction(
              memberType, isList, Objects.requireNonNull(function, "function"));
      return new Projection(
          codec.layout(),
          isList
              ? ComponentExpressions.flattenKeys(result, codec)
              : ComponentExpressions.flattenKey(result, codec));
    } catch (UntranslatableException e) {
      throw new SchemaException(
          "The index %s cannot be stored as data: its function %s. Store the value as a component of %s, and index that component"
              .formatted(name, e.getMessage(), memberType.getSimpleName()),
          e);
    }
  }
}
