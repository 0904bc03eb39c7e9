import module java.base;

import dev.tidemark.client.*;
import dev.tidemark.objects.*;

/** Loads the articles of two volumes, and prints the number of members. */
public class FlatMapLoad {
  static final int ARTICLES_PER_VOLUME = 50_000;
  static final Index<Article, Integer, Void> BY_ID =
      Index.declareUnique("byId", Article.class, Integer.class, Article::id);

  record Article(int id, String text) {}

  static Stream<Article> streamVolume(int volume) {
    return IntStream.range(volume * ARTICLES_PER_VOLUME, (volume + 1) * ARTICLES_PER_VOLUME)
        .mapToObj(id -> new Article(id, String.format(Locale.ROOT, "word %05d ", id).repeat(600)));
  }

  public static void main(String[] arguments) {
    try (TidemarkClient client =
        TidemarkClient.builder()
            .servers(System.getenv("TIDEMARK_SERVERS"))
            .inMemoryCache()
            .cacheSizeBytes(16 << 20)
            .connect()) {
      ObjectDatabase database = ObjectDatabase.open(client, Article.class);
      IndexedCollection<Article> articles =
          database.openCollection("articles", Article.class, BY_ID);
      articles.insertAll(
          "1".equals(System.getenv("CONTROL"))
              ? Stream.concat(streamVolume(0), streamVolume(1))
              : Stream.of(0, 1).flatMap(FlatMapLoad::streamVolume));
      long memberCount = database.read(articles::countMembers);
      System.out.println(memberCount + " members");
    }
  }
}
