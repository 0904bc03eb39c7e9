package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import java.lang.reflect.Proxy;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code deleteAll} beside a writer that commits after each of its transactions. */
final class BulkDeleteTest {
  record Post(int score) {}

  private static final int POST_COUNT = 2 * MemberBatch.MAX_MEMBER_COUNT + 10;
  private static final Index<Post, Integer, Void> BY_SCORE =
      Index.declareNonUnique("byScore", Post.class, int.class, Post::score);

  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private final String name = UUID.randomUUID().toString();
  private final ObjectDatabase database = SERVER.openDatabase(Post.class);
  private final IndexedCollection<Post> posts = database.openCollection(name, Post.class, BY_SCORE);

  @Test
  void deletesMembersThatMoveBeforeEveryPageAlreadyRead() {
    posts.insertAll(IntStream.range(0, POST_COUNT).mapToObj(Post::new));

    long deletedCount =
        deleteWithWriter(
            tx -> {
              for (Member<Post> post : posts.select(tx, BY_SCORE).listMembers()) {
                tx.set(post.reference(), new Post(post.value().score() - POST_COUNT));
              }
            });

    assertThat(deletedCount).isEqualTo(POST_COUNT);
    assertThat(database.<Long>read(posts::countMembers)).isZero();
  }

  @Test
  void endsAlthoughMatchingMembersKeepArriving() {
    posts.insertAll(IntStream.range(0, POST_COUNT).mapToObj(Post::new));

    deleteWithWriter(tx -> posts.insert(tx, new Post(-1)));

    assertThat(database.<Long>read(tx -> posts.select(tx, BY_SCORE).atLeast(0).countEntries()))
        .isZero();
  }

  /** Deletes all posts on one thread of another client, and returns their number. */
  private long deleteWithWriter(ObjectDatabase.Action<ObjectTransaction> writer) {
    TidemarkClient client = SERVER.connectClient();
    TidemarkClient hookedClient =
        (TidemarkClient)
            Proxy.newProxyInstance(
                TidemarkClient.class.getClassLoader(),
                new Class<?>[] {TidemarkClient.class},
                (_, method, arguments) -> {
                  Object result = method.invoke(client, arguments);
                  if (Set.of("run", "read").contains(method.getName())) {
                    TestDatabase.catchUp(database);
                    database.execute(writer);
                    client.beginLatest().close();
                  }
                  return result;
                });
    ObjectDatabase hooked = ObjectDatabase.open(hookedClient, Post.class);
    IndexedCollection<Post> hookedPosts = hooked.openCollection(name, Post.class, BY_SCORE);
    IndexQuery<Post, Integer, Void> query = hooked.read(tx -> hookedPosts.select(tx, BY_SCORE));
    return new BulkDelete<>(hooked, query).deleteMembers(new BatchWorkers(1), null);
  }
}
