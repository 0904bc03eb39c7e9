// Promise: history.md, Undo: "undo a larger batch in parts, newest first", and a later commit "is
// no
// cause once it has been undone, and neither is that undo, if the two leave the objects, keys and
// references as they were".
// Trigger: three short histories of one map, each undone newest first. CONTROL=1 omits each
// trigger.
// Expected: every undo is saved. Got: UndoRefusedException, "Undo those too", for undone commits.
import dev.tidemark.client.*;
import dev.tidemark.tree.*;

static final byte[] KEY = {1};
static final boolean IS_CONTROL = "1".equals(System.getenv("CONTROL"));
TidemarkClient client;
MapHandle handle;
int failureCount;

long writeMap(Consumer<MapWriter> write) {
  try (var transaction = client.begin()) {
    write.accept(transaction.openMap(handle, NodeCache.NONE));
    return transaction.commit();
  }
}

long createMap() {
  try (var transaction = client.begin()) {
    handle = transaction.createMap(4096);
    return transaction.commit();
  }
}

void undoInOrder(String name, long... tids) {
  try {
    for (long tid : tids) {
      client.run(transaction -> transaction.undoCommits(tid));
    }
    IO.println(name + ": saved");
  } catch (UndoRefusedException refusal) {
    failureCount++;
    IO.println(name + ": " + refusal.getMessage());
  }
}

void main() {
  client =
      TidemarkClient.builder().servers(System.getenv("TIDEMARK_SERVERS")).inMemoryCache().connect();

  // A batch resets its counters, and then adds to one in two commits.
  createMap();
  writeMap(map -> map.add(KEY, 7));
  long resetTid = writeMap(MapWriter::clear);
  long firstTid = writeMap(map -> map.add(KEY, 1));
  long secondTid = writeMap(map -> map.add(IS_CONTROL ? new byte[] {2} : KEY, 1));
  undoInOrder("A, two additions to a new counter", secondTid, firstTid, resetTid);

  // Another writer's addition, which an undo keeps, precedes a reset that is undone.
  createMap();
  long additionTid = writeMap(map -> map.add(KEY, 5));
  if (!IS_CONTROL) {
    writeMap(map -> map.add(KEY, 3));
  }
  resetTid = writeMap(map -> map.put(TreeEntry.ofCounter(KEY, 0)));
  undoInOrder("B, a concurrent addition", resetTid, additionTid);

  // A commit rebuilds a map with the same entries, so its undo does not write that map.
  createMap();
  long putTid = writeMap(map -> map.put(TreeEntry.ofCounter(KEY, 1)));
  long rebuildTid;
  try (var transaction = client.begin()) {
    MapWriter map = transaction.openMap(handle, NodeCache.NONE);
    map.clear();
    map.put(TreeEntry.ofCounter(KEY, IS_CONTROL ? 2 : 1));
    transaction.create(new byte[] {1}, References.of());
    rebuildTid = transaction.commit();
  }
  undoInOrder("C, a rebuild without a change", rebuildTid, putTid);

  IO.println((failureCount == 0 ? "PASS" : "FAIL") + ": " + failureCount + " of 3 were refused");
  client.close();
  System.exit(failureCount == 0 ? 0 : 1);
}
