package dev.tidemark.benchmark.publishing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.benchmark.publishing.PublishingHistory.Answer;
import dev.tidemark.benchmark.publishing.PublishingHistory.Interval;
import dev.tidemark.benchmark.publishing.PublishingHistory.Write;
import dev.tidemark.benchmark.workload.TransactionType;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Article 0 is published at 10 and re-indexed from 30 to 32, and article 1 is published at 20. */
class PublishingCheckerTest {
  private static final Corpus CORPUS = new Corpus(1, 1);
  private static final long REINDEX_SEED = 5;

  /** The most frequent word is in all three texts. */
  private static final int COMMON_WORD = 0;

  /** Only the first revision of article 0 has this word. */
  private static final int REMOVED_WORD =
      Arrays.stream(CORPUS.createOriginalText(0)).max().orElseThrow();

  private final PublishingHistory history = new PublishingHistory();

  PublishingCheckerTest() {
    history.recordWrite(new Write(new Interval(10, 10), TransactionType.PUBLISH, 0, 0, 0, 0, 100));
    history.recordWrite(new Write(new Interval(20, 20), TransactionType.PUBLISH, 1, 0, 0, 0, 200));
    history.recordWrite(
        new Write(new Interval(30, 32), TransactionType.REINDEX, 0, 1, REINDEX_SEED, 100, 101));
  }

  @Test
  void requiresExactlyTheMatchesOfTheSnapshot() {
    int[] query = {COMMON_WORD};
    assertThat(checkSearch(19, query, 0)).isEmpty();
    assertThat(checkSearch(20, query, 1, 0)).isEmpty();
    assertThat(checkSearch(19, query, 1, 0)).contains("must not list article 1");
    assertThat(checkSearch(20, query, 0)).contains("omits article 1");
    assertThat(checkSearch(20, query, 0, 1)).contains("omits article 1");
    assertThat(checkSearch(20, query, 1, 0, 0)).contains("must not list article 0");
  }

  @Test
  void acceptsEitherStateOnlyWhileACommitOverlaps() {
    for (int[] query :
        new int[][] {{REMOVED_WORD}, {REMOVED_WORD, COMMON_WORD}, {COMMON_WORD, REMOVED_WORD}}) {
      assertThat(checkSearch(29, query)).contains("omits article 0");
      assertThat(checkSearch(31, query)).isEmpty();
      assertThat(checkSearch(31, query, 0)).isEmpty();
      assertThat(checkSearch(32, query, 0)).contains("must not list article 0");
    }
  }

  @Test
  void rejectsStaleAndFutureRevisions() {
    assertThat(checkAnswer(32, true, new int[] {0, 0, 100}, 0)).contains("has revision 0");
    assertThat(checkAnswer(19, true, new int[] {0, 1, 101}, 0)).contains("has revision 1");
    assertThat(checkAnswer(19, true, new int[] {0, 0, 100}, 0)).isEmpty();
  }

  @Test
  void rejectsEditOfOutdatedBody() {
    history.recordWrite(new Write(new Interval(40, 40), TransactionType.EDIT, 0, 2, 1, 100, 102));
    assertThat(checkSearch(9, new int[] {COMMON_WORD})).contains("does not follow");
  }

  @Test
  void reportsEditOfUnpublishedArticle() {
    history.recordWrite(new Write(new Interval(40, 40), TransactionType.EDIT, 2, 1, 1, 300, 301));
    Violations violations = new Violations();
    var _ = new PublishingChecker(CORPUS, history, 3, violations);
    assertThat(violations.getDescriptions()).singleElement().asString().contains("does not follow");
  }

  private String checkSearch(long tid, int[] words, int... listedNumbers) {
    return checkAnswer(tid, false, words, listedNumbers);
  }

  private String checkAnswer(long tid, boolean isRender, int[] query, int... listedNumbers) {
    Violations violations = new Violations();
    new PublishingChecker(CORPUS, history, 2, violations)
        .checkAnswer(new Answer(new Interval(tid, tid), isRender, 2, query, listedNumbers));
    return String.join("\n", violations.getDescriptions());
  }
}
