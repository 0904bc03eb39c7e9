package dev.tidemark.benchmark.operator;

import java.util.Locale;
import java.util.function.Supplier;

/** The jobs of {@code tidemark bench jobs}, in the order in which they run. */
public enum OperatorJobKind {
  VERIFY(1000, VerifyJob::new),
  EXPORT(800, ExportJob::new),
  IMPORT(500, ImportJob::new),
  BACKUP(800, () -> new BackupJob(false)),
  RESTORE(800, RestoreJob::new),
  INCREMENT(160, () -> new BackupJob(true)),
  REPLAY(500, RestoreJob::new),
  COPY(800, StoreCopyJob::new),
  CATCH_UP(160, CatchUpJob::new);

  private final int targetMegabytesPerSecond;

  @SuppressWarnings("ImmutableEnumChecker") // A constructor reference has no state.
  private final Supplier<OperatorJob> factory;

  OperatorJobKind(int targetMegabytesPerSecond, Supplier<OperatorJob> factory) {
    this.targetMegabytesPerSecond = targetMegabytesPerSecond;
    this.factory = factory;
  }

  /** Returns the target without other load, on 32 cores. */
  public int getTargetMegabytesPerSecond() {
    return targetMegabytesPerSecond;
  }

  public OperatorJob createJob() {
    return factory.get();
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
