package dev.tidemark.operations.backup;

import dev.tidemark.operations.backup.StoredCommit.StoredVersion;
import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.server.admin.CommitPages;
import dev.tidemark.server.admin.CommitPages.Item;
import dev.tidemark.server.admin.CommitPages.Page;
import dev.tidemark.server.admin.CommitPages.Request;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Joins one server's {@link CommitPages} into commits, and fetches one page ahead. */
final class CommitDownload {
  private final ControlClient server;
  private final Request firstRequest;
  private final long maxBytes;
  private long lastTid;

  /**
   * The download ends early with the last whole commit of the page that reaches {@code maxBytes}.
   */
  CommitDownload(ControlClient server, Request firstRequest, long maxBytes) {
    this.server = server;
    this.firstRequest = firstRequest;
    this.maxBytes = maxBytes;
  }

  /** Returns the TID up to which {@link #copyTo} has passed on every commit. */
  long getLastTid() {
    return lastTid;
  }

  void copyTo(Consumer<StoredCommit> output) {
    StoredCommit commit = null;
    long sizeBytes = 0;
    for (CompletableFuture<Page> pending = startFetch(firstRequest); pending != null; ) {
      Page page = awaitPage(pending);
      sizeBytes += page.items().stream().mapToLong(item -> toVersion(item).estimateBytes()).sum();
      boolean full = sizeBytes >= maxBytes && page.next() != null;
      pending = full ? null : startFetch(page.next());
      for (Item item : page.items()) {
        if (commit != null && commit.tid() != item.tid()) {
          output.accept(commit);
          lastTid = commit.tid();
          commit = null;
        }
        if (commit == null) {
          byte[] record =
              page.recordsByTid().getOrDefault(item.tid(), CommitRecord.EMPTY.getBytes());
          commit = new StoredCommit(item.tid(), record, new ArrayList<>());
        }
        verifyItem(item);
        commit.versions().add(toVersion(item));
      }
      if (full && lastTid != 0) {
        return;
      }
      pending = full ? startFetch(page.next()) : pending;
    }
    if (commit != null) {
      output.accept(commit);
    }
    lastTid = firstRequest.lastTid();
  }

  private @Nullable CompletableFuture<Page> startFetch(@Nullable Request request) {
    return request == null
        ? null
        : CompletableFuture.supplyAsync(
            () -> CommitPages.fetchPage(server, request), Thread::startVirtualThread);
  }

  private static Page awaitPage(CompletableFuture<Page> page) {
    try {
      return page.join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
    }
  }

  private static StoredVersion toVersion(Item item) {
    return new StoredVersion(item.oid(), item.envelope());
  }

  private static void verifyItem(Item item) {
    byte[] envelope = item.envelope();
    if (envelope != null && !Envelope.isIntact(envelope)) {
      throw new ControlException(
          ErrorCode.DAMAGED_RECORD,
          "Object %s of TID %s fails its checksum".formatted(item.oid(), item.tid()));
    }
  }
}
