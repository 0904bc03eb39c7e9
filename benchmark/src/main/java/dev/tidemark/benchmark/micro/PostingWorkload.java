package dev.tidemark.benchmark.micro;

import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.KeyOperations.Kind;
import dev.tidemark.tree.KeyOperations.Operation;
import dev.tidemark.tree.TreeEntry;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/**
 * The operations of the {@code publishing} workload on its word index. With <i>churn</i>, the
 * vocabulary grows, and articles are also deleted and redated.
 */
final class PostingWorkload {
  static final int WORD_COUNT = 100_000;
  private static final int WORD_BYTES = 7;

  private final SplittableRandom random = new SplittableRandom(1);
  private final UniformRandomProvider provider = random::nextLong;
  private final DiscreteSampler words = RejectionInversionZipfSampler.of(provider, WORD_COUNT, 1.0);
  private final DiscreteSampler editedRanks;
  private final List<int[]> articles = new ArrayList<>();
  private final int initialArticleCount;
  private final boolean hasChurn;

  /** The position of each article's date among all dates. */
  private final IntArrayList dateIndexes = new IntArrayList();

  private int dateCount;
  private int lastWord = WORD_COUNT;
  private int oldestArticle;
  private long entryCount;

  PostingWorkload(int initialArticleCount, boolean hasChurn) {
    this.hasChurn = hasChurn;
    this.initialArticleCount = initialArticleCount;
    editedRanks = RejectionInversionZipfSampler.of(provider, initialArticleCount, 0.6);
  }

  long getEntryCount() {
    return entryCount;
  }

  /**
   * Of 1,150 commits, 1,000 are edits, 138 publications and 12 re-indexes. Churn adds 35 deletions
   * of the oldest article, 35 of one of the newest 100, and 30 moves of an article to the present
   * date.
   */
  KeyOperations createMixedCommit() {
    int choice = random.nextInt(hasChurn ? 1250 : 1150);
    if (choice >= 1150 && choice < 1220) {
      return deleteArticle(
          choice < 1185 ? oldestArticle++ : articles.size() - 1 - random.nextInt(100));
    }
    if (choice < 138) {
      return createPublications(1);
    }
    int article = Math.floorMod(HashCommon.mix(editedRanks.sample()), initialArticleCount);
    if (articles.get(article).length == 0) {
      return KeyOperations.of(List.of());
    }
    if (choice >= 1220) {
      return redateArticle(article);
    }
    int[] text = choice < 150 ? createText() : articles.get(article).clone();
    for (int count = random.nextInt(1, 6); count > 0; count--) {
      text[random.nextInt(text.length)] = words.sample();
    }
    List<Operation> operations = new ArrayList<>();
    addChanges(article, articles.set(article, text), text, operations);
    return sortOperations(operations);
  }

  KeyOperations createPublications(int articleCount) {
    List<Operation> operations = new ArrayList<>();
    for (int count = 0; count < articleCount; count++) {
      articles.add(createText());
      dateIndexes.add(dateCount++);
      addChanges(articles.size() - 1, new int[0], articles.getLast(), operations);
    }
    return sortOperations(operations);
  }

  private KeyOperations deleteArticle(int article) {
    List<Operation> operations = new ArrayList<>();
    addChanges(article, articles.set(article, new int[0]), new int[0], operations);
    return sortOperations(operations);
  }

  private KeyOperations redateArticle(int article) {
    List<Operation> operations = new ArrayList<>();
    addChanges(article, articles.get(article), new int[0], operations);
    dateIndexes.set(article, dateCount++);
    addChanges(article, new int[0], articles.get(article), operations);
    return sortOperations(operations);
  }

  /** With churn, one word in 20 is new or one of the 1,000 newest. */
  private int sampleWord() {
    if (!hasChurn || random.nextInt(20) > 0) {
      return words.sample();
    }
    return random.nextBoolean() ? ++lastWord : lastWord - random.nextInt(1000);
  }

  private int[] createText() {
    int length = (int) Math.ceil(350 * Math.exp(0.6 * random.nextGaussian() - 0.18));
    return IntStream.generate(this::sampleWord).limit(length).toArray();
  }

  private void addChanges(int article, int[] oldText, int[] newText, List<Operation> operations) {
    IntSet oldWords = new IntOpenHashSet(oldText);
    for (int word : new IntOpenHashSet(newText)) {
      if (!oldWords.remove(word)) {
        operations.add(
            new Operation(
                Kind.PUT, new TreeEntry(createKey(word, article), new byte[0], new long[0])));
        entryCount++;
      }
    }
    for (int word : oldWords) {
      operations.add(new Operation(Kind.REMOVE, TreeEntry.ofKey(createKey(word, article))));
      entryCount--;
    }
  }

  /** The word, a terminator, the time of publication and the article. */
  private byte[] createKey(int word, int article) {
    return ByteBuffer.allocate(WORD_BYTES + 1 + Long.BYTES + Integer.BYTES)
        .put(createPrefix(word))
        .putLong(1_800_000_000_000_000L + dateIndexes.getInt(article) * 7_246L)
        .putInt(article)
        .array();
  }

  static byte[] createPrefix(int word) {
    ByteBuffer key = ByteBuffer.allocate(WORD_BYTES + 1);
    for (long letters = HashCommon.murmurHash3((long) word) >>> 1;
        key.position() < WORD_BYTES;
        letters /= 26) {
      key.put((byte) ('a' + letters % 26));
    }
    return key.array();
  }

  private static KeyOperations sortOperations(List<Operation> operations) {
    operations.sort(
        Comparator.comparing(operation -> operation.entry().key(), Arrays::compareUnsigned));
    return KeyOperations.of(operations);
  }
}
