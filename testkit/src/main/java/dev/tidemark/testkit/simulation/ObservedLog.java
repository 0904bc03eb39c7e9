package dev.tidemark.testkit.simulation;

import dev.tidemark.replication.ClusterKind;
import dev.tidemark.replication.LogListener;
import dev.tidemark.replication.LogPosition;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.ReplicatedLog;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Shows each proposed entry to an observer. */
record ObservedLog(ReplicatedLog log, Consumer<byte[]> observer) implements ReplicatedLog {
  @Override
  public void append(long term, byte[] entry) {
    observer.accept(entry);
    log.append(term, entry);
  }

  @Override
  public void start(LogListener listener, LogPosition checkpoint) {
    log.start(listener, checkpoint);
  }

  @Override
  public void onCheckpoint(LogPosition checkpoint) {
    log.onCheckpoint(checkpoint);
  }

  @Override
  public Runnable retainFrom(long index) {
    return log.retainFrom(index);
  }

  @Override
  public boolean isVerified() {
    return log.isVerified();
  }

  @Override
  public boolean needsStoreCopy() {
    return log.needsStoreCopy();
  }

  @Override
  public boolean isDegraded() {
    return log.isDegraded();
  }

  @Override
  public List<Member> getMembers() {
    return log.getMembers();
  }

  @Override
  public ClusterKind getClusterKind() {
    return log.getClusterKind();
  }

  @Override
  public @Nullable UUID findClusterId() {
    return log.findClusterId();
  }

  @Override
  public CompletableFuture<Void> changeMembers(List<Member> members) {
    return log.changeMembers(members);
  }

  @Override
  public CompletableFuture<Void> transferLeadership(int memberId) {
    return log.transferLeadership(memberId);
  }

  @Override
  public CompletableFuture<Void> prepareShutdown() {
    return log.prepareShutdown();
  }

  @Override
  public void close() {
    log.close();
  }
}
