package dev.tidemark.peers;

import dev.tidemark.benchmark.load.LoadTarget;
import dev.tidemark.benchmark.publishing.Corpus;
import dev.tidemark.benchmark.publishing.PublishingDriver.Commit;
import dev.tidemark.benchmark.publishing.PublishingDriver.IndexCheck;
import dev.tidemark.benchmark.publishing.PublishingDriver.Page;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * The {@code publishing} transactions on one PostgreSQL connection, for one thread at a time. Each
 * read is one prepared statement, and so has one snapshot and one round trip.
 *
 * <p>The word index is a table of postings (a word's 64-bit hash, an article) with a B-tree. That
 * is several times faster than GIN, which inserts all words of an article again at every edit.
 */
final class PublishingConnection implements AutoCloseable {
  private static final String TABLES =
      """
      CREATE EXTENSION pg_prewarm;
      CREATE TABLE author (id int PRIMARY KEY, name text NOT NULL);
      CREATE TABLE article (
          id bigint NOT NULL, published_at bigint NOT NULL, author_id int NOT NULL,
          revision int NOT NULL, section text STORAGE PLAIN NOT NULL,
          slug text STORAGE PLAIN NOT NULL, title text STORAGE PLAIN NOT NULL,
          body text STORAGE MAIN NOT NULL)
        WITH (fillfactor = 60, toast_tuple_target = 8160);
      CREATE TABLE posting (word bigint NOT NULL, article_id bigint NOT NULL)
      """;

  /** The revision check serializes the writers of a posting, so its index need not be unique. */
  private static final String INDEXES =
      """
      ALTER TABLE article ADD PRIMARY KEY (id);
      CREATE UNIQUE INDEX ON article (slug);
      CREATE INDEX ON article (section, published_at);
      CREATE INDEX ON article (published_at);
      CREATE INDEX ON posting (word, article_id) WITH (deduplicate_items = off, fillfactor = 80)
      """;

  private static final String RENDER =
      """
      SELECT article.title, body, revision, author.name,
        ARRAY(SELECT title FROM article latest WHERE latest.section = article.section
              ORDER BY published_at DESC LIMIT 10)
      FROM article JOIN author ON author.id = author_id WHERE slug = ?
      """;

  /** IDs ascend with the dates. */
  private static final String SEARCH =
      """
      SELECT title FROM article JOIN
        (SELECT article_id FROM posting rarer WHERE word = ? %s ORDER BY article_id DESC LIMIT 10) hit
        ON id = article_id
      ORDER BY article_id DESC
      """;

  private static final String SEARCH_ONE_WORD = SEARCH.formatted("");

  /** OFFSET 0 makes the planner probe once for each posting of the rarer word. */
  private static final String SEARCH_TWO_WORDS =
      SEARCH.formatted(
          "AND EXISTS (SELECT FROM posting WHERE word = ? AND article_id = rarer.article_id OFFSET 0)");

  private static final String UPDATE =
      """
      WITH edited AS (
          UPDATE article SET body = ?, revision = revision + 1 WHERE id = ? AND revision = ?
          RETURNING id),
        removal AS (
          DELETE FROM posting WHERE word = ANY (?) AND article_id = (SELECT id FROM edited)),
        addition AS (INSERT INTO posting SELECT unnest(?), id FROM edited)
      SELECT FROM edited
      """;

  private static final long FNV_PRIME = 0x100000001b3L;
  private static final long FNV_OFFSET_BASIS = 0xcbf29ce484222325L;
  private static final int SCAN_FETCH_ROWS = 1000;

  private final Connection connection;
  private final Map<String, PreparedStatement> statements = new HashMap<>();

  PublishingConnection(int port) throws SQLException {
    connection =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:%s/postgres?user=postgres&prepareThreshold=1&sslmode=disable"
                .formatted(port));
  }

  void populate(Corpus corpus) throws SQLException {
    connection.setAutoCommit(false);
    executeSql(TABLES);
    copyRows(
        "author",
        IntStream.range(0, Corpus.AUTHOR_COUNT)
            .mapToObj(index -> index + "\t" + Corpus.getAuthorName(index) + "\n"));
    Supplier<Stream<Corpus.Draft>> drafts =
        () -> IntStream.range(0, corpus.getInitialArticleCount()).mapToObj(corpus::createDraft);
    copyRows(
        "article",
        drafts
            .get()
            .map(
                draft ->
                    Arrays.stream(listColumns(draft))
                        .map(String::valueOf)
                        .collect(Collectors.joining("\t", "", "\n"))));
    copyRows(
        "posting",
        drafts.get().map(draft -> formatPostings(draft.number(), hashWords(draft.body()))));
    executeSql(INDEXES);
    connection.setAutoCommit(true);
    executeSql("VACUUM (FREEZE, ANALYZE)");
    executeSql("SELECT pg_prewarm(oid) FROM pg_class WHERE relnamespace = 'public'::regnamespace");
  }

  Optional<Page> renderPage(String slug) throws SQLException {
    try (ResultSet row = bindStatement(RENDER, slug).executeQuery()) {
      return row.next()
          ? Optional.of(
              new Page(
                  row.getString(1),
                  row.getString(2),
                  row.getInt(3),
                  row.getString(4),
                  List.of((String[]) row.getArray(5).getArray())))
          : Optional.empty();
    }
  }

  /** {@code words} has the rarer word first. */
  List<String> searchTitles(List<String> words) throws SQLException {
    Object[] hashes = words.stream().map(word -> hashWords(word)[0]).toArray();
    try (ResultSet rows =
        bindStatement(words.size() == 1 ? SEARCH_ONE_WORD : SEARCH_TWO_WORDS, hashes)
            .executeQuery()) {
      List<String> titles = new ArrayList<>();
      while (rows.next()) {
        titles.add(rows.getString(1));
      }
      return titles;
    }
  }

  /** COPY takes more round trips than INSERT, but logs one record a page instead of one a row. */
  Commit publishArticle(Corpus.Draft draft) throws SQLException {
    long[] words = hashWords(draft.body());
    connection.setAutoCommit(false);
    bindStatement("INSERT INTO article VALUES (?, ?, ?, ?, ?, ?, ?, ?)", listColumns(draft))
        .executeUpdate();
    copyRows("posting", Stream.of(formatPostings(draft.number(), words)));
    connection.setAutoCommit(true);
    return new Commit(new LoadTarget.Result(0, 1, 0, 1 + words.length), 0);
  }

  /** Writes only the postings that change, and starts again if the revision has changed. */
  Commit editArticle(String slug, UnaryOperator<String> change) throws SQLException {
    for (int attemptCount = 1; ; attemptCount++) {
      long id;
      int revision;
      String oldBody;
      try (ResultSet row =
          queryRow("SELECT id, revision, body FROM article WHERE slug = ?", slug)) {
        id = row.getLong(1);
        revision = row.getInt(2);
        oldBody = row.getString(3);
      }
      String newBody = change.apply(oldBody);
      long[] oldWords = hashWords(oldBody);
      long[] newWords = hashWords(newBody);
      long[] removed = subtractWords(oldWords, newWords);
      long[] added = subtractWords(newWords, oldWords);
      try (ResultSet row =
          bindStatement(UPDATE, newBody, id, revision, removed, added).executeQuery()) {
        if (row.next()) {
          return new Commit(
              new LoadTarget.Result(0, attemptCount, 1, 1 + removed.length + added.length),
              revision + 1);
        }
      }
    }
  }

  List<String> checkArticle(String slug) throws SQLException {
    executeSql("BEGIN ISOLATION LEVEL REPEATABLE READ");
    try (ResultSet article = queryRow("SELECT id, body FROM article WHERE slug = ?", slug)) {
      long[] words = hashWords(article.getString(2));
      long count =
          queryLong(
              "SELECT count(*) FROM posting WHERE word = ANY (?) AND article_id = ?",
              words,
              article.getLong(1));
      return count == words.length
          ? List.of()
          : List.of(
              "%s has %s postings of its words, expected %s".formatted(slug, count, words.length));
    } finally {
      executeSql("COMMIT");
    }
  }

  /** Compares the count and a checksum of the postings with those that the bodies give. */
  IndexCheck checkIndexes() throws SQLException {
    long articleCount = 0;
    long postingCount = 0;
    long checksum = 0;
    connection.setAutoCommit(false);
    executeSql("SET LOCAL enable_seqscan = on");
    PreparedStatement scan = bindStatement("SELECT id, body FROM article");
    scan.setFetchSize(SCAN_FETCH_ROWS);
    try (ResultSet rows = scan.executeQuery()) {
      for (; rows.next(); articleCount++) {
        long id = rows.getLong(1);
        for (long word : hashWords(rows.getString(2))) {
          postingCount++;
          checksum += word ^ id;
        }
      }
    }
    try (ResultSet row = queryRow("SELECT count(*), sum(word # article_id) FROM posting")) {
      boolean agrees =
          row.getLong(1) == postingCount && row.getBigDecimal(2).longValue() == checksum;
      return new IndexCheck(
          articleCount,
          row.getLong(1),
          agrees ? List.of() : List.of("The postings differ from the bodies' words"));
    } finally {
      connection.setAutoCommit(true);
    }
  }

  long queryLong(String sql, Object... parameters) throws SQLException {
    try (ResultSet row = queryRow(sql, parameters)) {
      return row.getLong(1);
    }
  }

  void executeSql(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private static Object[] listColumns(Corpus.Draft draft) {
    return new Object[] {
      (long) draft.number(),
      draft.publishedAt().toEpochMilli(),
      draft.authorIndex(),
      0,
      draft.section(),
      draft.slug(),
      draft.title(),
      draft.body()
    };
  }

  private static String formatPostings(int id, long[] words) {
    StringBuilder rows = new StringBuilder();
    for (long word : words) {
      rows.append(word).append('\t').append(id).append('\n');
    }
    return rows.toString();
  }

  /** Returns the distinct FNV-1a hashes of the words of {@code body}, sorted. */
  private static long[] hashWords(String body) {
    LongOpenHashSet hashes = new LongOpenHashSet(body.length() / 4);
    long hash = FNV_OFFSET_BASIS;
    for (int index = 0; index <= body.length(); index++) {
      if (index == body.length() || body.charAt(index) == ' ') {
        hashes.add(hash);
        hash = FNV_OFFSET_BASIS;
      } else {
        hash = (hash ^ body.charAt(index)) * FNV_PRIME;
      }
    }
    long[] sorted = hashes.toLongArray();
    Arrays.sort(sorted);
    return sorted;
  }

  private static long[] subtractWords(long[] words, long[] sortedOthers) {
    LongArrayList difference = new LongArrayList();
    int index = 0;
    for (long word : words) {
      while (index < sortedOthers.length && sortedOthers[index] < word) {
        index++;
      }
      if (index == sortedOthers.length || sortedOthers[index] != word) {
        difference.add(word);
      }
    }
    return difference.toLongArray();
  }

  private void copyRows(String table, Stream<String> rows) throws SQLException {
    CopyIn copy =
        connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY " + table + " FROM STDIN");
    for (Iterator<String> remaining = rows.iterator(); remaining.hasNext(); ) {
      byte[] bytes = remaining.next().getBytes(StandardCharsets.UTF_8);
      copy.writeToCopy(bytes, 0, bytes.length);
    }
    copy.endCopy();
  }

  private ResultSet queryRow(String sql, Object... parameters) throws SQLException {
    ResultSet row = bindStatement(sql, parameters).executeQuery();
    if (!row.next()) {
      throw new SQLException(sql + " returned no row for " + Arrays.toString(parameters));
    }
    return row;
  }

  private PreparedStatement bindStatement(String sql, Object... parameters) throws SQLException {
    PreparedStatement statement = statements.get(sql);
    if (statement == null) {
      statement = connection.prepareStatement(sql);
      statements.put(sql, statement);
    }
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
    return statement;
  }
}
