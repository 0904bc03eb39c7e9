import dev.tidemark.client.BlobUpload;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.Index;
import dev.tidemark.objects.IndexedCollection;
import dev.tidemark.objects.Member;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.PersistentBlob;
import dev.tidemark.objects.Ref;
import dev.tidemark.objects.Subscription;
import dev.tidemark.protocol.CommitFilter;
import dev.tidemark.protocol.GarbageOptions;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The Java steps of time_features.py. The arguments are the server's address, the member count and
 * the cache directory. It reads a step's name from each input line, and prints its result.
 */
public final class FeatureSteps {
  record Ticket(int number, int customer, List<String> tags, String text, int revision) {
    Ticket withRevision(int newRevision) {
      return new Ticket(number, customer, pickTags(number, newRevision), text, newRevision);
    }
  }

  record Attachment(PersistentBlob content) {}

  record Draft(String text) {}

  private static final Index<Ticket, Integer, ?> BY_NUMBER =
      Index.declareUnique("byNumber", Ticket.class, Integer.class, Ticket::number);
  private static final Index<Ticket, Integer, ?> BY_CUSTOMER =
      Index.declareNonUnique("byCustomer", Ticket.class, Integer.class, Ticket::customer)
          .orderedBy(Integer.class, Ticket::number);
  private static final Index<Ticket, String, ?> BY_TAG =
      Index.declareMultiValued("byTag", Ticket.class, String.class, Ticket::tags)
          .orderedBy(Integer.class, Ticket::number);
  private static final int QUERY_COUNT = 1_000;
  private static final int BLOB_PART_BYTES = 100_000;

  private final TidemarkClient client;
  private final ObjectDatabase database;
  private final IndexedCollection<Ticket> tickets;
  private final List<Ticket> originals;
  private final Map<Integer, List<Ticket>> originalsByCustomer;
  private final int memberCount;
  private final Map<Integer, Integer> editCounts = new HashMap<>();
  private final List<Long> editTids = new ArrayList<>();
  private final byte[] blobPart = new byte[BLOB_PART_BYTES];

  private FeatureSteps(TidemarkClient client, int memberCount) {
    this.client = client;
    this.memberCount = memberCount;
    database = ObjectDatabase.open(client, Ticket.class, Attachment.class, Draft.class);
    tickets = database.openCollection("tickets", Ticket.class, BY_NUMBER, BY_CUSTOMER, BY_TAG);
    originals = IntStream.range(0, memberCount).mapToObj(FeatureSteps::createTicket).toList();
    originalsByCustomer = originals.stream().collect(Collectors.groupingBy(Ticket::customer));
    new Random(1).nextBytes(blobPart);
  }

  public static void main(String[] arguments) throws Exception {
    try (TidemarkClient client =
        TidemarkClient.builder()
            .servers(arguments[0])
            .cacheDirectory(Path.of(arguments[2]))
            .cacheSizeBytes(256 << 20)
            .connect()) {
      FeatureSteps steps = new FeatureSteps(client, Integer.parseInt(arguments[1]));
      IO.println(0);
      for (String line = IO.readln(); line != null; line = IO.readln()) {
        IO.println(steps.runStep(line.split(" ")));
      }
    }
  }

  private long runStep(String[] words) throws Exception {
    return switch (words[0]) {
      case "insertAll" -> tickets.insertAll(originals.stream());
      case "edit" -> editTickets(words[1]);
      case "getHotOid" -> findTicket(0).reference().oid();
      case "getHotEditCount" -> editCounts.get(0);
      case "listRevisions" -> listRevisions();
      case "listByLabel" -> countCommits(CommitFilter.ALL.withLabel(words[1]));
      case "listByOid" -> countCommits(CommitFilter.ALL.withOids(Long.parseLong(words[1])));
      case "undo" -> database.undoCommits(editTids.stream().mapToLong(tid -> tid).toArray());
      case "checkMembers" -> checkMembers(Integer.parseInt(words[1]));
      case "find" -> findTickets();
      case "query" -> queryCustomers();
      case "updateAll" -> tickets.updateAll(words[1], ticket -> ticket.withRevision(1));
      case "createSubscription" -> createSubscription();
      case "subscribe" -> receiveUpdates();
      case "deleteAll" ->
          database.read(tx -> tickets.select(tx, BY_NUMBER).atLeast(memberCount / 2)).deleteAll();
      case "upload" -> uploadBlob();
      case "download" -> downloadBlob();
      case "createGarbage" -> createGarbage();
      case "collectGarbage" ->
          client
              .collectGarbage(GarbageOptions.DEFAULT.withSnapshotTid(Long.MAX_VALUE), _ -> {})
              .sweptCount();
      default -> throw new IllegalArgumentException("Unknown step " + words[0]);
    };
  }

  /** Returns a value below {@code limit}, whose frequencies follow Zipf's law. */
  private static int pickZipf(Random random, int limit) {
    return (int) Math.pow(limit, random.nextDouble()) - 1;
  }

  private static List<String> pickTags(int number, int revision) {
    Random random = new Random(number * 0x9E3779B97F4A7C15L + revision * 0x632BE59BD9B4E019L);
    return IntStream.range(0, 5).mapToObj(_ -> "tag" + pickZipf(random, 3_000)).toList();
  }

  private static Ticket createTicket(int number) {
    Random random = new Random(number * 0xD1B54A32D192ED03L);
    String text =
        IntStream.range(0, 20 + random.nextInt(120))
            .mapToObj(_ -> Integer.toString(pickZipf(random, 40_000) * 7919, 36))
            .collect(Collectors.joining(" "));
    return new Ticket(number, pickZipf(random, 2_000), pickTags(number, 0), text, 0);
  }

  private static void checkEqual(Object expected, Object actual) {
    if (!Objects.equals(expected, actual)) {
      throw new AssertionError("Expected " + expected + ", but got " + actual);
    }
  }

  private Member<Ticket> findTicket(int number) {
    return database.read(tx -> tickets.find(tx, BY_NUMBER, number)).orElseThrow();
  }

  private long editTickets(String label) {
    Random random = new Random(label.hashCode());
    editTids.clear();
    editCounts.clear();
    for (int index = 0; index < memberCount / 10; index++) {
      int number = pickZipf(random, memberCount);
      int revision = editCounts.merge(number, 1, Integer::sum);
      database.run(
          tx -> {
            tx.setLabel(label);
            tx.afterCommit(editTids::add);
            Member<Ticket> member = tickets.find(tx, BY_NUMBER, number).orElseThrow();
            tx.set(member.reference(), member.value().withRevision(revision));
          });
    }
    return editTids.size();
  }

  private long listRevisions() {
    var revisions = database.listRevisions(findTicket(0).reference(), Integer.MAX_VALUE).reversed();
    for (int index = 0; index < revisions.size(); index++) {
      checkEqual(originals.getFirst().withRevision(index), revisions.get(index).value().get());
    }
    return revisions.size();
  }

  private long countCommits(CommitFilter filter) {
    return client.getHistory().listLatestCommits(filter).count();
  }

  /** Checks that each member has {@code revision}, and that the indexes are exact. */
  private long checkMembers(int revision) {
    try (var snapshot = database.beginLatest()) {
      List<Ticket> values = tickets.select(snapshot, BY_NUMBER).listValues();
      for (int number = 0; number < values.size(); number++) {
        checkEqual(originals.get(number).withRevision(revision), values.get(number));
      }
      checkEqual(List.of(), tickets.checkIndexes(snapshot).violations());
      return values.size();
    }
  }

  private long findTickets() {
    new Random(2)
        .ints(QUERY_COUNT, 0, memberCount)
        .forEach(number -> checkEqual(originals.get(number), findTicket(number).value()));
    return QUERY_COUNT;
  }

  private long queryCustomers() {
    Random random = new Random(3);
    for (int index = 0; index < QUERY_COUNT; index++) {
      int customer = pickZipf(random, 2_000);
      checkEqual(
          originalsByCustomer.getOrDefault(customer, List.of()).reversed().stream()
              .limit(20)
              .toList(),
          database.read(
              tx ->
                  tickets
                      .select(tx, BY_CUSTOMER)
                      .equalTo(customer)
                      .descending()
                      .limit(20)
                      .listValues()));
    }
    return QUERY_COUNT;
  }

  private long createSubscription() {
    database.resetSubscription("mirror", database.planScan().toFeedPosition());
    return 0;
  }

  private long receiveUpdates() throws InterruptedException {
    Set<Integer> updatedNumbers = ConcurrentHashMap.newKeySet();
    CountDownLatch remaining = new CountDownLatch(memberCount);
    try (Subscription _ =
        database.subscribe(
            "mirror",
            Ticket.class,
            changes -> {
              for (var change : changes) {
                Ticket ticket = change.value().orElseThrow();
                if (ticket.revision() == 1 && updatedNumbers.add(ticket.number())) {
                  remaining.countDown();
                }
              }
            })) {
      checkEqual(true, remaining.await(2, TimeUnit.MINUTES));
    }
    return updatedNumbers.size();
  }

  private long uploadBlob() throws Exception {
    try (BlobUpload upload = client.startBlobUpload()) {
      OutputStream output = upload.getOutputStream();
      for (int index = 0; index < memberCount / 50; index++) {
        output.write(blobPart);
      }
      Ref<Attachment> root =
          database.run(
              tx ->
                  tx.getOrCreateRoot(
                      "attachment",
                      Attachment.class,
                      () -> new Attachment(PersistentBlob.create(tx, upload))));
      return database.read(tx -> tx.get(root).content().sizeBytes());
    }
  }

  private long downloadBlob() throws Exception {
    long sizeBytes = 0;
    byte[] buffer = new byte[BLOB_PART_BYTES];
    try (InputStream input =
        database.read(
            tx -> tx.get(tx.getRoot("attachment", Attachment.class)).content().openStream(tx))) {
      for (int count; (count = input.readNBytes(buffer, 0, buffer.length)) > 0; ) {
        checkEqual(true, Arrays.equals(blobPart, buffer));
        sizeBytes += count;
      }
    }
    return sizeBytes;
  }

  private long createGarbage() {
    for (int index = 0; index < memberCount; index += 1_000) {
      List<Ticket> batch = originals.subList(index, index + 1_000);
      database.execute(tx -> batch.forEach(ticket -> tx.create(new Draft(ticket.text()))));
    }
    return memberCount;
  }
}
