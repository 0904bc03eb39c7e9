package dev.tidemark.objects;

import static dev.tidemark.objects.BulkFixture.BY_SECTION;
import static dev.tidemark.objects.BulkFixture.BY_SLUG;
import static dev.tidemark.objects.BulkFixture.BY_WORD;
import static dev.tidemark.objects.BulkFixture.assertIndexesMatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.BulkFixture.Story;
import dev.tidemark.testing.StartsProcesses;
import dev.tidemark.testkit.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@StartsProcesses
class BulkFailoverTest {
  private static final int STORY_COUNT = 20_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void loadAndRebuildEachSurviveTheLossOfThePrimary(@TempDir Path directory) {
    try (LocalCluster cluster = LocalCluster.builder(directory).serverCount(3).create().start();
        TidemarkClient client =
            TidemarkClient.builder().servers(cluster.getServers()).inMemoryCache().connect()) {
      ObjectDatabase database = ObjectDatabase.open(client, Story.class);
      IndexedCollection<Story> stories =
          database.openCollection("stories", Story.class, BY_SLUG, BY_SECTION, BY_WORD);
      int firstPrimary = waitForPrimary(cluster);

      long insertedCount =
          stories.insertAll(
              IntStream.range(0, STORY_COUNT)
                  .mapToObj(
                      number -> {
                        if (number == STORY_COUNT / 2) {
                          cluster.killServer(firstPrimary);
                        }
                        return BulkFixture.createStory(number);
                      }));
      assertThat(insertedCount).isEqualTo(STORY_COUNT);
      assertIndexesMatch(stories, STORY_COUNT);

      cluster.startServer(firstPrimary);
      cluster.awaitServing(firstPrimary);
      int secondPrimary = waitForPrimary(cluster);
      database.execute(
          tx ->
              stories
                  .admin
                  .openLifecycle(tx)
                  .startRebuild(Set.of("bySlug", "bySection", "byWord"), List.of(), Set.of()));
      CompletableFuture<Void> rebuild =
          CompletableFuture.runAsync(stories.admin::finishBuilds, Thread.ofPlatform()::start);
      await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofMillis(5))
          .until(() -> rebuild.isDone() || hasProgress(database, stories));
      cluster.killServer(secondPrimary);
      rebuild.join();
      assertIndexesMatch(stories, STORY_COUNT);
    }
  }

  private static boolean hasProgress(ObjectDatabase database, IndexedCollection<Story> stories) {
    return database.<Long>read(
            tx -> IndexBatches.findNextOid(tx, tx.get(stories.definitions).listIndexes()))
        > 0;
  }

  private static int waitForPrimary(LocalCluster cluster) {
    return await().atMost(TIMEOUT).until(cluster::findPrimary, OptionalInt::isPresent).getAsInt();
  }
}
