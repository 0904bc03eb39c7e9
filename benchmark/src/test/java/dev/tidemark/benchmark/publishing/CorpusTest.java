package dev.tidemark.benchmark.publishing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CorpusTest {
  private final Corpus corpus = new Corpus(100, 1);

  @Test
  void drawsTextsOfDefinedLengths() {
    List<int[]> texts = IntStream.range(0, 10_000).mapToObj(corpus::createOriginalText).toList();
    assertThat(texts.stream().mapToInt(text -> text.length).average().orElseThrow())
        .isBetween(343.0, 357.0);
    assertThat(
            texts.stream()
                .mapToLong(text -> Arrays.stream(text).distinct().count())
                .average()
                .orElseThrow())
        .isBetween(237.0, 247.0);
  }

  @Test
  void editsBodyAsItEditsText() {
    int[] text = Arrays.copyOf(corpus.createOriginalText(0), 10);
    for (long seed = 0; seed < 1000; seed++) {
      assertThat(corpus.editBody(corpus.formatBody(text), seed))
          .isEqualTo(corpus.formatBody(corpus.editText(text, seed)));
    }
  }
}
