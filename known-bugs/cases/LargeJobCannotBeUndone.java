// Promise (own servers), jobs.md: "tidemark undo --label 'job NAME'" reverts a job. history.md: an
// undo has the size limits of a commit;
// "undo a larger batch in parts with --since and --until, newest first".
// Trigger: updateAll changes 2,800 members of 100 KB, which exceeds the 256 MiB of one commit. The
// job is undone in parts of about 200 members.
// Cause: commits of every part write the job's progress (BulkUpdate.Job and Range), and UndoPlan
// counts the undo of a newer part as a conflict.
// Expected: every member has its old price. Got: the whole undo is too large, and the second part
// is refused, so most members stay changed.
// CONTROL=1 makes the same changes under the same label in plain transactions.
import static support.Reproduction.*;

import dev.tidemark.client.*;
import dev.tidemark.objects.*;
import dev.tidemark.protocol.CommitFilter;
import support.Cluster;

static final int MEMBER_COUNT = 2800;
static final int PART_COUNT = 14;
static final String LABEL = "job reprice";
static final Map<String, String> ENVIRONMENT = Map.of("TIDEMARK_JAVA_OPTIONS", "-Xmx1g");
static final Index<Book, Integer, Void> BY_PRICE =
    Index.declareNonUnique("byPrice", Book.class, Integer.class, Book::price);

record Book(int price, String text) {}

void main() {
  runCase(
      () -> {
        Cluster cluster = Cluster.startCluster(1);
        TidemarkClient client = cluster.connectClient();
        ObjectDatabase database = ObjectDatabase.open(client, Book.class);
        IndexedCollection<Book> books = database.openCollection("books", Book.class, BY_PRICE);
        Random random = new Random(1);
        books.insertAll(
            Stream.generate(
                    () -> {
                      byte[] bytes = new byte[75_000];
                      random.nextBytes(bytes);
                      return new Book(10, Base64.getEncoder().encodeToString(bytes));
                    })
                .limit(MEMBER_COUNT));

        long startTid = client.getLastTid();
        UnaryOperator<Book> repricing = book -> new Book(0, book.text());
        if ("1".equals(System.getenv("CONTROL"))) {
          for (int count = 0; count < MEMBER_COUNT; count += 20) {
            database.run(
                tx -> {
                  tx.setLabel(LABEL);
                  books
                      .select(tx, BY_PRICE)
                      .equalTo(10)
                      .limit(20)
                      .listEntries()
                      .forEach(entry -> tx.update(entry.getReference(), repricing));
                });
          }
        } else {
          books.updateAll("reprice", repricing);
        }
        List<Instant> commitTimes =
            client
                .getHistory()
                .listCommits(startTid, client.getLastTid(), CommitFilter.ALL.withLabel(LABEL))
                .map(commit -> commit.details().time())
                .toList();

        CommandResult wholeUndo =
            runTidemark(ENVIRONMENT, "undo", "--servers", cluster.getAddresses(), "--label", LABEL);
        CommandResult lastUndo = wholeUndo;
        Instant until = commitTimes.getLast();
        for (int part = PART_COUNT - 1; part >= 0 && !wholeUndo.isSuccess(); part--) {
          Instant since =
              part == 0
                  ? commitTimes.getFirst().minusMillis(1)
                  : commitTimes.get(commitTimes.size() * part / PART_COUNT);
          if (since.isBefore(until)) {
            lastUndo =
                runTidemark(
                    ENVIRONMENT,
                    "undo",
                    "--servers",
                    cluster.getAddresses(),
                    "--label",
                    LABEL,
                    "--since",
                    since,
                    "--until",
                    until);
            if (!lastUndo.isSuccess()) {
              break;
            }
            until = since;
          }
        }
        client.beginLatest().close();
        long revertedCount =
            database.read(tx -> books.select(tx, BY_PRICE).equalTo(10).countEntries());
        reportVerdict(
            revertedCount == MEMBER_COUNT,
            MEMBER_COUNT + " reverted members",
            revertedCount + "; the last " + lastUndo);
      });
}
