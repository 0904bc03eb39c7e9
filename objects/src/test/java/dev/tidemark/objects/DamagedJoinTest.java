package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.RefusedException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedJoinTest {
  record Post(String slug, String section, String title) {}

  private static final Index<Post, String, String> BY_SLUG =
      Index.declareUnique("bySlug", Post.class, String.class, Post::slug)
          .including(String.class, Post::section);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedJoinedIndexFailsOnlyItsOwnQuery(boolean cached) throws IOException {
    // Only this index has the title in upper case.
    Index<Post, String, String> bySection =
        Index.declareNonUnique("bySection", Post.class, String.class, Post::section)
            .including(String.class, post -> post.title().toUpperCase(Locale.ROOT))
            .cached(cached);
    try (EmbeddedServer server = EmbeddedServer.start(directory, Map.of());
        TidemarkClient client = server.createClientBuilder().connect()) {
      ObjectDatabase database = ObjectDatabase.open(client, Post.class);
      var posts = database.openCollection("posts", Post.class, BY_SLUG, bySection);
      database.run(tx -> posts.insert(tx, new Post("a", "news", "q7x2")));
      server.getServer().getCore().takeCheckpoint();
    }
    SegmentDamage.overwriteText(directory, "Q7X2");

    try (EmbeddedServer server = EmbeddedServer.start(directory, Map.of());
        TidemarkClient client = server.createClientBuilder().connect()) {
      ObjectDatabase database = ObjectDatabase.open(client, Post.class);
      var posts = database.openCollection("posts", Post.class, BY_SLUG, bySection);
      // The server follows the join in the first round, and the client in the second.
      for (int round = 0; round < 2; round++) {
        try (ObjectSnapshot snapshot = database.begin()) {
          var section = posts.select(snapshot, bySection);
          var lookup = posts.select(snapshot, BY_SLUG).equalTo("a").join(Post::section, section);

          assertThat(lookup.listValues()).containsExactly(new Post("a", "news", "q7x2"));
          assertThatThrownBy(section.equalTo("news")::listIncluded)
              .isInstanceOf(RefusedException.class);
        }
      }
    }
  }
}
