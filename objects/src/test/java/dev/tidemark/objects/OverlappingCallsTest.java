package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.client.MapWriter;
import dev.tidemark.client.NodeCache;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.internal.InternalTransaction;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import java.lang.reflect.Array;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two threads use one transaction. */
class OverlappingCallsTest {
  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  record Post(String slug) {}

  private static final Index<Post, String, Void> BY_SLUG =
      Index.declareUnique("bySlug", Post.class, String.class, Post::slug);

  private final ObjectDatabase database = SERVER.openDatabase(Post.class);
  private final IndexedCollection<Post> posts =
      database.openCollection("posts-" + UUID.randomUUID(), Post.class, BY_SLUG);
  private final Ref<Post> post = database.run(tx -> posts.insert(tx, new Post("original")));
  private final PersistentCounter counter = database.run(PersistentCounter::create);
  private final PersistentSortedMap<Integer, Post> map =
      database.run(
          tx ->
              PersistentSortedMap.create(tx, Integer.class, Post.class)
                  .putAll(tx, Map.of(1, new Post("one"), 2, new Post("two"))));

  @Test
  void everyMethodOfAByteLevelTransactionRefusesAnOverlap() {
    Set<String> threadSafeNames =
        Set.of("getSnapshotTid", "getCacheGeneration", "getClusterId", "doom", "close");
    for (Method method : InternalTransaction.class.getMethods()) {
      if (!Modifier.isStatic(method.getModifiers())
          && !threadSafeNames.contains(method.getName())) {
        checkRefusal(method.toString(), tx -> () -> invokeWithDefaults(method, tx.unwrap()));
      }
    }
  }

  @Test
  void mapsCursorsAndTypedCallsRefuseAnOverlap() {
    checkRefusal("get", tx -> () -> tx.get(post));
    checkRefusal("set", tx -> () -> tx.set(post, new Post("other")));
    checkRefusal("insert", tx -> () -> posts.insert(tx, new Post("other")));
    checkRefusal("find", tx -> () -> posts.find(tx, BY_SLUG, "original"));
    checkRefusal("add", tx -> () -> counter.add(tx, 1));
    checkRefusal("put", tx -> () -> map.put(tx, 3, new Post("three")));
    checkRefusal(
        "iterator",
        tx -> {
          Iterator<?> entries = map.select(tx).stream().iterator();
          return entries::next;
        });
    checkRefusal(
        "cursor",
        tx -> {
          EntryCursor cursor = openByteMap(tx).openCursor(KeyInterval.ALL, false);
          return cursor::readNext;
        });
    checkRefusal(
        "byte-level put",
        tx -> {
          MapWriter writer = openByteMap(tx);
          return () -> writer.put(TreeEntry.ofKey(new byte[1]));
        });
  }

  @Test
  void runAndReadThrowEvenIfTheBodyIgnoresTheRefusal() {
    assertThatThrownBy(() -> database.run(tx -> callDuringUpdate(tx, () -> tx.get(post))))
        .isInstanceOf(IllegalStateException.class);
    assertThatThrownBy(
            () ->
                database.read(
                    tx -> {
                      ReadTransaction bytes = tx.unwrap();
                      return bytes.read(
                          post.oid(), (_, _) -> callOnOtherThread(() -> tx.get(post)));
                    }))
        .isInstanceOf(IllegalStateException.class);
    assertThat(readSlug()).isEqualTo("original");
  }

  @Test
  void overlapDuringABeforeCommitHookPreventsTheCommit() {
    try (ObjectTransaction tx = database.begin()) {
      tx.set(post, new Post("changed"));
      tx.unwrap().beforeCommit(() -> callOnOtherThread(() -> counter.add(tx, 1)));
      assertThatThrownBy(tx::commit).isInstanceOf(IllegalStateException.class);
    }
    assertThat(readSlug()).isEqualTo("original");
  }

  @Test
  void closeDuringAnotherCallReleasesTheVoteAfterThatCall() {
    ObjectTransaction tx = database.begin();
    tx.set(post, new Post("changed")).unwrap().vote();
    try (var _ = tx.unwrapInternal().enterCall()) {
      assertThat(callOnOtherThread(tx::close)).isNull();
      assertThat(tx.get(post).slug()).isEqualTo("changed");
    }
    // This commit waits for the vote's locks.
    database.run(other -> other.set(post, new Post("later")));
    assertThat(readSlug()).isEqualTo("later");
  }

  @Test
  void transactionPassesBetweenThreadsBetweenCalls() {
    try (ObjectTransaction tx = database.begin()) {
      Iterator<Map.Entry<Integer, Post>> entries = map.select(tx).stream().iterator();
      assertThat(callOnOtherThread(entries::next)).isNull();
      assertThat(entries.next().getKey()).isEqualTo(2);
      assertThat(callOnOtherThread(() -> tx.get(new Ref<>(1L << 30)))).isNotNull();
      assertThat(callOnOtherThread(() -> tx.set(post, new Post("changed")))).isNull();
      assertThat(callOnOtherThread(tx::commit)).isNull();
    }
    assertThat(readSlug()).isEqualTo("changed");
  }

  @Test
  void parallelStreamOfAMapDecodesOnOneThreadAtATime() {
    database.execute(
        tx -> IntStream.range(0, 2000).forEach(key -> map.put(tx, key, new Post("post-" + key))));
    List<?> entries = database.run(tx -> map.select(tx).limit(1999).stream().parallel().toList());
    assertThat(entries).hasSize(1999);
  }

  @Test
  void parallelStreamOfWritesCommitsCompletelyOrNotAtAll() {
    for (int round = 0; round < 100; round++) {
      String slug = "slug-" + round;
      Throwable failure =
          catchThrowable(
              () ->
                  database.execute(
                      tx ->
                          IntStream.range(0, 4)
                              .parallel()
                              .forEach(index -> posts.insert(tx, new Post(slug + "-" + index)))));
      long count =
          database.read(tx -> posts.select(tx, BY_SLUG).startingWith(slug + "-").countEntries());
      assertThat(count).isEqualTo(failure == null ? 4 : 0);
      if (failure != null) {
        assertThat(failure).isInstanceOf(IllegalStateException.class);
      }
    }
    assertThat(database.read(posts::checkIndexes).violations()).isEmpty();
  }

  /** Checks that the prepared call is refused during another call, and dooms the transaction. */
  private void checkRefusal(
      String name, Function<ObjectTransaction, ThrowingCallable> prepareCall) {
    try (ObjectTransaction tx = database.begin()) {
      assertThat(callDuringUpdate(tx, prepareCall.apply(tx)))
          .as(name)
          .isInstanceOf(IllegalStateException.class)
          .hasMessageContaining("during another thread's call");
      assertThatThrownBy(() -> tx.get(post)).as(name).isInstanceOf(IllegalStateException.class);
      assertThatThrownBy(tx::commit).as(name).isInstanceOf(IllegalStateException.class);
    }
    assertThat(readSlug()).as(name).isEqualTo("original");
  }

  private Throwable callDuringUpdate(ObjectTransaction tx, ThrowingCallable call) {
    Throwable[] failure = new Throwable[1];
    tx.update(
        post,
        _ -> {
          failure[0] = callOnOtherThread(call);
          return new Post("changed");
        });
    return failure[0];
  }

  private static @Nullable Throwable callOnOtherThread(ThrowingCallable call) {
    return CompletableFuture.supplyAsync(() -> catchThrowable(call), Thread::startVirtualThread)
        .join();
  }

  /** Passes zeros, empty arrays and nulls: the refusal precedes every check of an argument. */
  private static void invokeWithDefaults(Method method, Object target) throws Throwable {
    Object[] arguments =
        Arrays.stream(method.getParameterTypes())
            .map(
                type ->
                    type.isArray()
                        ? Array.newInstance(type.componentType(), 0)
                        : Array.get(Array.newInstance(type, 1), 0))
            .toArray();
    try {
      method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  private MapWriter openByteMap(ObjectTransaction tx) {
    return tx.unwrap().openMap(map.handle, NodeCache.NONE);
  }

  private String readSlug() {
    return database.read(tx -> tx.get(post).slug());
  }
}
