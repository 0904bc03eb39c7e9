package dev.tidemark.benchmark.operator;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkClientBuilder;
import dev.tidemark.transport.tls.Role;
import java.io.IOException;
import java.nio.file.Path;

/** Verifies all servers at once. The size is that of the current objects on one of them. */
final class VerifyJob implements OperatorJob {
  private long sizeBytes;

  @Override
  public void prepareJob(JobContext context) {
    TidemarkClientBuilder builder =
        TidemarkClient.builder().servers(context.cluster().getServers()).inMemoryCache();
    Path certificates = context.cluster().getCertificates(Role.READ);
    try (TidemarkClient client =
        (certificates == null ? builder : builder.certificates(certificates)).connect()) {
      sizeBytes = client.measureSize().sizeBytes();
    }
  }

  @Override
  public long runJob(JobContext context) throws IOException, InterruptedException {
    context.runCommand("verify", "--servers=" + context.cluster().getServers());
    return sizeBytes;
  }
}
