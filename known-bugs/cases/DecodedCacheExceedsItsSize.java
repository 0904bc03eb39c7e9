// Promise: the cache of decoded objects takes about a quarter of the client's cache size, at most
// 64 MiB.
// Trigger: objects with a list of URIs are read twice. CONTROL=1 stores the same links as strings.
// Expected: the heap that the reads retain is at most 1.5 times 64 MiB.
import dev.tidemark.client.*;
import dev.tidemark.objects.*;

record Page(List<URI> links, List<String> texts) {}

long measureLiveMebibytes() {
  System.gc();
  System.gc();
  return (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 20;
}

void runCase(boolean isControl) {
  TidemarkClient client =
      TidemarkClient.builder()
          .servers(System.getenv("TIDEMARK_SERVERS"))
          .cacheDirectory(Path.of(System.getenv("SCRATCH_DIRECTORY"), "cache"))
          .cacheSizeBytes(512 << 20)
          .connect();
  ObjectDatabase database = ObjectDatabase.open(client, Page.class);
  List<Ref<Page>> pages = new ArrayList<>();
  for (int batchIndex = 0; batchIndex < 80; batchIndex++) {
    List<String> texts =
        IntStream.range(0, 100).mapToObj("https://example.org/a/%s?p=2#top"::formatted).toList();
    Page page =
        isControl
            ? new Page(List.of(), texts)
            : new Page(texts.stream().map(URI::create).toList(), List.of());
    pages.addAll(
        database.run(
            tx -> {
              return Stream.generate(() -> tx.create(page)).limit(100).toList();
            }));
  }
  long initialMebibytes = measureLiveMebibytes();
  for (Ref<Page> page : pages) {
    for (int readIndex = 0; readIndex < 2; readIndex++) {
      database.read(
          snapshot -> {
            snapshot.get(page);
          });
    }
  }
  long retainedMebibytes;
  try {
    retainedMebibytes = measureLiveMebibytes() - initialMebibytes;
  } finally {
    java.lang.ref.Reference.reachabilityFence(database);
  }
  boolean passed = retainedMebibytes <= 96;
  IO.println(
      "%s: the reads retain %s MiB of heap; the cache's size is 64 MiB"
          .formatted(passed ? "PASS" : "FAIL", retainedMebibytes));
  Runtime.getRuntime().halt(passed ? 0 : 1);
}

void main() {
  try {
    runCase("1".equals(System.getenv("CONTROL")));
  } catch (Throwable e) {
    e.printStackTrace();
    IO.println("Set-up failed: " + e);
  }
  System.exit(2);
}
