package dev.tidemark.objects;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.objects.StoredCollection.StoredIndex;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/**
 * Collections whose index release 0.2.0 built. The resource is the output of {@link #main} on the
 * class path of that release: for each object, a line with its OID, its data and its references.
 *
 * <p>Each collection has the members "a", "b" and "c", and a fourth with the lowest OID:
 *
 * <pre>
 * collection   fourth member   index
 * whole        "late"          complete, with all members
 * incomplete   "late"          complete, without the fourth
 * unfinished   "late"          being built, from a position after the fourth
 * duplicate    "a"             complete, without the fourth
 * </pre>
 */
final class IndexFixture {
  @StoredType(name = "Post")
  record Post(String slug) {}

  static final Index<Post, String, Void> BY_SLUG =
      Index.declareUnique("bySlug", Post.class, String.class, Post::slug);

  private IndexFixture() {}

  public static void main(String[] arguments) {
    try (EmbeddedServer server = EmbeddedServer.start();
        TidemarkClient client = server.createClientBuilder().connect()) {
      ObjectDatabase database = ObjectDatabase.open(client, Post.class);
      List.of("whole", "incomplete", "unfinished", "duplicate")
          .forEach(name -> createCollection(database, name));
      long endOid = client.claimOids(0);
      try (Transaction transaction = client.begin()) {
        for (long oid = 0; oid <= endOid; oid++) {
          ObjectVersion version = transaction.loadVersion(oid);
          if (version.data() != null) {
            System.out.print(oid + " " + HexFormat.of().formatHex(version.data()));
            Arrays.stream(version.referencedOids()).forEach(item -> System.out.print(" " + item));
            System.out.println();
          }
        }
      }
    }
  }

  /** Stores the objects in an empty database, and returns the commit's TID. */
  static long storeObjects(TidemarkClient client) throws IOException {
    try (InputStream input = IndexFixture.class.getResourceAsStream("/indexes-0.2.0.txt");
        Transaction transaction = client.begin()) {
      String text = new String(input.readAllBytes(), StandardCharsets.UTF_8);
      List<String[]> rows = text.lines().map(line -> line.split(" ")).toList();
      client.claimOids(Long.parseLong(rows.getLast()[0]));
      for (String[] row : rows) {
        transaction.create(
            Long.parseLong(row[0]),
            HexFormat.of().parseHex(row[1]),
            Arrays.stream(row).skip(2).mapToLong(Long::parseLong).toArray());
      }
      return transaction.commit();
    }
  }

  private static void createCollection(ObjectDatabase database, String name) {
    database.openCollection(name, Post.class);
    IndexedCollection<Post> posts = database.openCollection(name, Post.class, BY_SLUG);
    Ref<Post> late =
        database.run(tx -> tx.create(new Post(name.equals("duplicate") ? "a" : "late")));
    database.execute(
        tx -> List.of("a", "b", "c").forEach(slug -> posts.insert(tx, new Post(slug))));
    if (name.equals("whole")) {
      database.run(tx -> posts.add(tx, late));
    }
    try (ObjectTransaction start = database.begin()) {
      StoredIndex _ = posts.lifecycle.startBuild(start, BY_SLUG);
      database.run(tx -> posts.add(tx, late));
      start.commit();
    }
    if (!name.equals("unfinished")) {
      posts.buildIndex(BY_SLUG);
    }
  }
}
