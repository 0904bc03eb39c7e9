// Promise: 'tidemark verify' covers the OIDs "in ranges of about 4 MiB" (backup.md), and reads a
// range once (bug 671).
// Trigger: 32,000 objects of 32 KiB that compress very well, as the chunks of a sparse file do.
// Their records are
// not in the order of their OIDs, as after a compaction or updates; here they are written in
// descending order.
// Cause: RangeVerifier.checkScannedVersion spends MAX_EXPANDED_BYTES in the order of addresses, and
// readRange then ends
// the range at the first OID without a result. So each request expands 64 MiB, and advances by one
// object.
// Expected: 'verify' ends within 30 s; it takes about 3 s in ascending order. Got: no end within
// that time.
// CONTROL=1 writes the objects in ascending order.
import static support.Reproduction.*;

import dev.tidemark.client.*;

void main() {
  runCase(
      () -> {
        boolean isAscending = "1".equals(System.getenv("CONTROL"));
        String servers = System.getenv("TIDEMARK_SERVERS");
        int objectCount = 32_000;
        try (TidemarkClient client =
            TidemarkClient.builder()
                .servers(servers)
                .inMemoryCache()
                .cacheSizeBytes(64 << 20)
                .connect()) {
          long firstOid = client.allocateOids(objectCount);
          for (int index = 0; index < objectCount; index += 100) {
            long batchOid = firstOid + (isAscending ? index : objectCount - 100 - index);
            client.run(
                (Transaction transaction) ->
                    LongStream.range(batchOid, batchOid + 100)
                        .forEach(oid -> transaction.create(oid, new byte[32 << 10])));
          }
        }
        // The scan reads only the records that a checkpoint has synced.
        Thread.sleep(7_000);

        long startNanos = System.nanoTime();
        Process verify =
            new ProcessBuilder(System.getenv("TIDEMARK"), "verify", "--servers", servers)
                .inheritIO()
                .start();
        boolean hasEnded = verify.waitFor(30, TimeUnit.SECONDS);
        verify.destroyForcibly().waitFor();

        requireCondition(
            !hasEnded || verify.exitValue() == 0, "'verify' exited with " + verify.exitValue());
        reportVerdict(
            hasEnded,
            "'verify' of about 7 MiB of records to end within 30 s",
            String.format(
                Locale.ROOT,
                "%s after %.0f s",
                hasEnded ? "its end" : "no end",
                getElapsedSeconds(startNanos)));
      });
}
