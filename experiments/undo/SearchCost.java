import dev.tidemark.protocol.CommitFilter;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.CommitTime;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Message.ListCommits;
import dev.tidemark.server.session.CommitSearch;
import dev.tidemark.storage.FileChangeLog;
import dev.tidemark.tree.MapChanges;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.WriteSet;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;

/** Writes a change log into the new directory of the argument, and times searches without a match. */
public final class SearchCost {
  private static final int COMMIT_COUNT = 5_000_000;

  public static void main(String[] arguments) {
    Random random = new Random(1);
    try (FileChangeLog log = FileChangeLog.open(Path.of(arguments[0]), 0)) {
      for (long tid = 1; tid <= COMMIT_COUNT; tid++) {
        long[] oids = random.longs(8, 100, 300_000_000).sorted().distinct().toArray();
        MapChanges changes = new MapChanges(4096);
        changes.put(TreeEntry.ofKey(Long.toString(random.nextLong()).getBytes()));
        WriteSet.Encoder encoder = new WriteSet.Encoder(2);
        encoder.addMap(3, false, false, changes.createWrite(false));
        encoder.addMap(5, true, true, changes.createWrite(false));
        CommitRecord record =
            CommitRecord.EMPTY
                .withClientName("pid-12345")
                .withWriter("application-17")
                .withLabel("publish")
                .withField(CommitRecord.Field.WRITE_SET, encoder.complete(new long[] {oids[0]}))
                .withAddedReferences(new long[] {oids[1]})
                .withTime(CommitTime.createExact(tid));
        log.append(tid, new CommitId(tid - 1, 1, tid), InvalidationRecords.encodeCommit(tid, oids), record);
      }
      List<CommitFilter> filters =
          List.of(
              CommitFilter.ALL.withLabel("absent"),
              CommitFilter.ALL.withOids(7).withReferences(),
              CommitFilter.ALL.withKey(3, new byte[1]));
      for (int round = 0; round < 3; round++) {
        for (CommitFilter filter : filters) {
          long startNanos = System.nanoTime();
          for (long tid = 0; tid < COMMIT_COUNT; ) {
            tid = CommitSearch.listCommits(log, new ListCommits(tid, COMMIT_COUNT, 100, filter)).lastTid();
          }
          System.out.printf("%s ns  ", (System.nanoTime() - startNanos) / COMMIT_COUNT);
        }
        System.out.println("for each commit, by label, by OID and by key");
      }
    }
  }
}
