package dev.tidemark.objects.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SplitPatternsTest {
  private static final List<String> ATOMS =
      List.of(",", " ", "\\s", "[, ]", "[)+]", "\\)", "\\R", "\\Q)+\\E", "[^a]", "[(]", "\\(");
  private static final List<String> QUANTIFIERS =
      List.of("", "", "?", "*", "+", "++", "+?", "{2,}", "{0,}", "{3,}", "{2}", "{1,3}", "{2,200}");
  private static final List<String> CHARACTERS = List.of(",", " ", "a", ")", "+", "\n", "\r\n");

  @Test
  void generatedPatternsSplitAsInTheJdk() {
    Random random = new Random(1);
    for (int patternCount = 0; patternCount < 3000; patternCount++) {
      String regex = generatePattern(random, 2);
      for (int textCount = 0; textCount < 10; textCount++) {
        String text =
            Stream.generate(() -> chooseElement(random, CHARACTERS))
                .limit(random.nextInt(7))
                .collect(Collectors.joining());
        assertThat(SplitPatterns.splitText(text, regex))
            .as("'%s' split at %s", text, regex)
            .containsExactly(text.split(regex, 0));
      }
    }
  }

  @Test
  void acceptedPatternsSplitALongSeparator() {
    String text = "a" + ", \n\r\n".repeat(100_000) + "b";
    for (String regex :
        List.of(
            "(,|\\s)+",
            "[,\\s)+]+",
            "(,|\\s)++;?",
            "(\\s*,\\s*)+",
            "(, |\\R)+",
            "[,\\s]{2,}",
            "(,|\\s){2,}",
            "(?:[,(]| |\\R){3,1000000}")) {
      assertThat(SplitPatterns.needsRecursion(regex)).as(regex).isFalse();
      assertThat(SplitPatterns.splitText(text, regex)).as(regex).containsExactly("a", "b");
    }
  }

  @Test
  void countedGroupsAreAcceptedAndSplitAsInTheJdk() {
    for (String regex :
        List.of(
            "(\\r?\\n){2,}",
            "\\R{2,}",
            "(,,|,){2,}",
            "(,| ){1,3}a",
            "(,|^){2,5}",
            "(,|\\b){2,3}")) {
      assertThat(SplitPatterns.needsRecursion(regex)).as(regex).isFalse();
      for (String text : List.of("a\r\nb\r\n\n\nc", "a,,b, a,,,c", ",a,b")) {
        assertThat(SplitPatterns.splitText(text, regex))
            .as(regex)
            .containsExactly(text.split(regex, 0));
      }
    }
  }

  @Test
  void repeatedGroupBeforeTheEndNeedsRecursion() {
    assertThat(
            List.of(
                "(,| )+;",
                "((,| )+)",
                "((,| )+;)+",
                "(,| ){2,};",
                "(,| ){101,}",
                "((,| ){1,20};){1,20}a",
                "(,|^){2,}",
                "(,| )*?;",
                "\\R+;",
                "[[a]b](,| )+;"))
        .allMatch(SplitPatterns::needsRecursion);
  }

  private static String generatePattern(Random random, int depth) {
    return Stream.generate(
            () ->
                (depth > 0 && random.nextInt(3) == 0
                        ? "(%s|%s)"
                            .formatted(
                                generatePattern(random, depth - 1),
                                generatePattern(random, depth - 1))
                        : chooseElement(random, ATOMS))
                    + chooseElement(random, QUANTIFIERS))
        .limit(1 + random.nextInt(2))
        .collect(Collectors.joining());
  }

  private static String chooseElement(Random random, List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
