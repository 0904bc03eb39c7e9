package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.SnapshotTooOldException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.client.internal.InternalReadTransaction;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** After each of its transactions, a writer adds more members than that has deleted. */
  @ParameterizedTest
  @ValueSource(ints = {-1, POST_COUNT})
  void endsBesideAFasterWriter(int insertedScore) {
    posts.insertAll(IntStream.range(0, POST_COUNT).mapToObj(Post::new));
    AtomicInteger writeCount = new AtomicInteger();

    deleteWithWriter(
        tx -> {
          if (posts.select(tx, BY_SCORE).equalTo(0).countEntries() > 0) {
            return; // What is added before the call has listed its snapshot is its own work.
          }
          assertThat(writeCount.incrementAndGet()).isLessThan(10);
          for (int count = 0; count < 2 * MemberBatch.MAX_MEMBER_COUNT; count++) {
            posts.insert(tx, new Post(insertedScore));
          }
        });

    assertThat(listScores()).containsOnly(insertedScore);
  }

  @Test
  void keepsMembersThatStopMatchingAfterTheyWereListed() {
    posts.insertAll(IntStream.range(0, POST_COUNT).mapToObj(Post::new));
    int movedCount = 20;

    long deletedCount =
        deleteWithWriter(
            query -> query.atLeast(0),
            tx -> {
              // The first page is gone once the call has listed its snapshot.
              if (posts.select(tx, BY_SCORE).equalTo(0).countEntries() == 0
                  && posts.select(tx, BY_SCORE).equalTo(-1).countEntries() == 0) {
                for (Member<Post> post :
                    posts.select(tx, BY_SCORE).atLeast(POST_COUNT - 2 * movedCount).listMembers()) {
                  int score = post.value().score();
                  tx.set(post.reference(), new Post(score % 2 == 0 ? -1 : score + 2));
                }
              }
            });

    assertThat(deletedCount).isEqualTo(POST_COUNT - movedCount);
    assertThat(listScores()).hasSize(movedCount).containsOnly(-1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listingContinuesAfterAnOutageOrAnExpiry(boolean isExpiry) {
    posts.insertAll(IntStream.range(0, POST_COUNT).mapToObj(Post::new));
    TidemarkClient client = SERVER.connectClient();
    AtomicInteger listingCount = new AtomicInteger();
    ObjectDatabase hooked =
        ObjectDatabase.open(
            createProxy(
                TidemarkClient.class,
                (_, method, arguments) -> {
                  Object result = method.invoke(client, arguments);
                  return method.getName().equals("beginAt") && listingCount.incrementAndGet() == 1
                      ? failAfterFirstDeletion((InternalReadTransaction) result, isExpiry)
                      : result;
                }),
            Post.class);
    IndexedCollection<Post> hookedPosts = hooked.openCollection(name, Post.class, BY_SCORE);
    IndexQuery<Post, Integer, Void> query = hooked.read(tx -> hookedPosts.select(tx, BY_SCORE));

    assertThat(new BulkDelete<>(hooked, query).deleteMembers(new BatchWorkers(1), null))
        .isEqualTo(POST_COUNT);
    assertThat(listingCount).hasValue(isExpiry ? 2 : 1);
    assertThat(listScores()).isEmpty();
  }

  private InternalReadTransaction failAfterFirstDeletion(
      InternalReadTransaction snapshot, boolean isExpiry) {
    AtomicBoolean hasFailed = new AtomicBoolean();
    return createProxy(
        InternalReadTransaction.class,
        (_, method, arguments) -> {
          if (method.getName().equals("findCachedStartTid")
              && listScores().size() < POST_COUNT
              && !hasFailed.getAndSet(true)) {
            throw isExpiry
                ? new SnapshotTooOldException("The snapshot has expired")
                : new UnavailableException("No server answered");
          }
          return method.invoke(snapshot, arguments);
        });
  }

  private List<Integer> listScores() {
    TestDatabase.catchUp(database);
    return database.read(
        tx -> posts.select(tx, BY_SCORE).listEntries().stream().map(IndexEntry::getKey).toList());
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private long deleteWithWriter(ObjectDatabase.Action<ObjectTransaction> writer) {
    return deleteWithWriter(query -> query, writer);
  }

  /** Deletes the selected posts on one thread of another client, and returns their number. */
  private long deleteWithWriter(
      UnaryOperator<IndexQuery<Post, Integer, Void>> condition,
      ObjectDatabase.Action<ObjectTransaction> writer) {
    TidemarkClient client = SERVER.connectClient();
    TidemarkClient hookedClient =
        createProxy(
            TidemarkClient.class,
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
    return new BulkDelete<>(hooked, condition.apply(query))
        .deleteMembers(new BatchWorkers(1), null);
  }
}
