package dev.tidemark.newsroom;

import dev.tidemark.objects.IndexedCollection;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.Subscription;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.context.annotation.Bean;

/**
 * A web server of a newsroom. Started with a certificate that is granted only {@code comments}, it
 * is the comments service, and the database refuses its writes of articles.
 */
@SpringBootApplication
public class NewsroomApplication {
  public static void main(String[] arguments) {
    SpringApplication.run(NewsroomApplication.class, arguments);
  }

  @Bean
  IndexedCollection<Article> articles(ObjectDatabase database) {
    IndexedCollection<Article> articles =
        database.openCollection(
            "articles",
            Article.class,
            Article.BY_SLUG,
            Article.BY_SECTION,
            Article.BY_AUTHOR,
            Article.BY_WORD);
    articles.buildMemberCount();
    return articles;
  }

  @Bean
  IndexedCollection<Comment> comments(ObjectDatabase database) {
    return database.openCollection("comments", Comment.class, Comment.BY_ARTICLE);
  }

  /** Logs the slugs whose pages a CDN must purge. One of the web servers does it at a time. */
  @Bean
  @ConditionalOnProperty("newsroom.purge-log")
  Subscription purgeSubscription(
      ObjectDatabase database, @Value("${newsroom.purge-log}") String purgeLog) {
    return database.subscribe(
        "cdn-purge",
        Article.class,
        changes -> {
          List<String> slugs =
              changes.stream()
                  .flatMap(change -> change.value().or(change::previousValue).stream())
                  .map(Article::slug)
                  .toList();
          Files.write(
              Path.of(purgeLog), slugs, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        });
  }
}
