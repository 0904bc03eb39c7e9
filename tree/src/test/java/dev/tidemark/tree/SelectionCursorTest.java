package dev.tidemark.tree;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A key is an integer element for a word, and four bytes for a document. */
class SelectionCursorTest {
  private static final int NODE_BYTES = 1024;
  private static final int PREFIX_BYTES = 3;

  private record Posting(int word, int document) implements Comparable<Posting> {
    @Override
    public int compareTo(Posting other) {
      return Arrays.compare(new int[] {word, document}, new int[] {other.word, other.document});
    }
  }

  /** One map, with a transaction's operations, and the postings that this transaction sees. */
  private static final class TestMap {
    final MemoryNodes nodes = new MemoryNodes();
    final NavigableSet<Posting> postings = new TreeSet<>();
    MapChanges changes = new MapChanges(NODE_BYTES);

    void put(Posting posting) {
      postings.add(posting);
      changes.put(new TreeEntry(toKey(posting), toSuffix(posting.word), new long[] {7}));
    }

    void remove(Posting posting) {
      postings.remove(posting);
      changes.remove(toKey(posting));
    }

    void commit() {
      nodes.applyWrite(changes.createWrite(false));
      changes = new MapChanges(NODE_BYTES);
    }
  }

  private record Term(int mapIndex, Set<Integer> words, PrefixSet prefixes) {}

  private final List<TestMap> maps = List.of(new TestMap(), new TestMap());
  private int pageSize = 10;
  private long maxCursorBytes = Long.MAX_VALUE;
  private int requestCount;
  private int maxRequestCount = Integer.MAX_VALUE;
  private int leafReadCount;

  /** The work that cursors report for each leaf. */
  private int leafWeight = 1;

  private final PageSource server =
      new PageSource() {
        @Override
        public TreeNode fetchPage(MapQuery query) {
          assertThat(++requestCount).isLessThanOrEqualTo(maxRequestCount);
          byte[] request =
              MapRead.encodeAll(List.of(new MapRead(0, query, MapRead.PAGE, DependentReads.NONE)));
          assertThat(request.length).isLessThan(80 << 10);
          return MapRead.decodeAll(request)
              .getFirst()
              .query()
              .readPage(
                  0,
                  oid -> viewMap(oid),
                  new QueryMemory(maxCursorBytes, Long.MAX_VALUE, Long.MAX_VALUE));
        }

        @Override
        public int getPageSize() {
          return pageSize;
        }
      };

  /** The large cases exceed a query's prefixes, its operations, and those of one suffix. */
  @ParameterizedTest
  @CsvSource({"8,300,0", "8,300,40", "40,3000,6000", "2500,60,30", "2500,2,9000"})
  void cursorsEqualAModel(int wordCount, int documentCount, int writeCount) {
    Random random = new Random(wordCount + writeCount);
    for (TestMap map : maps) {
      for (int count = Math.min(6000, wordCount * documentCount / 2); count > 0; count--) {
        map.put(new Posting(random.nextInt(wordCount), random.nextInt(documentCount)));
      }
      map.commit();
      for (int count = writeCount; count > 0; count--) {
        Posting posting = new Posting(random.nextInt(wordCount), random.nextInt(documentCount));
        Posting existing = map.postings.ceiling(posting);
        if (random.nextBoolean()) {
          map.put(posting);
        } else {
          map.remove(existing != null && random.nextInt(4) > 0 ? existing : posting);
        }
      }
    }
    for (int trial = 0; trial < 20; trial++) {
      pageSize = List.of(7, 100, 4096).get(random.nextInt(3));
      List<Term> terms =
          Stream.generate(() -> createTerm(random, wordCount)).limit(1 + trial % 3).toList();
      int low = random.nextBoolean() ? 0 : random.nextInt(documentCount);
      int high = random.nextBoolean() ? documentCount : random.nextInt(documentCount);
      boolean descending = random.nextBoolean();
      for (long cursorBytes : new long[] {trial % 2 * 4L * NODE_BYTES, Long.MAX_VALUE}) {
        maxCursorBytes = cursorBytes;
        assertSelection(terms, low, high, descending);
      }
      Posting first = new Posting(random.nextInt(1 + wordCount / 4), low);
      assertFirstEntries(terms.getFirst(), first, random.nextBoolean());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void scanOfTooManyPrefixesOrLeavesIsSplit(boolean descending) {
    TestMap map = maps.getFirst();
    IntStream.range(0, 9000).forEach(word -> map.put(new Posting(word, word * 7 % 50)));
    IntStream.range(0, 3000).forEach(document -> map.put(new Posting(9000, document)));
    map.commit();
    pageSize = 100;
    assertSelection(List.of(boundWords(0, 0, 8000)), 0, 3000, descending);
    assertThat(requestCount).isOne();
    assertSelection(List.of(boundWords(0, 0, 9000)), 0, 3000, descending);
    assertThat(requestCount).isEqualTo(1 + 2);

    // The limit on leaves is now reached within the keys of one prefix, and between prefixes.
    leafWeight = 700;
    pageSize = 500;
    IntStream.range(1000, 2000).forEach(document -> map.remove(new Posting(9000, document)));
    map.put(new Posting(9001, 1500));
    assertSelection(List.of(boundWords(0, 8000, 9002)), 5, 2990, descending);
    assertThat(requestCount).isGreaterThan(20);
  }

  /** Each document has one word of each term, except that every third lacks one of the terms. */
  @ParameterizedTest
  @CsvSource({"2,4000", "3,2500", "8,200", "16,200", "31,40", "32,1100"})
  void requestsGrowWithTheSumOfWideTerms(int termCount, int wordCount) {
    Random random = new Random(termCount);
    int documentCount = Math.max(wordCount, 300);
    for (int document = 0; document < documentCount; document++) {
      int absentIndex = document % 3 == 0 ? random.nextInt(termCount) : -1;
      for (int index = 0; index < termCount; index++) {
        if (index != absentIndex) {
          // Some words repeat, and a posting of the last documents is a write of the transaction.
          int word = index / 2 * wordCount + (document * 7 + index) % wordCount;
          maps.get(index % 2).put(new Posting(word, document));
        }
      }
      if (document == documentCount - 20) {
        maps.forEach(TestMap::commit);
      }
    }
    maps.getFirst().remove(new Posting(7, 1));
    pageSize = 4096;
    maxRequestCount = 20 + 8 * termCount * (1 + wordCount / MapQuery.MAX_PREFIX_COUNT);
    for (int trial = 0; trial < 6; trial++) {
      List<Term> terms = new ArrayList<>();
      for (int index = 0; index < termCount; index++) {
        int low = index / 2 * wordCount;
        terms.add(
            trial % 3 == 0 || (trial % 3 == 1 && random.nextBoolean())
                ? listWords(index % 2, IntStream.range(low, low + wordCount).toArray())
                : boundWords(index % 2, low, low + wordCount));
      }
      requestCount = 0;
      assertSelection(terms, trial, documentCount - trial, trial % 2 == 0);
    }
  }

  /** A term of one word cannot be split, so the server applies it beside each wide term. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void singleWordNarrowsEveryWideTerm(int singleIndex) {
    for (int document = 0; document < 30_000; document++) {
      maps.get(0).put(new Posting(document % 6000, document));
      maps.get(1).put(new Posting(document * 7 % 6000, document));
      if (document % 100 == 0) {
        maps.get(1).put(new Posting(6000, document));
      }
    }
    maps.forEach(TestMap::commit);
    List<Term> terms = new ArrayList<>(List.of(boundWords(0, 0, 5999), boundWords(1, 1, 6000)));
    terms.add(singleIndex, listWords(1, 6000));
    pageSize = 4096;
    maxRequestCount = 16 + 2 * 6 * 2;

    assertSelection(terms, 0, 30_000, singleIndex == 1);
  }

  @Test
  void clearedMapShowsOnlyItsOperations() {
    TestMap map = maps.getFirst();
    map.put(new Posting(1, 1));
    map.commit();
    map.changes.reset(MapWrite.Action.CLEAR);
    map.postings.clear();
    map.put(new Posting(2, 2));

    assertSelection(List.of(listWords(0, 1, 2)), 0, 9, false);
    assertFirstEntries(listWords(0, 1, 2), new Posting(0, 0), true);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void workFollowsTheRarestTerm(int rareIndex) {
    for (int word = 0; word < 3; word++) {
      for (int document = 0; document < 30_000; document += word == rareIndex ? 10_000 : 1) {
        maps.get(word % 2).put(new Posting(word, document));
      }
    }
    maps.forEach(TestMap::commit);

    assertSelection(List.of(listWords(0, 0), listWords(1, 1), listWords(0, 2)), 0, 30_000, true);
    assertThat(requestCount).isOne();
    assertThat(leafReadCount).isLessThan(16);
    leafReadCount = 0;
    assertFirstEntries(boundWords(0, 0, 3), new Posting(0, 0), false);
    assertThat(leafReadCount).isLessThan(6);
  }

  @Test
  void serializableCheckCoversEveryTermAsFarAsItWasRead() {
    IntStream.range(0, 9).forEach(number -> maps.get(0).put(new Posting(number % 2, number)));
    IntStream.range(0, 9).forEach(number -> maps.get(1).put(new Posting(5, number)));
    maps.forEach(TestMap::commit);
    List<TermSource> sources = createSources(List.of(listWords(0, 0, 1), listWords(1, 5)));
    EntryCursor cursor = new SelectionCursor(sources, KeyInterval.ALL, true, server);
    cursor.readNext();
    cursor.readNext();

    assertThat(isChecked(0, new Posting(0, 7))).isTrue();
    assertThat(isChecked(0, new Posting(1, 99))).isTrue();
    assertThat(isChecked(1, new Posting(5, 7))).isTrue();
    assertThat(isChecked(1, new Posting(5, 6))).isFalse();
    assertThat(isChecked(0, new Posting(2, 8))).isFalse();
  }

  private boolean isChecked(int mapIndex, Posting posting) {
    return maps.get(mapIndex).changes.createWrite(true).checks().stream()
        .anyMatch(interval -> interval.contains(toKey(posting)));
  }

  private void assertSelection(List<Term> terms, int low, int high, boolean descending) {
    NavigableMap<Integer, Posting> expected = findFirstByDocument(terms.getFirst());
    terms.forEach(term -> expected.keySet().retainAll(findFirstByDocument(term).keySet()));
    expected.keySet().removeIf(document -> document < low || document >= high);
    KeyInterval suffixes = new KeyInterval(toSuffix(low), toSuffix(high));

    assertThat(
            readPostings(new SelectionCursor(createSources(terms), suffixes, descending, server)))
        .isEqualTo(List.copyOf((descending ? expected.descendingMap() : expected).values()));
  }

  private void assertFirstEntries(Term term, Posting lowest, boolean descending) {
    NavigableSet<Posting> postings = maps.get(term.mapIndex).postings.tailSet(lowest, true);
    Set<Integer> unseenWords = new HashSet<>(term.words);
    TermSource source = createSources(List.of(term)).getFirst();
    KeyInterval keys = new KeyInterval(toKey(lowest), null);

    assertThat(readPostings(new FirstEntryCursor(source, keys, descending, server)))
        .isEqualTo(
            (descending ? postings.reversed() : postings)
                .stream().filter(posting -> unseenWords.remove(posting.word)).toList());
  }

  private NavigableMap<Integer, Posting> findFirstByDocument(Term term) {
    NavigableMap<Integer, Posting> postings = new TreeMap<>();
    maps.get(term.mapIndex).postings.stream()
        .filter(posting -> term.words.contains(posting.word))
        .forEach(posting -> postings.putIfAbsent(posting.document, posting));
    return postings;
  }

  private List<TermSource> createSources(List<Term> terms) {
    return terms.stream()
        .map(term -> new TermSource(term.mapIndex, term.prefixes, maps.get(term.mapIndex).changes))
        .toList();
  }

  private MapView viewMap(long mapIndex) {
    MapView tree =
        MapView.viewTree(
            oid -> {
              TreeNode node = maps.get((int) mapIndex).nodes.getNode(oid);
              leafReadCount += node.isLeaf() ? 1 : 0;
              return node;
            },
            MemoryNodes.ROOT_OID);
    return leafWeight == 1 ? tree : createProxy(MapView.class, tree);
  }

  /** Forwards to {@code target} and its cursors, and applies {@link #leafWeight}. */
  private <T> T createProxy(Class<T> type, T target) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          Object result = method.invoke(target, arguments);
          if (result instanceof KeyCursor cursor) {
            return createProxy(KeyCursor.class, cursor);
          }
          return method.getName().equals("getLeafCount") ? leafWeight * (int) result : result;
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static Term createTerm(Random random, int wordCount) {
    int mapIndex = random.nextInt(2);
    int low = random.nextInt(wordCount / 4);
    return switch (random.nextInt(4)) {
      case 0 -> listWords(mapIndex, random.nextInt(wordCount));
      case 1 -> listWords(mapIndex, random.ints(wordCount, 0, wordCount).toArray());
      case 2 -> boundWords(mapIndex, low, wordCount);
      default -> boundWords(mapIndex, low, low + random.nextInt(4));
    };
  }

  private static Term listWords(int mapIndex, int... words) {
    Set<Integer> sorted = new TreeSet<>(IntStream.of(words).boxed().toList());
    return new Term(
        mapIndex,
        sorted,
        new PrefixSet.Listed(sorted.stream().map(word -> toPrefix(word)).toList()));
  }

  private static Term boundWords(int mapIndex, int low, int high) {
    return new Term(
        mapIndex,
        new HashSet<>(IntStream.range(low, high).boxed().toList()),
        new PrefixSet.Bounded(new KeyInterval(toPrefix(low), toPrefix(high)), EntryField.INTEGER));
  }

  private static List<Posting> readPostings(EntryCursor cursor) {
    List<Posting> postings = new ArrayList<>();
    for (TreeEntry entry : Stream.generate(cursor::readNext).takeWhile(Objects::nonNull).toList()) {
      ByteBuffer key = ByteBuffer.wrap(entry.key());
      postings.add(new Posting(key.getShort(1), key.getInt(PREFIX_BYTES)));
      assertThat(entry.value()).isEqualTo(toSuffix(postings.getLast().word));
      assertThat(entry.referencedOids()).containsExactly(7);
    }
    return postings;
  }

  private static byte[] toPrefix(int word) {
    return ByteBuffer.allocate(PREFIX_BYTES).put((byte) 0x22).putShort((short) word).array();
  }

  private static byte[] toSuffix(int document) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(document).array();
  }

  private static byte[] toKey(Posting posting) {
    return KeyIntersection.concatenate(toPrefix(posting.word), toSuffix(posting.document), 0);
  }
}
