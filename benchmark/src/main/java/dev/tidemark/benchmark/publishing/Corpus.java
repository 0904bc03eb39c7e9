package dev.tidemark.benchmark.publishing;

import dev.tidemark.benchmark.workload.Ranking;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.commons.rng.sampling.distribution.AliasMethodDiscreteSampler;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.SharedStateDiscreteSampler;

/**
 * The articles, edits and queries of the {@code publishing} workload. An article is a function of
 * its number and an edit of its seed, so that a check can repeat them. A word is identified by its
 * frequency rank, from 0. Changing this class invalidates all scores. Thread-safe.
 */
public final class Corpus {
  public static final int AUTHOR_COUNT = 2000;
  static final int VOCABULARY_SIZE = 100_000;
  static final int SECTION_COUNT = 50;
  private static final double MEAN_TEXT_WORDS = 350;
  private static final double TEXT_WORDS_SIGMA = 0.6;
  private static final int MIN_TEXT_WORDS = 10;
  private static final int MAX_EDITED_WORDS = 5;
  private static final String TITLE_PREFIX = "The title of a published article, number ";
  private static final Instant FIRST_DATE = Instant.parse("2020-01-01T00:00:00Z");

  /** An article before its publication. Dates ascend with {@code number}. */
  public record Draft(
      int number,
      String slug,
      String section,
      int authorIndex,
      Instant publishedAt,
      String title,
      String body) {}

  private interface Replacer {
    void replaceWord(int position, int word);
  }

  private final long seed;
  private final int initialArticleCount;
  private final String[] words = createVocabulary();
  private final SharedStateDiscreteSampler textWords = createZipfSampler(VOCABULARY_SIZE, 1.0);
  private final SharedStateDiscreteSampler searchWords = createZipfSampler(VOCABULARY_SIZE, 1.1);
  private final SharedStateDiscreteSampler ages;
  private final Ranking editedArticles;

  public Corpus(int initialArticleCount, long seed) {
    this.seed = HashCommon.murmurHash3(seed);
    this.initialArticleCount = initialArticleCount;
    ages = createZipfSampler(initialArticleCount, 1.1);
    editedArticles = new Ranking(initialArticleCount, 0.6, new SplittableRandom(seed));
  }

  public int getInitialArticleCount() {
    return initialArticleCount;
  }

  public Draft createDraft(int number) {
    return new Draft(
        number,
        getSlug(number),
        "section-" + getSectionIndex(number),
        getAuthorIndex(number),
        FIRST_DATE.plusSeconds(number),
        TITLE_PREFIX + number,
        formatBody(createOriginalText(number)));
  }

  public static String getAuthorName(int authorIndex) {
    return "Author " + authorIndex;
  }

  String getSlug(int number) {
    return words[Math.floorMod(hashNumber(number, 0), VOCABULARY_SIZE)] + "-story-" + number;
  }

  int getSectionIndex(int number) {
    return Math.floorMod(hashNumber(number, 1), SECTION_COUNT);
  }

  int getAuthorIndex(int number) {
    return Math.floorMod(hashNumber(number, 2), AUTHOR_COUNT);
  }

  String getWord(int word) {
    return words[word];
  }

  /** Returns the number of the article with {@code title}, or throws if no article can have it. */
  static int parseTitle(String title) {
    if (!title.startsWith(TITLE_PREFIX)) {
      throw new IllegalArgumentException("No article has the title \"" + title + "\"");
    }
    return Integer.parseUnsignedInt(title, TITLE_PREFIX.length(), title.length(), 10);
  }

  int[] createOriginalText(int number) {
    return createText(hashNumber(number, 3));
  }

  int[] createText(long textSeed) {
    RandomGenerator random = new SplittableRandom(textSeed);
    double mu = Math.log(MEAN_TEXT_WORDS) - TEXT_WORDS_SIGMA * TEXT_WORDS_SIGMA / 2;
    long length = Math.round(Math.exp(random.nextGaussian(mu, TEXT_WORDS_SIGMA)));
    int[] text = new int[(int) Math.max(MIN_TEXT_WORDS, length)];
    DiscreteSampler sampler = textWords.withUniformRandomProvider(random::nextLong);
    Arrays.setAll(text, _ -> sampler.sample());
    return text;
  }

  /** Joins the words with single spaces. */
  String formatBody(int[] text) {
    StringJoiner body = new StringJoiner(" ");
    for (int word : text) {
      body.add(words[word]);
    }
    return body.toString();
  }

  /** Returns a copy of {@code text} with new words at one to five positions. */
  int[] editText(int[] text, long editSeed) {
    int[] edited = text.clone();
    replaceWords(text.length, editSeed, (position, word) -> edited[position] = word);
    return edited;
  }

  /** Does to a formatted body what {@link #editText} does to its text. */
  String editBody(String body, long editSeed) {
    IntArrayList starts = new IntArrayList(body.length() / 4);
    starts.add(0);
    for (int index = 0; index < body.length(); index++) {
      if (body.charAt(index) == ' ') {
        starts.add(index + 1);
      }
    }
    starts.add(body.length() + 1);
    // From the last position to the first, so that the remaining offsets stay valid.
    Map<Integer, Integer> replacements = new TreeMap<>(Comparator.reverseOrder());
    replaceWords(starts.size() - 1, editSeed, replacements::put);
    StringBuilder edited = new StringBuilder(body);
    replacements.forEach(
        (position, word) ->
            edited.replace(starts.getInt(position), starts.getInt(position + 1) - 1, words[word]));
    return edited.toString();
  }

  /** Returns one word or, half of the time, two different ones with the rarer first. */
  int[] sampleQuery(RandomGenerator random) {
    DiscreteSampler sampler = searchWords.withUniformRandomProvider(random::nextLong);
    int first = sampler.sample();
    if (random.nextBoolean()) {
      return new int[] {first};
    }
    int second;
    do {
      second = sampler.sample();
    } while (second == first);
    return new int[] {Math.max(first, second), Math.min(first, second)};
  }

  /** Returns how many articles are newer than the one to render. */
  int sampleAge(RandomGenerator random) {
    return ages.withUniformRandomProvider(random::nextLong).sample();
  }

  int sampleEditedNumber(RandomGenerator random) {
    return editedArticles.sampleIndex(random);
  }

  private void replaceWords(int wordCount, long editSeed, Replacer replacer) {
    RandomGenerator random = new SplittableRandom(editSeed);
    DiscreteSampler sampler = textWords.withUniformRandomProvider(random::nextLong);
    for (int count = random.nextInt(MAX_EDITED_WORDS); count >= 0; count--) {
      replacer.replaceWord(random.nextInt(wordCount), sampler.sample());
    }
  }

  private long hashNumber(int number, int propertyIndex) {
    return HashCommon.murmurHash3(seed + 4L * number + propertyIndex);
  }

  /** Frequent words are shorter: 2 to 4 letters at the first rank, and 8 to 10 at the last. */
  private static String[] createVocabulary() {
    RandomGenerator random = new SplittableRandom(0);
    Set<String> vocabulary = new LinkedHashSet<>();
    while (vocabulary.size() < VOCABULARY_SIZE) {
      int length = (int) (1.3 * Math.log10(vocabulary.size() + 1)) + random.nextInt(2, 5);
      vocabulary.add(new String(random.ints(length, 'a', 'z' + 1).toArray(), 0, length));
    }
    return vocabulary.toArray(String[]::new);
  }

  private static SharedStateDiscreteSampler createZipfSampler(int size, double exponent) {
    return AliasMethodDiscreteSampler.of(
        new SplittableRandom(0)::nextLong,
        IntStream.rangeClosed(1, size).mapToDouble(rank -> Math.pow(rank, -exponent)).toArray());
  }
}
