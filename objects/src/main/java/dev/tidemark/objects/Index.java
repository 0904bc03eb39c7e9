package dev.tidemark.objects;

import java.util.List;
import java.util.Objects;
import java.util.function.Function;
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
 * <p>Each function must depend only on its argument, and give the same results in every code
 * version. To change one, declare an index with another name. Keys, sort values and included values
 * have the key types of {@link PersistentSortedMap}.
 *
 * @param <T> the type of the members
 * @param <K> the key type
 * @param <V> the type of the included value, or {@code Void}
 */
public final class Index<T, K, V> {
  /** The limit on the encoded size of a key and its sort value. A longer one refuses the write. */
  public static final int MAX_KEY_BYTES = 500;

  enum Kind {
    UNIQUE,
    NON_UNIQUE,
    MULTI_VALUED
  }

  /** A value that is computed from a member. */
  record Projection<T>(KeyCodec codec, Function<? super T, ? extends @Nullable Object> function) {}

  final String name;
  final Kind kind;
  final Class<T> memberType;
  final KeyCodec keyCodec;
  final Function<? super T, ? extends Iterable<? extends @Nullable Object>> keyFunction;
  final @Nullable Projection<T> order;
  final @Nullable Projection<T> included;
  final boolean isCached;

  /** Everything but the functions that decides an entry's bytes. The collection stores it. */
  final String signature;

  private Index(
      String name,
      Kind kind,
      Class<T> memberType,
      KeyCodec keyCodec,
      Function<? super T, ? extends Iterable<? extends @Nullable Object>> keyFunction,
      @Nullable Projection<T> order,
      @Nullable Projection<T> included,
      boolean isCached) {
    if (name.isBlank()) {
      throw new IllegalArgumentException("The name of an index must not be blank");
    }
    this.name = name;
    this.kind = kind;
    this.memberType = memberType;
    this.keyCodec = keyCodec;
    this.keyFunction = Objects.requireNonNull(keyFunction, "keyFunction");
    this.order = order;
    this.included = included;
    this.isCached = isCached;
    signature =
        "%s(%s)".formatted(kind, keyCodec.layout())
            + (order == null ? "" : " orderedBy(" + order.codec().layout() + ")")
            + (included == null ? "" : " including(" + included.codec().layout() + ")");
  }

  /** Declares an index in which no two members have one key. A null key gives no entry. */
  public static <T, K> Index<T, K, Void> declareUnique(
      String name,
      Class<T> memberType,
      Class<K> keyType,
      Function<? super T, ? extends @Nullable K> keyFunction) {
    return declareSingleValued(name, Kind.UNIQUE, memberType, keyType, keyFunction);
  }

  /** Declares an index in which members may share a key. A null key gives no entry. */
  public static <T, K> Index<T, K, Void> declareNonUnique(
      String name,
      Class<T> memberType,
      Class<K> keyType,
      Function<? super T, ? extends @Nullable K> keyFunction) {
    return declareSingleValued(name, Kind.NON_UNIQUE, memberType, keyType, keyFunction);
  }

  /**
   * Declares an index with any number of keys for each member, such as the {@link Words} of a text.
   * Repeated and null keys are ignored. It is uncached unless {@link #cached} says otherwise.
   */
  public static <T, K> Index<T, K, Void> declareMultiValued(
      String name,
      Class<T> memberType,
      Class<K> keyType,
      Function<? super T, ? extends Iterable<? extends @Nullable K>> keyFunction) {
    KeyCodec codec = KeyCodec.create(keyType);
    return new Index<>(name, Kind.MULTI_VALUED, memberType, codec, keyFunction, null, null, false);
  }

  /**
   * Sorts the members of each key by a value that is never null, and then by OID. Without it they
   * sort by OID, which is not the order of their creation.
   */
  public <S> Index<T, K, V> orderedBy(Class<S> type, Function<? super T, ? extends S> function) {
    if (kind == Kind.UNIQUE || order != null) {
      throw new IllegalStateException(
          "The index %s is unique or already ordered. To sort by several values, use a record of them"
              .formatted(name));
    }
    Projection<T> newOrder = new Projection<>(KeyCodec.create(type), function);
    return new Index<>(name, kind, memberType, keyCodec, keyFunction, newOrder, included, isCached);
  }

  /**
   * Stores a value in each entry, so that a query for it loads no member. If the value is null or
   * has over 480 bytes, queries compute it from the member instead.
   */
  public <W> Index<T, K, W> including(
      Class<W> type, Function<? super T, ? extends @Nullable W> function) {
    if (included != null) {
      throw new IllegalStateException(
          "The index %s already includes a value. To include several, use a record of them"
              .formatted(name));
    }
    Projection<T> newIncluded = new Projection<>(KeyCodec.create(type), function);
    return new Index<>(name, kind, memberType, keyCodec, keyFunction, order, newIncluded, isCached);
  }

  /**
   * Sets whether clients cache the index's nodes, or send each query to a server. Caching does not
   * pay if entries change more often than one client reads them. It applies when the index is
   * built.
   */
  public Index<T, K, V> cached(boolean enabled) {
    return new Index<>(name, kind, memberType, keyCodec, keyFunction, order, included, enabled);
  }

  public String getName() {
    return name;
  }

  @Override
  public String toString() {
    return name + " " + signature;
  }

  private static <T, K> Index<T, K, Void> declareSingleValued(
      String name,
      Kind kind,
      Class<T> memberType,
      Class<K> keyType,
      Function<? super T, ? extends @Nullable K> keyFunction) {
    Objects.requireNonNull(keyFunction, "keyFunction");
    Function<T, List<Object>> listFunction =
        member -> {
          Object key = keyFunction.apply(member);
          return key == null ? List.of() : List.of(key);
        };
    return new Index<>(
        name, kind, memberType, KeyCodec.create(keyType), listFunction, null, null, true);
  }
}
