package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.RandomQuery.Article;
import dev.tidemark.objects.RandomQuery.Row;
import dev.tidemark.testing.StartsProcesses;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random queries equal a model, on trees and on sorted runs. */
class QueryModelTest {
  private static final long SEED = Long.getLong("tidemark.seed", 1);

  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  private final String name = UUID.randomUUID().toString();
  private final ObjectDatabase database = SERVER.openDatabase(Article.class);
  private final IndexedCollection<Article> articles = database.openCollection(name, Article.class);
  private final Map<Long, Article> articlesByOid = new TreeMap<>();
  private final Random random = new Random(SEED);
  private int nextSlugNumber;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queriesEqualTheModelWithAndWithoutOwnWrites(boolean isCounted) {
    fillCollection(isCounted);
    int resultCount = 0;
    for (int round = 0; round < 8; round++) {
      try (ObjectSnapshot earlier = database.beginLatest();
          ObjectTransaction tx = database.beginLatest()) {
        Map<Long, Article> earlierArticles = Map.copyOf(articlesByOid);
        changeArticles(tx, round % 2 == 0 ? 5 : 150);
        for (int count = 0; count < 10; count++) {
          resultCount += assertQuery(random.nextLong(), tx, articlesByOid);
        }
        tx.commit();
        for (int count = 0; count < 5; count++) {
          resultCount += assertQuery(random.nextLong(), earlier, earlierArticles);
        }
      }
    }
    assertThat(resultCount).isGreaterThan(10_000);
    assertThat(database.read(articles::checkIndexes).violations()).isEmpty();
  }

  @Test
  @StartsProcesses
  void pagesAlternateBetweenTwoProcesses() throws IOException, InterruptedException {
    fillCollection(false);
    Process process =
        SERVER
            .createClientProcess(PageServer.class, "128m", name)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try (BufferedReader replies = process.inputReader(StandardCharsets.UTF_8);
        PrintStream requests =
            new PrintStream(process.getOutputStream(), true, StandardCharsets.UTF_8)) {
      int remotePageCount = 0;
      for (int count = 0; count < 60; count++) {
        long seed = random.nextLong();
        database.execute(tx -> changeArticles(tx, 3));
        List<Long> oids = new ArrayList<>();
        String token = "";
        for (int pageIndex = 0; pageIndex == 0 || !token.isEmpty(); pageIndex++) {
          String request = seed + " " + token;
          if (pageIndex % 2 == 1) {
            requests.println(request);
            remotePageCount++;
          }
          String reply =
              pageIndex % 2 == 1 ? readReply(replies) : answerRequest(database, articles, request);
          String[] fields = reply.split(" ", -1);
          token = fields[1];
          Stream.of(fields).skip(2).map(Long::valueOf).forEach(oids::add);
        }
        assertThat(oids)
            .as("seed %s", seed)
            .isEqualTo(
                new RandomQuery(seed).listResults(articlesByOid).stream().map(Row::oid).toList());
      }
      assertThat(remotePageCount).isGreaterThan(100);
    } finally {
      process.destroy();
      process.waitFor();
    }
  }

  /** Answers each line of its input, as a second web server would. */
  static final class PageServer {
    private PageServer() {}

    static void main(String[] arguments) {
      try (TidemarkClient client = TestDatabase.connectClient(arguments[0])) {
        ObjectDatabase database = ObjectDatabase.open(client, Article.class);
        var articles = database.openCollection(arguments[1], Article.class);
        for (String request = IO.readln(); request != null; request = IO.readln()) {
          IO.println(answerRequest(database, articles, request));
        }
      }
    }
  }

  /** Takes a seed and a token. Returns the word page, the next token and the OIDs. */
  private static String answerRequest(
      ObjectDatabase database, IndexedCollection<Article> articles, String request) {
    String[] fields = request.split(" ", -1);
    RandomQuery query = new RandomQuery(Long.parseLong(fields[0]));
    try (ObjectSnapshot snapshot = database.beginLatest()) {
      var page =
          query.select(articles, snapshot).after(fields[1]).limit(query.pageSize).listMemberPage();
      StringBuilder reply = new StringBuilder("page ");
      reply.append(page.hasNextPage() ? page.getNextToken() : "");
      page.getItems().forEach(member -> reply.append(' ').append(member.reference().oid()));
      return reply.toString();
    }
  }

  /** Skips the client's log. */
  private static String readReply(BufferedReader replies) throws IOException {
    String line = replies.readLine();
    while (line != null && !line.startsWith("page ")) {
      line = replies.readLine();
    }
    assertThat(line).as("the reply of the second process").isNotNull();
    return line;
  }

  private void fillCollection(boolean isCounted) {
    database.execute(tx -> changeArticles(tx, 600));
    RandomQuery.listIndexes()
        .forEach(index -> articles.buildIndex(isCounted ? index.counted() : index));
    if (isCounted) {
      articles.buildMemberCount();
    }
  }

  private void changeArticles(ObjectTransaction tx, int changeCount) {
    for (int count = 0; count < changeCount; count++) {
      Article article = RandomQuery.createArticle(random, nextSlugNumber++);
      if (articlesByOid.size() < 500 || random.nextInt(3) == 0) {
        articlesByOid.put(articles.insert(tx, article).oid(), article);
        continue;
      }
      long oid = List.copyOf(articlesByOid.keySet()).get(random.nextInt(articlesByOid.size()));
      if (random.nextBoolean()) {
        tx.set(new Ref<>(oid), article);
        articlesByOid.put(oid, article);
      } else {
        tx.delete(new Ref<>(oid));
        articlesByOid.remove(oid);
      }
    }
  }

  /** Returns the number of results. */
  private int assertQuery(long seed, ObjectSnapshot snapshot, Map<Long, Article> model) {
    RandomQuery generated = new RandomQuery(seed);
    var query = generated.select(articles, snapshot);
    List<Row> expected = generated.listResults(model);
    var entries = query.listEntries();

    assertThat(entries.stream().map(entry -> entry.getKey() + entry.getReference().oid()).toList())
        .as("seed %s", seed)
        .isEqualTo(expected.stream().map(row -> row.key() + row.oid()).toList());
    assertThat(query.listValues())
        .isEqualTo(expected.stream().map(row -> model.get(row.oid())).toList());
    // The test that deleteAll applies to a member that has changed since it was listed.
    assertThat(
            snapshot
                .unwrap()
                .loadVersions(model.keySet().stream().mapToLong(Long::longValue).toArray())
                .stream()
                .filter(query::selectsMember)
                .map(ObjectVersion::oid)
                .collect(Collectors.toSet()))
        .as("seed %s", seed)
        .isEqualTo(expected.stream().map(Row::oid).collect(Collectors.toSet()));
    if (!entries.isEmpty()) {
      int middle = entries.size() / 2;
      assertThat(query.after(entries.get(middle)).countEntries())
          .isEqualTo(entries.size() - middle - 1);
    }
    assertThat(readAllPages(query.limit(Math.max(generated.pageSize, expected.size() / 8))))
        .isEqualTo(
            expected.stream()
                .map(
                    row ->
                        new Included<Article, String>(
                            new Ref<>(row.oid()), model.get(row.oid()).slug()))
                .toList());
    assertThat(query.countEntries()).as("seed %s", seed).isEqualTo(expected.size());
    assertThat(articles.countMembers(snapshot)).isEqualTo(model.size());
    assertKeys(query, generated.listAllRows(model), generated.pageSize);
    if (generated.isFilter()) {
      generated.prependAllKeys();
      assertKeys(
          generated.select(articles, snapshot), generated.listAllRows(model), generated.pageSize);
    }
    return expected.size();
  }

  private static void assertKeys(
      IndexQuery<Article, String, String> query, List<Row> rows, int limit) {
    Map<String, Long> countsByKey = new LinkedHashMap<>();
    rows.forEach(row -> countsByKey.merge(row.key(), 1L, Long::sum));
    assertThat(query.limit(limit).listDistinctKeys())
        .isEqualTo(countsByKey.keySet().stream().limit(limit).toList());
    assertThat(List.copyOf(query.limit(limit).countByKey().entrySet()))
        .isEqualTo(countsByKey.entrySet().stream().limit(limit).toList());
  }

  private static List<Included<Article, String>> readAllPages(
      IndexQuery<Article, String, String> query) {
    var page = query.listIncludedPage();
    List<Included<Article, String>> items = new ArrayList<>(page.getItems());
    while (page.hasNextPage()) {
      assertThat(page.getNextToken()).matches("[A-Za-z0-9_-]{1,40}");
      page = query.after(page.getNextToken()).listIncludedPage();
      assertThat(page.getItems()).isNotEmpty();
      items.addAll(page.getItems());
    }
    return items;
  }
}
