package dev.tidemark.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.StaleVersionException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.testkit.EmbeddedServer;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.test.context.SpringBootTest;
import org.springframework.boot.test.context.TestConfiguration;
import org.springframework.context.annotation.Bean;

@SpringBootTest
class NewsroomTest {
  /** Its client takes the place of the starter's. */
  @TestConfiguration
  static class EmbeddedDatabase {
    @Bean
    EmbeddedServer server() {
      return EmbeddedServer.start();
    }

    @Bean
    TidemarkClient client(EmbeddedServer server) {
      return server.createClientBuilder().connect();
    }
  }

  @Autowired private EmbeddedServer server;
  @Autowired private ArticleController articles;
  @Autowired private ListController lists;
  @Autowired private JobController jobs;

  @Test
  void aConflictIsRetriedAndAStaleFormIsNot() {
    server.injectConflict();
    articles.publishArticle(new Article("tide", "news", "ann", Instant.EPOCH, "Tide", "It rains."));
    assertThat(lists.getSummary().sections()).isEqualTo(Map.of("news", 1L));

    String entityTag = articles.getArticle("tide", 0).getHeaders().getETag();
    assertThat(jobs.appendToTitles("first", "!")).isEqualTo(1);
    assertThatThrownBy(() -> articles.editTitle("tide", entityTag, "", "Low tide"))
        .isInstanceOf(StaleVersionException.class);
  }
}
