package dev.tidemark.benchmark.batch;

import dev.tidemark.benchmark.load.ChildJvm;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Controls a {@link JobRunner} in a process of its own, so that the job shares no heap and no
 * thread with the clients whose latency is measured.
 */
public final class JobProcess implements AutoCloseable {
  /**
   * What the job did since the previous command.
   *
   * @param ratePerSecond in the {@linkplain JobKind#getUnit unit} of the job
   * @param failureCount transactions that {@code run} gave up
   */
  public record Result(double ratePerSecond, long failureCount, List<String> violations) {}

  private final ChildJvm process;

  /** Returns once the job has stored its data. */
  public JobProcess(
      JobKind kind, String servers, @Nullable Path certificates, int threadCount, double size)
      throws IOException {
    process =
        new ChildJvm(
            JobRunner.class,
            null,
            List.of(
                kind.name(),
                servers,
                Objects.toString(certificates, ""),
                Integer.toString(threadCount),
                Double.toString(size)));
    process.readResult(Result.class);
  }

  public void startThreads() throws IOException {
    sendCommand(JobRunner.Command.START);
  }

  /** Returns once the running transactions have ended. */
  public Result stopThreads() throws IOException {
    return sendCommand(JobRunner.Command.STOP);
  }

  /** Returns the differences between the database and the job's saved commits. */
  public List<String> verifyData() throws IOException {
    return sendCommand(JobRunner.Command.VERIFY).violations();
  }

  private Result sendCommand(JobRunner.Command command) throws IOException {
    process.writeLine(command.name());
    return process.readResult(Result.class);
  }

  @Override
  public void close() {
    process.close();
  }
}
