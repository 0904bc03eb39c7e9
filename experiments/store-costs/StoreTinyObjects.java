import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/** Usage: StoreTinyObjects.java SERVERS OBJECT_COUNT. Creates objects of 8 bytes. */
public final class StoreTinyObjects {
  private static final int COMMIT_OBJECTS = 5000;

  public static void main(String[] arguments) {
    long objectCount = Long.parseLong(arguments[1]);
    try (TidemarkClient client =
        TidemarkClient.builder().servers(arguments[0]).inMemoryCache().connect()) {
      client.claimOids(objectCount);
      LongStream.range(0, objectCount / COMMIT_OBJECTS)
          .boxed()
          .gather(Gatherers.mapConcurrent(8, index -> createObjects(client, 1 + index * COMMIT_OBJECTS)))
          .forEach(_ -> {});
    }
  }

  private static long createObjects(TidemarkClient client, long firstOid) {
    try (Transaction transaction = client.begin()) {
      transaction.setCacheAdmission(false);
      for (long oid = firstOid; oid < firstOid + COMMIT_OBJECTS; oid++) {
        transaction.create(oid, new byte[Long.BYTES]);
      }
      return transaction.commit();
    }
  }
}
