// Promise: indexes.md, buildIndex adds the existing members in short transactions and returns once
// the index is complete.
// An object may have 64 MiB.
// Trigger: buildIndex on 1,100 members of 400 kB that do not compress (420 MiB). A loopback proxy
// counts what the server sends.
// CONTROL=1 uses 100,000 members of 1 kB.
// Expected: the build downloads at most 10 times the collection.
// Got: each load requests all remaining members of a chunk of 1,024, and keeps 2 MiB of them. The
// transfer is quadratic: about 40 GiB here.
import dev.tidemark.client.*;
import dev.tidemark.objects.*;
import java.util.concurrent.atomic.*;

record Article(String section, Bytes body) {}

static final Index<Article, String, Void> BY_SECTION =
    Index.declareNonUnique("bySection", Article.class, String.class, Article::section);
static final int MAX_AMPLIFICATION = 10;

final AtomicLong downloadedBytes = new AtomicLong();

void runCase() throws Exception {
  boolean isControl = "1".equals(System.getenv("CONTROL"));
  int memberCount = isControl ? 100_000 : 1_100;
  int bodyBytes = isControl ? 1_000 : 400_000;
  long collectionBytes = (long) memberCount * bodyBytes;
  String server = System.getenv("TIDEMARK_SERVERS");
  int proxyPort = startProxy(Integer.parseInt(server.substring(server.indexOf(':') + 1)));
  TidemarkClient client =
      TidemarkClient.builder()
          .servers("127.0.0.1:" + proxyPort)
          .inMemoryCache()
          .cacheSizeBytes(16 << 20)
          .connect();
  IndexedCollection<Article> articles =
      ObjectDatabase.open(client, Article.class).openCollection("articles", Article.class);
  articles.insertAll(
      IntStream.range(0, memberCount)
          .mapToObj(
              number -> {
                byte[] body = new byte[bodyBytes];
                new Random(number).nextBytes(body);
                return new Article("section-" + number % 10, Bytes.copyOf(body));
              }));
  downloadedBytes.set(0);
  long startNanos = System.nanoTime();
  CompletableFuture<Void> build = CompletableFuture.runAsync(() -> articles.buildIndex(BY_SECTION));
  while (!build.isDone()
      && downloadedBytes.get() <= 3 * MAX_AMPLIFICATION * collectionBytes
      && System.nanoTime() - startNanos < 120e9) {
    Thread.sleep(20);
  }
  String summary =
      "the build of %s MiB of members %s after downloading %s MiB in %s ms"
          .formatted(
              collectionBytes >> 20,
              build.isDone() ? "ended" : "had not ended",
              downloadedBytes.get() >> 20,
              (System.nanoTime() - startNanos) / 1_000_000);
  if (downloadedBytes.get() > MAX_AMPLIFICATION * collectionBytes) {
    reportVerdict(false, summary);
  }
  build.get(1, TimeUnit.SECONDS);
  reportVerdict(true, summary);
}

int startProxy(int serverPort) throws IOException {
  InetAddress loopback = InetAddress.getLoopbackAddress();
  ServerSocket listener =
      new ServerSocket(Integer.parseInt(System.getenv("FREE_PORT")), 50, loopback);
  Thread.ofPlatform()
      .daemon()
      .start(
          () -> {
            try {
              while (true) {
                Socket accepted = listener.accept();
                Socket upstream = new Socket(loopback, serverPort);
                startCopy(accepted, upstream, new AtomicLong());
                startCopy(upstream, accepted, downloadedBytes);
              }
            } catch (IOException failure) {
              failure.printStackTrace(System.out);
            }
          });
  return listener.getLocalPort();
}

void startCopy(Socket source, Socket target, AtomicLong copiedBytes) throws IOException {
  target.setTcpNoDelay(true);
  Thread.ofPlatform()
      .daemon()
      .start(
          () -> {
            byte[] buffer = new byte[1 << 20];
            try (source;
                target) {
              for (int count;
                  (count = source.getInputStream().read(buffer)) > 0;
                  copiedBytes.addAndGet(count)) {
                target.getOutputStream().write(buffer, 0, count);
              }
            } catch (IOException _) {
              // The other direction has closed the sockets.
            }
          });
}

void reportVerdict(boolean passed, String text) {
  IO.println((passed ? "PASS: " : "FAIL: ") + text);
  Runtime.getRuntime().halt(passed ? 0 : 1);
}

void main() {
  try {
    runCase();
  } catch (Throwable e) {
    e.printStackTrace();
    IO.println("Set-up failed: " + e);
  }
  System.exit(2);
}
