// Promise: the Javadoc of TidemarkClient: the client reconnects by itself, and resumes once the
// cluster is reachable.
// Trigger: a client has one address, as for a standalone server or a load balancer. Its connection
// stops delivering in
// the direction to the server, as behind a stalled proxy, while another client commits twice a
// second.
// Expected: it opens a new connection, which works, and reads again within 60 s.
// Got: it never reconnects, because each invalidation counts as progress although no ping is
// answered. Every call
// throws UnavailableException until the server's window of 128 KiB is used up, or for an hour.
// CONTROL=1 leaves out the other client's commits; the same stall then costs about 5 s.

import static support.Reproduction.*;

import module java.base;

import dev.tidemark.client.*;
import support.OneWayProxy;

public class OneWayStallStopsClientOfOneAddress {
  static final boolean IS_CONTROL = "1".equals(System.getenv("CONTROL"));
  static final int TIMEOUT_SECONDS = 60;
  static final String EXPECTED = "a current snapshot within " + TIMEOUT_SECONDS + " s";

  public static void main(String[] arguments) {
    runCase(OneWayStallStopsClientOfOneAddress::runScenario);
  }

  static TidemarkClient connectClient(String address) {
    return TidemarkClient.builder()
        .servers(address)
        .inMemoryCache()
        .cacheSizeBytes(1 << 20)
        .connect();
  }

  static void runScenario() throws Exception {
    String serverAddress = System.getenv("TIDEMARK_SERVERS");
    OneWayProxy proxy =
        new OneWayProxy(Integer.parseInt(System.getenv("FREE_PORT")), serverAddress);
    TidemarkClient writer = connectClient(serverAddress);
    TidemarkClient client = connectClient(proxy.getAddress());
    long oid = client.run((Transaction transaction) -> transaction.create(new byte[100]));
    if (!IS_CONTROL) {
      var _ =
          Executors.newSingleThreadScheduledExecutor()
              .scheduleWithFixedDelay(
                  () -> writer.run((Transaction transaction) -> transaction.create(new byte[100])),
                  0,
                  500,
                  TimeUnit.MILLISECONDS);
    }
    proxy.stallRequests();
    long startNanos = System.nanoTime();
    String lastFailure = "";
    while (getElapsedSeconds(startNanos) < TIMEOUT_SECONDS) {
      try (Transaction transaction = client.beginLatest()) {
        transaction.load(oid);
        reportVerdict(
            true,
            EXPECTED,
            String.format(Locale.ROOT, "one after %.1f s", getElapsedSeconds(startNanos)));
      } catch (UnavailableException failure) {
        lastFailure = failure.getMessage();
      }
    }
    reportVerdict(
        false,
        EXPECTED,
        (proxy.getConnectionCount() - 1) + " new connections, and: " + lastFailure);
  }
}
