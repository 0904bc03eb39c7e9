// Promise: client.md, createMap: a map that 0.3 or older created "accepts handles of both kinds,
// and
// keeps its own". backup.md says the same of an imported one.
// Trigger: an uncached handle writes first to a plain root without a size, as an import of an old
// export leaves it. The map is deleted through a cached handle, and that commit is undone.
// CONTROL=1 omits the deletion and its undo.
// Expected: the cached handle still writes. Got: INVALID_REQUEST, permanently.
import dev.tidemark.client.*;
import dev.tidemark.tree.*;

TidemarkClient client;

long writeMap(MapHandle handle, Consumer<MapWriter> write) {
  try (var transaction = client.begin()) {
    write.accept(transaction.openMap(handle, NodeCache.NONE));
    return transaction.commit();
  }
}

void main() {
  client =
      TidemarkClient.builder().servers(System.getenv("TIDEMARK_SERVERS")).inMemoryCache().connect();
  long rootOid = client.run(transaction -> transaction.create(NodeCodec.encode(TreeNode.EMPTY)));
  MapHandle cached = new MapHandle(rootOid, 512, false);
  writeMap(new MapHandle(rootOid, 512, true), map -> map.add(new byte[] {1}, 1));
  writeMap(cached, map -> map.add(new byte[] {1}, 1));
  if (!"1".equals(System.getenv("CONTROL"))) {
    long deletionTid = writeMap(cached, MapWriter::delete);
    client.run(transaction -> transaction.undoCommits(deletionTid));
  }
  try {
    writeMap(cached, map -> map.add(new byte[] {1}, 1));
    IO.println("PASS: the write was saved");
    System.exit(0);
  } catch (RefusedException refusal) {
    IO.println("FAIL: " + refusal.getMessage());
    System.exit(1);
  }
}
