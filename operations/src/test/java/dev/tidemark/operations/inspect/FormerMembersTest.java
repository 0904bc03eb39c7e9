package dev.tidemark.operations.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.Index;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.Ref;
import dev.tidemark.operations.CommandOutcome;
import dev.tidemark.testing.ExpectedFailure;
import dev.tidemark.testkit.EmbeddedServer;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FormerMembersTest {
  record Article(String title, List<Ref<Article>> links) {}

  private static final Index<Article, String, Void> BY_TITLE =
      Index.declareUnique("byTitle", Article.class, String.class, Article::title);

  @Test
  void verifyIgnoresTheDeletedCollectionOfAMemberButNoOtherMissingTarget() {
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient client = server.createClientBuilder().connect()) {
      ObjectDatabase database = ObjectDatabase.open(client, Article.class);
      var articles = database.openCollection("articles", Article.class, BY_TITLE);
      Ref<Article> target = database.run(tx -> tx.create(new Article("a", List.of())));
      Ref<Article> holder =
          database.run(tx -> articles.insert(tx, new Article("b", List.of(target))));
      articles.dropIndex("byTitle");
      database.run(tx -> tx.delete(tx.getRoot("articles", Object.class)).removeRoot("articles"));
      assertThat(runVerify(server).output()).contains(": 0 problems.");

      database.run(tx -> tx.delete(target));

      assertThat(runVerify(server).output())
          .contains("Object %s refers to object %s,".formatted(holder.oid(), target.oid()))
          .contains(": 1 problem");
    }
  }

  @Test
  @ExpectedFailure(bug = 1425, message = "which does not exist")
  void verifyPassesAfterTheDeletionOfAFormerMember() {
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient client = server.createClientBuilder().connect()) {
      ObjectDatabase database = ObjectDatabase.open(client, Article.class);
      var articles = database.openCollection("articles", Article.class, BY_TITLE);
      Ref<Article> member = database.run(tx -> articles.insert(tx, new Article("a", List.of())));
      articles.dropIndex("byTitle");
      database.run(tx -> tx.delete(tx.getRoot("articles", Object.class)).removeRoot("articles"));

      database.run(tx -> tx.delete(member));

      assertThat(runVerify(server).output()).contains(": 0 problems.");
    }
  }

  private static CommandOutcome runVerify(EmbeddedServer server) {
    return CommandOutcome.runCommand(new VerifyCommand(), "--servers", server.getAddress());
  }
}
