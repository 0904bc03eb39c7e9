// Promise: an upload continues through an outage, and its write throws if "no server saves anything
// for
// retryTimeout" (blobs.md), which is 30 s.
// Trigger (own servers): the server is paused for 18 s. After 4 s of that, an upload writes its 5th
// and 6th MiB.
// Cause: ChunkUploader repeats only its commits. Its constructor and addRange wait for a snapshot
// and for OIDs only for
// unavailableTimeout (10 s), and that exception fails the upload for good. An upload needs OIDs at
// 2, 4, 6, 10, 18 MiB
// and so on.
// Expected: the upload continues after the pause, and the blob is whole. Got: UnavailableException
// 14 s into it.
// CONTROL=1 pauses at the 7th and 8th MiB, which need no OIDs.
import static support.Reproduction.*;

import dev.tidemark.client.*;
import support.*;

void main() {
  runCase(
      () -> {
        int pauseOffset = ("1".equals(System.getenv("CONTROL")) ? 6 : 4) << 20;
        String expected = "an upload to outlast an outage of 18 s with retryTimeout=30s";
        Cluster cluster = Cluster.startCluster(1);
        byte[] content = createRandomBytes(12 << 20);
        try (TidemarkClient client = cluster.connectClient();
            BlobUpload upload = client.startBlobUpload()) {
          upload.getOutputStream().write(content, 0, pauseOffset);
          Thread.sleep(1_000);
          cluster.sendSignal(0, "STOP");
          long pauseNanos = System.nanoTime();
          Thread resumer =
              Thread.ofPlatform()
                  .daemon()
                  .start(
                      () -> {
                        try {
                          Thread.sleep(18_000);
                          cluster.sendSignal(0, "CONT");
                        } catch (Exception failure) {
                          throw new IllegalStateException(failure);
                        }
                      });
          // The client's lease ends meanwhile.
          Thread.sleep(4_000);
          try {
            upload.getOutputStream().write(content, pauseOffset, content.length - pauseOffset);
            upload.getOutputStream().close();
          } catch (TidemarkException failure) {
            reportVerdict(
                false,
                expected,
                String.format(
                    Locale.ROOT, "after %.0f s: %s", getElapsedSeconds(pauseNanos), failure));
          }
          resumer.join();
          long blobOid = client.run((Transaction transaction) -> transaction.createBlob(upload));
          try (InputStream stream =
              client.read((ReadTransaction snapshot) -> snapshot.openBlob(blobOid))) {
            boolean isEqual = Arrays.equals(stream.readAllBytes(), content);
            reportVerdict(isEqual, expected, isEqual ? "the whole blob" : "other bytes");
          }
        }
      });
}
