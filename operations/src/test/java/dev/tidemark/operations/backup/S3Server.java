package dev.tidemark.operations.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.testing.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

/** A SeaweedFS process on loopback, with one bucket and without telemetry. */
final class S3Server implements AutoCloseable {
  static final String BUCKET = "backups";

  private static final String ACCESS_KEY = "test-access-key";
  private static final String SECRET_KEY = "test-secret-key";
  private static final List<String> SERVICES = List.of("s3", "master", "volume", "filer");

  private final Path directory;
  private final String executable;
  private final int firstPort = FreePorts.findRange(2 * SERVICES.size());
  private final S3Client client;
  private Process process;

  S3Server(Path directory) throws IOException, InterruptedException {
    this.directory = directory;
    Process installer =
        new ProcessBuilder("../bin/install-seaweedfs")
            .redirectError(directory.resolve("install.log").toFile())
            .start();
    executable =
        new String(installer.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
    assertThat(installer.waitFor())
        .as("bin/install-seaweedfs: " + Files.readString(directory.resolve("install.log")))
        .isZero();
    Files.writeString(
        directory.resolve("identities.json"),
        """
        {"identities": [{"name": "test", "actions": ["Admin"],
          "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
        """
            .formatted(ACCESS_KEY, SECRET_KEY));
    writeCredentials(directory.resolve("credentials"), SECRET_KEY);
    client =
        S3Client.builder()
            .endpointOverride(URI.create(getEndpoint()))
            .region(Region.US_EAST_1)
            .defaultsMode(DefaultsMode.STANDARD)
            .forcePathStyle(true)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .credentialsProvider(
                StaticCredentialsProvider.create(
                    AwsBasicCredentials.create(ACCESS_KEY, SECRET_KEY)))
            .build();
    startProcess();
    try {
      awaitSuccess(() -> client.createBucket(request -> request.bucket(BUCKET)));
      awaitWrites();
    } catch (RuntimeException failure) {
      close();
      throw failure;
    }
  }

  static Path writeCredentials(Path file, String secretKey) throws IOException {
    return Files.writeString(
        file,
        "[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n"
            .formatted(ACCESS_KEY, secretKey));
  }

  String getEndpoint() {
    return "http://" + FreePorts.formatAddress(firstPort);
  }

  /** Returns the options with which a command reaches this server, and no other host. */
  List<String> listOptions() {
    return List.of(
        "--s3-endpoint=" + getEndpoint(), "--s3-credentials=" + directory.resolve("credentials"));
  }

  void startProcess() throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                executable,
                "-logtostderr",
                "server",
                "-s3",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=1024",
                "-volume.max=64",
                "-volume.minFreeSpace=1MiB",
                "-s3.port.iceberg=0",
                "-s3.config=" + directory.resolve("identities.json"),
                "-s3.localSocket=" + directory.resolve("s3.sock"),
                "-filer.localSocket=" + directory.resolve("filer.sock")));
    for (int index = 0; index < SERVICES.size(); index++) {
      command.add("-%s.port=%s".formatted(SERVICES.get(index), firstPort + 2 * index));
      command.add("-%s.port.grpc=%s".formatted(SERVICES.get(index), firstPort + 2 * index + 1));
    }
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve("log").toFile()))
            .start();
  }

  void killProcess() {
    process.destroyForcibly().onExit().join();
  }

  /** Waits until the server stores objects. */
  void awaitWrites() {
    awaitSuccess(() -> writeObject("probe", new byte[1 << 16]));
  }

  private static void awaitSuccess(Runnable request) {
    await().atMost(Duration.ofMinutes(2)).ignoreExceptions().untilAsserted(request::run);
  }

  /** Returns the size of each object under {@code prefix}, by its key. */
  Map<String, Long> listObjects(String prefix) {
    return client
        .listObjectsV2Paginator(request -> request.bucket(BUCKET).prefix(prefix))
        .contents()
        .stream()
        .collect(Collectors.toMap(S3Object::key, S3Object::size));
  }

  int countUploads(String prefix) {
    return client
        .listMultipartUploads(request -> request.bucket(BUCKET).prefix(prefix))
        .uploads()
        .size();
  }

  byte[] readObject(String key) {
    return client.getObjectAsBytes(request -> request.bucket(BUCKET).key(key)).asByteArray();
  }

  void writeObject(String key, byte[] content) {
    client.putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromBytes(content));
  }

  void deleteObject(String key) {
    client.deleteObject(request -> request.bucket(BUCKET).key(key));
  }

  @Override
  public void close() {
    killProcess();
    client.close();
  }
}
