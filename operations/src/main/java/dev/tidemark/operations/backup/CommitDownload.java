package dev.tidemark.operations.backup;

import dev.tidemark.operations.archive.ArchivedObject;
import dev.tidemark.operations.archive.ReferenceList;
import dev.tidemark.operations.backup.BackupManifest.ArchivedCommit;
import dev.tidemark.protocol.Compression;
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

  /** The download ends early with the commit that reaches {@code maxBytes}. */
  CommitDownload(ControlClient server, Request firstRequest, long maxBytes) {
    this.server = server;
    this.firstRequest = firstRequest;
    this.maxBytes = maxBytes;
  }

  /** Returns the TID up to which {@link #copyTo} has passed on every commit. */
  long getLastTid() {
    return lastTid;
  }

  void copyTo(Consumer<ArchivedCommit> output) {
    ArchivedCommit commit = null;
    long sizeBytes = 0;
    for (CompletableFuture<Page> pending = startFetch(firstRequest); pending != null; ) {
      Page page = awaitPage(pending);
      pending = startFetch(page.next());
      for (Item item : page.items()) {
        if (commit != null && commit.tid() != item.tid()) {
          output.accept(commit);
          if (sizeBytes >= maxBytes) {
            lastTid = commit.tid();
            return;
          }
          commit = null;
        }
        if (commit == null) {
          commit =
              new ArchivedCommit(
                  item.tid(), new ArrayList<>(), page.recordsByTid().get(item.tid()));
        }
        ArchivedObject object = decodeObject(item);
        commit.objects().add(object);
        sizeBytes += object.getSizeBytes();
      }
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

  private static ArchivedObject decodeObject(Item item) {
    byte[] stored = item.envelope();
    if (stored == null) {
      return new ArchivedObject(item.oid(), null, new long[0], false);
    }
    if (!Envelope.isIntact(stored)) {
      throw new ControlException(
          ErrorCode.DAMAGED_RECORD,
          "Object %s of TID %s fails its checksum".formatted(item.oid(), item.tid()));
    }
    byte[] envelope = Compression.expand(stored);
    return new ArchivedObject(
        item.oid(),
        Envelope.getData(envelope),
        ReferenceList.encodeOids(() -> Envelope.streamReferencedOids(envelope)),
        Envelope.hasCompleteReferences(envelope),
        Envelope.getKind(envelope).getCode());
  }
}
