package dev.tidemark.benchmark.publishing;

import dev.tidemark.benchmark.publishing.PublishingHistory.Answer;
import dev.tidemark.benchmark.publishing.PublishingHistory.Interval;
import dev.tidemark.benchmark.publishing.PublishingHistory.Write;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Rebuilds every revision of every article, and a versioned index of them, from a history's saved
 * writes. Then it compares each answer with the state at its snapshot. With TIDs exactly one answer
 * is right. Without, a commit that overlaps a read in time may be visible or not.
 *
 * <p>A term is a word or a section, so that one rule checks searches and section lists.
 */
final class PublishingChecker {
  private static final int REPLAY_BATCH_SIZE = 10_000;

  /** The revisions of an article, both inclusive, that a snapshot may hold. */
  private record Revisions(int oldest, int newest) {}

  private final Corpus corpus;
  private final Violations violations;

  /** For each article number, its writes by revision. */
  private final List<List<Write>> articles;

  /**
   * For each term, in ascending order, the pairs (article number, revision) at which an article
   * gained or lost it.
   */
  private final LongArrayList[] toggles =
      new LongArrayList[Corpus.VOCABULARY_SIZE + Corpus.SECTION_COUNT];

  /** Replays the writes, and reports lost and repeated updates to {@code violations}. */
  PublishingChecker(
      Corpus corpus, PublishingHistory history, int issuedCount, Violations violations) {
    this.corpus = corpus;
    this.violations = violations;
    articles = Stream.<List<Write>>generate(() -> new ArrayList<>(1)).limit(issuedCount).toList();
    history.forEachWrite(write -> articles.get(write.number()).add(write));
    Arrays.setAll(toggles, _ -> new LongArrayList());
    for (int first = 0; first < issuedCount; first += REPLAY_BATCH_SIZE) {
      List<long[]> batch =
          IntStream.range(first, Math.min(issuedCount, first + REPLAY_BATCH_SIZE))
              .parallel()
              .mapToObj(this::replayArticle)
              .toList();
      for (int index = 0; index < batch.size(); index++) {
        for (long toggle : batch.get(index)) {
          toggles[getHigh(toggle)].add(packPair(first + index, (int) toggle));
        }
      }
    }
  }

  long countSavedArticles() {
    return articles.stream().filter(writes -> !writes.isEmpty()).count();
  }

  /** Thread-safe. */
  void checkAnswer(Answer answer) {
    if (!answer.isRender()) {
      checkList(answer, answer.query());
      return;
    }
    int number = answer.query()[0];
    int revision = answer.query()[1];
    Revisions expected = findRevisions(number, answer.interval());
    if (revision < expected.oldest || revision > expected.newest) {
      reportAnswer(answer, "has revision " + revision + ", expected " + expected);
    } else if (revision != PublishingHistory.ABSENT) {
      if (articles.get(number).get(revision).bodyHash() != answer.query()[2]) {
        reportAnswer(answer, "has a body that revision " + revision + " never had");
      }
      checkList(answer, new int[] {getSectionTerm(number)});
    }
  }

  /** Returns the pairs (term, revision) at which the article gained or lost a term. */
  private long[] replayArticle(int number) {
    List<Write> writes = articles.get(number);
    writes.sort(Comparator.comparingInt(Write::revision));
    LongArrayList changes = new LongArrayList();
    int[] text = {};
    Int2IntOpenHashMap wordCounts = new Int2IntOpenHashMap();
    for (int revision = 0; revision < writes.size(); revision++) {
      Write write = writes.get(revision);
      if (write.revision() != revision
          || (revision > 0 && !follows(write, writes.get(revision - 1)))) {
        violations.addViolation(
            "Write %s of article %s is %s, which does not follow from the write before it"
                .formatted(revision, number, write));
      }
      int[] previous = text;
      text =
          switch (write.type()) {
            // An edit that claims revision 0 has no text before it.
            case EDIT ->
                corpus.editText(
                    revision == 0 ? corpus.createOriginalText(number) : previous, write.seed());
            case REINDEX -> corpus.createText(write.seed());
            default -> corpus.createOriginalText(number);
          };
      // Additions come first, so that a word that only moves does not toggle.
      for (int position = 0; position < text.length; position++) {
        if (differsAt(position, text, previous) && wordCounts.addTo(text[position], 1) == 0) {
          changes.add(packPair(text[position], revision));
        }
      }
      for (int position = 0; position < previous.length; position++) {
        if (differsAt(position, previous, text) && wordCounts.addTo(previous[position], -1) == 1) {
          changes.add(packPair(previous[position], revision));
        }
      }
    }
    if (!writes.isEmpty()) {
      changes.add(packPair(getSectionTerm(number), 0));
    }
    return changes.toLongArray();
  }

  private static boolean follows(Write write, Write previous) {
    return write.baseHash() == previous.bodyHash()
        && write.interval().latest() > previous.interval().earliest();
  }

  private static boolean differsAt(int position, int[] text, int[] other) {
    return position >= other.length || text[position] != other[position];
  }

  /** Walks the articles that ever had the first term, newest first, beside the answer's list. */
  private void checkList(Answer answer, int[] terms) {
    int[] listed = answer.listedNumbers();
    int listIndex = 0;
    LongArrayList candidates = toggles[terms[0]];
    int index = countBelow(candidates, packPair(answer.issuedCount(), 0)) - 1;
    while (index >= 0 && listIndex < PublishingDriver.LIST_LENGTH) {
      int number = getHigh(candidates.getLong(index));
      boolean isListed = listIndex < listed.length && listed[listIndex] == number;
      if (!mayMatchAs(isListed, number, terms, answer.interval())) {
        reportAnswer(answer, (isListed ? "must not list" : "omits") + " article " + number);
        return;
      }
      listIndex += isListed ? 1 : 0;
      while (index >= 0 && getHigh(candidates.getLong(index)) == number) {
        index--;
      }
    }
    if (listIndex < listed.length) {
      reportAnswer(answer, "must not list article " + listed[listIndex]);
    }
  }

  /** Returns whether, in a revision that the snapshot may hold, having all terms is as stated. */
  private boolean mayMatchAs(boolean matches, int number, int[] terms, Interval snapshot) {
    Revisions revisions = findRevisions(number, snapshot);
    for (int revision = revisions.oldest; revision <= revisions.newest; revision++) {
      boolean hasAllTerms = revision != PublishingHistory.ABSENT;
      for (int term : terms) {
        hasAllTerms = hasAllTerms && hasTerm(number, revision, term);
      }
      if (hasAllTerms == matches) {
        return true;
      }
    }
    return false;
  }

  private boolean hasTerm(int number, int revision, int term) {
    if (term >= Corpus.VOCABULARY_SIZE) {
      return term == getSectionTerm(number);
    }
    int toggleCount =
        countBelow(toggles[term], packPair(number, revision + 1))
            - countBelow(toggles[term], packPair(number, 0));
    return toggleCount % 2 == 1;
  }

  private Revisions findRevisions(int number, Interval snapshot) {
    List<Write> writes = articles.get(number);
    return new Revisions(
        findLastRevision(writes, interval -> interval.latest() <= snapshot.earliest()),
        findLastRevision(writes, interval -> interval.earliest() <= snapshot.latest()));
  }

  /**
   * Returns a revision that satisfies {@code condition} while the next does not. Acknowledgments
   * can overtake each other, so there may be several; each is a valid bound.
   */
  private static int findLastRevision(List<Write> writes, Predicate<Interval> condition) {
    int low = PublishingHistory.ABSENT;
    int high = writes.size();
    while (high - low > 1) {
      int middle = (low + high) / 2;
      if (condition.test(writes.get(middle).interval())) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int getSectionTerm(int number) {
    return Corpus.VOCABULARY_SIZE + corpus.getSectionIndex(number);
  }

  private void reportAnswer(Answer answer, String problem) {
    String subject =
        answer.isRender()
            ? "The page of article " + answer.query()[0]
            : "The search for " + Arrays.stream(answer.query()).mapToObj(corpus::getWord).toList();
    violations.addViolation(
        "%s at %s, which lists %s, %s"
            .formatted(
                subject, answer.interval(), Arrays.toString(answer.listedNumbers()), problem));
  }

  private static int countBelow(LongArrayList sorted, long value) {
    int index = Arrays.binarySearch(sorted.elements(), 0, sorted.size(), value);
    return index >= 0 ? index : -index - 1;
  }

  private static long packPair(int high, int low) {
    return (long) high << Integer.SIZE | low;
  }

  private static int getHigh(long pair) {
    return (int) (pair >>> Integer.SIZE);
  }
}
