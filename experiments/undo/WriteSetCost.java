import dev.tidemark.tree.MapChanges;
import dev.tidemark.tree.MapWrite;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.WriteSet;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Random;

/** The bytes and the time of a write set with and without 242 keys of a word index. */
public final class WriteSetCost {
  private static final int REPETITION_COUNT = 100_000;

  public static void main(String[] arguments) {
    Random random = new Random(1);
    MapChanges changes = new MapChanges(4096, true);
    while (changes.getOperationCount() < 242) {
      byte[] word = Integer.toString(random.nextInt(1 << 30), 36).getBytes(StandardCharsets.UTF_8);
      // A key ends with a terminator, an instant and the member's OID.
      changes.put(TreeEntry.ofKey(ByteBuffer.allocate(word.length + 1 + 12 + 4).put(word).array()));
    }
    MapWrite write = changes.createWrite(false);
    for (int round = 0; round < 8; round++) {
      boolean isIndex = round % 2 == 0;
      long totalBytes = 0;
      long startNanos = System.nanoTime();
      for (int repetition = 0; repetition < REPETITION_COUNT; repetition++) {
        WriteSet.Encoder encoder = new WriteSet.Encoder(5);
        for (long rootOid = 3; rootOid < 11; rootOid += 2) {
          encoder.addMap(rootOid, false, true, write);
        }
        encoder.addMap(11, true, isIndex, write);
        totalBytes += encoder.complete(new long[] {300_000_000}).length;
      }
      System.out.printf(
          "keys listed: %s, %s bytes, %s ns%n",
          !isIndex, totalBytes / REPETITION_COUNT, (System.nanoTime() - startNanos) / REPETITION_COUNT);
    }
  }
}
