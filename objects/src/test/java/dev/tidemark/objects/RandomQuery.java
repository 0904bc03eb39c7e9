package dev.tidemark.objects;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A query that a seed decides, with a model that computes its result from the members alone. */
final class RandomQuery {
  record Article(String slug, String section, String author, int day, List<String> tags) {}

  /** One result. */
  record Row(String key, int day, long oid) {}

  /** An index, with the members' keys in it and the number of possible keys. */
  private record Source(
      Index<Article, String, String> index,
      Function<Article, List<String>> keys,
      int keyCount,
      boolean isMultiValued) {}

  /** Conditions on one index. */
  private static final class Term {
    Source source;
    UnaryOperator<IndexQuery<Article, String, String>> narrowing = query -> query;
    Predicate<String> acceptsKey = _ -> true;
    List<String> requiredKeys = List.of();
    boolean hasSortOrder;

    Stream<String> streamKeys(Article article) {
      List<String> keys = source.keys.apply(article);
      return keys.containsAll(requiredKeys)
          ? keys.stream().distinct().filter(acceptsKey).sorted()
          : Stream.empty();
    }
  }

  private static final int DAY_COUNT = 40;
  private static final int TAG_COUNT = 60;
  private static final Index<Article, String, String> BY_SLUG =
      Index.declareUnique("bySlug", Article.class, String.class, Article::slug)
          .including(String.class, Article::slug);
  private static final Index<Article, String, String> BY_SECTION =
      addOrder(Index.declareNonUnique("bySection", Article.class, String.class, Article::section));
  private static final Index<Article, String, String> BY_AUTHOR =
      addOrder(Index.declareNonUnique("byAuthor", Article.class, String.class, Article::author))
          .cached(false);
  private static final Index<Article, String, String> BY_TAG_IN_RUNS =
      addOrder(Index.declareMultiValued("byTagInRuns", Article.class, String.class, Article::tags));
  private static final Index<Article, String, String> BY_TAG_IN_TREE =
      addOrder(Index.declareMultiValued("byTagInTree", Article.class, String.class, Article::tags))
          .cached(true);
  private static final List<Source> SOURCES =
      List.of(
          new Source(BY_SLUG, article -> List.of(article.slug), 900, false),
          new Source(BY_SECTION, article -> List.of(article.section), 4, false),
          new Source(BY_AUTHOR, article -> Stream.ofNullable(article.author).toList(), 25, false),
          new Source(BY_TAG_IN_RUNS, Article::tags, TAG_COUNT, true),
          new Source(BY_TAG_IN_TREE, Article::tags, TAG_COUNT, true));

  final int pageSize;
  private final Random random;
  private final List<Term> terms = new ArrayList<>();
  private final boolean descending;
  private IntPredicate acceptsDay = _ -> true;
  private UnaryOperator<IndexQuery<Article, String, String>> dayNarrowing = query -> query;
  private boolean hasSortOrder;

  RandomQuery(long seed) {
    random = new Random(seed * 0x9e3779b97f4a7c15L);
    descending = random.nextBoolean();
    pageSize = List.of(3, 20, 300).get(random.nextInt(3));
    terms.add(createTerm(SOURCES.get(random.nextInt(SOURCES.size()))));
    if (!terms.getFirst().source.index.equals(BY_SLUG)) {
      while (random.nextInt(3) == 0) {
        terms.add(createTerm(SOURCES.get(random.nextInt(1, SOURCES.size()))));
        hasSortOrder = true;
      }
      chooseSortRange();
    }
    hasSortOrder |= terms.getFirst().hasSortOrder;
  }

  static List<Index<Article, String, String>> listIndexes() {
    return SOURCES.stream().map(Source::index).toList();
  }

  static Article createArticle(Random random, int slugNumber) {
    return new Article(
        "k" + slugNumber,
        chooseKey(random, 4),
        random.nextInt(10) == 0 ? null : chooseKey(random, 25),
        random.nextInt(DAY_COUNT) - 5,
        Stream.generate(() -> chooseKey(random, TAG_COUNT)).limit(random.nextInt(14)).toList());
  }

  IndexQuery<Article, String, String> select(
      IndexedCollection<Article> articles, ObjectSnapshot snapshot) {
    IndexQuery<Article, String, String> query = null;
    for (Term term : terms) {
      var selected = term.narrowing.apply(articles.select(snapshot, term.source.index));
      query = query == null ? dayNarrowing.apply(selected) : query.intersect(selected);
    }
    return descending ? query.descending() : query;
  }

  /** Returns every selected entry, also the repetitions of a member, in the order of the keys. */
  List<Row> listAllRows(Map<Long, Article> articlesByOid) {
    List<Row> rows = new ArrayList<>();
    articlesByOid.forEach(
        (oid, article) -> {
          if (acceptsDay.test(article.day)
              && terms.stream().allMatch(term -> term.streamKeys(article).findAny().isPresent())) {
            terms
                .getFirst()
                .streamKeys(article)
                .forEach(key -> rows.add(new Row(key, article.day, oid)));
          }
        });
    rows.sort(
        Comparator.comparing(Row::key).thenComparingInt(Row::day).thenComparingLong(Row::oid));
    return descending ? rows.reversed() : rows;
  }

  /** Returns whether {@link IndexQuery#intersect} accepts it. */
  boolean isFilter() {
    return !terms.getFirst().source.index.equals(BY_SLUG);
  }

  /** Makes the terms so far the filters of a query of all keys of a random index. */
  void prependAllKeys() {
    Term allKeys = new Term();
    allKeys.source = SOURCES.get(random.nextInt(1, SOURCES.size()));
    terms.addFirst(allKeys);
    hasSortOrder = true;
  }

  List<Row> listResults(Map<Long, Article> articlesByOid) {
    List<Row> rows = listAllRows(articlesByOid);
    if (!hasSortOrder) {
      return rows;
    }
    List<Row> members = new ArrayList<>();
    Comparator<Row> order =
        Comparator.comparingInt(Row::day).thenComparingLong(Row::oid).thenComparing(Row::key);
    for (Row row : rows.stream().sorted(order).toList()) {
      if (members.isEmpty() || members.getLast().oid != row.oid) {
        members.add(row);
      }
    }
    return descending ? members.reversed() : members;
  }

  private Term createTerm(Source source) {
    Term term = new Term();
    term.source = source;
    String key = chooseKey(random, source.keyCount + 1);
    String other = chooseKey(random, source.keyCount);
    List<String> keys = Stream.generate(() -> chooseKey(random, source.keyCount)).limit(5).toList();
    switch (random.nextInt(source.isMultiValued ? 9 : 7)) {
      case 0 -> {}
      case 1, 2 -> {
        term.narrowing = query -> query.equalTo(key);
        term.acceptsKey = key::equals;
      }
      case 3 -> {
        List<String> anyKeys = keys.subList(0, random.nextInt(6));
        term.narrowing = query -> query.withAnyKey(anyKeys);
        term.acceptsKey = anyKeys::contains;
        term.hasSortOrder = !source.index.equals(BY_SLUG);
      }
      case 4 -> {
        String prefix = key.substring(0, 2);
        term.narrowing = query -> query.startingWith(prefix);
        term.acceptsKey = each -> each.startsWith(prefix);
        term.hasSortOrder = source.isMultiValued;
      }
      case 5 -> {
        term.narrowing = query -> query.atLeast(key).lessThan(other);
        term.acceptsKey = each -> each.compareTo(key) >= 0 && each.compareTo(other) < 0;
      }
      case 6 -> {
        term.narrowing = query -> query.greaterThan(key).atMost(other);
        term.acceptsKey = each -> each.compareTo(key) > 0 && each.compareTo(other) <= 0;
      }
      case 7 -> {
        term.requiredKeys = keys.subList(0, random.nextInt(1, 5));
        term.narrowing = query -> query.withAllKeys(term.requiredKeys);
        term.acceptsKey = keys.getFirst()::equals;
        term.hasSortOrder = true;
      }
      default -> {
        term.requiredKeys = List.of(key, other);
        term.narrowing = query -> query.withBothKeys(key, other);
        term.acceptsKey = key::equals;
        term.hasSortOrder = true;
      }
    }
    return term;
  }

  private void chooseSortRange() {
    int low = random.nextInt(DAY_COUNT / 2) - 5;
    int high = low + random.nextInt(DAY_COUNT) - 2;
    switch (random.nextInt(8)) {
      case 0 -> {
        dayNarrowing = query -> query.sortValueAtLeast(low).sortValueLessThan(high);
        acceptsDay = day -> day >= low && day < high;
      }
      case 1 -> {
        dayNarrowing = query -> query.sortValueGreaterThan(low);
        acceptsDay = day -> day > low;
      }
      case 2 -> {
        dayNarrowing = query -> query.sortValueAtMost(high);
        acceptsDay = day -> day <= high;
      }
      case 3 -> dayNarrowing = IndexQuery::orderBySortValue;
      default -> {
        return;
      }
    }
    hasSortOrder = true;
  }

  /** Low numbers are far more frequent. */
  private static String chooseKey(Random random, int keyCount) {
    return "k" + (int) (keyCount * Math.pow(random.nextDouble(), 3));
  }

  private static Index<Article, String, String> addOrder(Index<Article, String, Void> index) {
    return index.orderedBy(Integer.class, Article::day).including(String.class, Article::slug);
  }
}
