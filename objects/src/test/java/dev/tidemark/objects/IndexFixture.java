package dev.tidemark.objects;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/**
 * Collections whose index release 0.2.0 built. The resource has, for each object, a line with its
 * OID, its data and its references.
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
}
