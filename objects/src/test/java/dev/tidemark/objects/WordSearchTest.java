package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.UnicodeSet;
import dev.tidemark.objects.expression.IndexDefinition;
import dev.tidemark.objects.text.SearchKeys;
import dev.tidemark.objects.text.TokenizedText;
import dev.tidemark.objects.text.TokenizerVersion;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A search finds a word in any context and normalization form. */
class WordSearchTest {
  record Article(String text) {}

  private static final Index<Article, String, Void> BY_WORD = declareIndex("byWord");

  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private final String name = UUID.randomUUID().toString();
  private final ObjectDatabase database = SERVER.openDatabase(Article.class);
  private final IndexedCollection<Article> articles =
      database.openCollection(name, Article.class, BY_WORD);

  @ParameterizedTest
  @CsvSource({
    "CO₂ prices, CO2",
    "CO2 prices, CO₂",
    "high tide², tide",
    "high tide, Tide™",
    "محمد \ufdfa, صلى الله عليه وسلم",
    "محمد صلى الله عليه وسلم, \ufdfa",
    "小猫, 猫",
    "我们都喜欢音乐, 我们喜欢音乐",
    "ｽｰﾊﾟｰﾏｰｹｯﾄ, マーケット"
  })
  void searchFindsTheText(String text, String query) {
    insertArticle(text);
    insertArticle("other 其他");
    assertThat(searchTexts(BY_WORD, query)).containsExactly(text);
  }

  @Test
  void searchFindsEveryPartOfAChineseOrJapaneseSentence() {
    List<String> sentences =
        List.of("他是北京大学生物系的教授", "南京市今天下雨", "大阪城を訪れた", "日本人の平均寿命が延びた", "𠮷野家のカレーライス");
    sentences.forEach(this::insertArticle);
    for (String sentence : sentences) {
      int[] codePoints = sentence.codePoints().toArray();
      for (int start = 0; start < codePoints.length; start++) {
        for (int end = start + 1; end <= codePoints.length; end++) {
          String query = new String(codePoints, start, end - start);
          assertThat(searchTexts(BY_WORD, query)).as(query).contains(sentence);
        }
      }
    }
    assertThat(searchTexts(BY_WORD, "北京市")).doesNotContain(sentences.get(0), sentences.get(1));
  }

  @Test
  void intersectionLooksUpPairsOnlyIfAllItsTermsFit() {
    insertArticle("w0 w1 パッケージ");
    // It has the pairs of the word, but not the word.
    insertArticle("w0 w1 パッ ッケ ケー ージ");
    for (int addedCount = 0; addedCount < 32; addedCount++) {
      for (int searchIndex : List.of(0, addedCount / 2, addedCount)) {
        try (ObjectSnapshot snapshot = database.beginLatest()) {
          var all = articles.select(snapshot, BY_WORD);
          var query =
              IntStream.rangeClosed(0, addedCount)
                  .mapToObj(
                      index ->
                          index == searchIndex
                              ? all.withAllKeys(Words.splitText("パッケージ"))
                              : all.equalTo("w" + index % 2))
                  .toList();
          int expectedCount = addedCount + 4 <= 32 ? 2 : 1;
          assertThat(query.stream().reduce(IndexQuery::intersect).orElseThrow().listValues())
              .hasSize(expectedCount);
          assertThat(
                  query.stream()
                      .reduce((inner, outer) -> outer.intersect(inner))
                      .orElseThrow()
                      .listValues())
              .hasSize(expectedCount);
        }
      }
    }
  }

  @Test
  void queryWithTooManyPairsLooksUpItsWords() {
    String text =
        IntStream.range(0, 31).mapToObj(number -> "w" + number + " ").collect(Collectors.joining())
            + "パッケージ";
    insertArticle(text);
    assertThat(searchTexts(BY_WORD, text)).containsExactly(text);
  }

  @Test
  void searchIgnoresTheCompatibilityFormOfEveryCharacterButTradeMarksAndFractions() {
    for (String character :
        new UnicodeSet("[[:NFKC_QC=No:]-[:Decomposition_Type=Fraction:]-[℠™🅪-🅬]]")) {
      String text = "x" + character + "y";
      String normalized = Normalizer2.getNFKCInstance().normalize(text);
      assertThat(new TokenizedText(text, true))
          .as(text)
          .containsAll(SearchKeys.listQueryKeys(normalized));
      assertThat(new TokenizedText(normalized, true))
          .as(text)
          .containsAll(SearchKeys.listQueryKeys(text));
    }
  }

  @Test
  void indexOfRelease04KeepsItsKeysAndServesWhileItsSuccessorIsBuilt() {
    IndexDefinition previous =
        StoredTokenizers.storeVersion(database, articles, BY_WORD, TokenizerVersion.WORDS_ONLY);
    Ref<Article> article = insertArticle("CO₂ パッケージ");
    database.openCollection(name, Article.class, BY_WORD).rebuildIndexes();
    var successor = declareIndex("byWord2");
    articles.defineIndex(successor);
    database.run(tx -> tx.set(article, new Article("H₂O CO₂ パッケージ")));
    assertThat(searchTexts(BY_WORD, "CO₂ パッケージ")).hasSize(1);
    assertThat(database.<Set<String>>read(tx -> articles.select(tx, BY_WORD).countByKey().keySet()))
        .containsExactlyInAnyOrder("h", "o", "co", "パッケージ");

    articles.buildIndex(successor);
    assertThat(searchTexts(successor, "H2O CO2")).hasSize(1);
    assertThat(database.read(articles::checkIndexes).violations()).isEmpty();
    assertThat(
            database.<IndexDefinition>read(
                tx -> tx.get(articles.definitions).findIndex("byWord").getDefinition()))
        .isEqualTo(previous);
  }

  private static Index<Article, String, Void> declareIndex(String indexName) {
    return Index.declareMultiValued(
        indexName, Article.class, String.class, article -> Words.splitText(article.text()));
  }

  private Ref<Article> insertArticle(String text) {
    return database.run(tx -> articles.insert(tx, new Article(text)));
  }

  private List<String> searchTexts(Index<Article, String, Void> index, String query) {
    return database.read(
        tx ->
            articles.select(tx, index).withAllKeys(Words.splitText(query)).listValues().stream()
                .map(Article::text)
                .toList());
  }
}
