package dev.tidemark.operations.transfer;

import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.operations.Cluster;
import dev.tidemark.operations.ServerChannel;
import dev.tidemark.operations.archive.ArchivedObject;
import dev.tidemark.operations.archive.ReferenceList;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.server.admin.ExportPages;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.BufferUnderflowException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the objects of one pinned snapshot, within bounded memory. Thread-safe. */
final class ObjectDownload {
  private static final int LOAD_BATCH_OIDS = 256;
  private static final int LOAD_BATCH_BYTES = 4 << 20;

  private final Cluster cluster;
  private final HistoryPosition position;

  /** Of the objects that fit no batch, all threads together hold one at a time. */
  private final Object largeObjectLock = new Object();

  ObjectDownload(Cluster cluster, HistoryPosition position) {
    this.cluster = cluster;
    this.position = position;
  }

  /** Passes the objects of {@code [firstOid, endOid)} to {@code output}, in any order. */
  void scanRange(long firstOid, long endOid, Consumer<ArchivedObject> output) {
    LongList deferredOids = new LongArrayList();
    try (ServerChannel channel = cluster.openChannelToAnyServer()) {
      for (long oid = firstOid; oid < endOid; ) {
        long pageFirstOid = oid;
        ExportPages.Page page =
            channel.callServer(
                server -> ExportPages.fetchPage(server, position, pageFirstOid, endOid));
        deferredOids.addAll(page.deferredOids());
        for (ExportPages.Item item : page.items()) {
          ArchivedObject object = decodeIfValid(item);
          if (object == null) {
            deferredOids.add(item.oid());
          } else {
            output.accept(object);
          }
        }
        oid = page.endOid();
      }
    }
    loadObjects(deferredOids.toLongArray(), output);
  }

  /** Returns null for an envelope that an ordinary load must report. */
  private static @Nullable ArchivedObject decodeIfValid(ExportPages.Item item) {
    if (!Envelope.isIntact(item.envelope())) {
      return null;
    }
    byte[] plain = Compression.expand(item.envelope());
    try {
      return new ArchivedObject(
          item.oid(),
          Envelope.getData(plain),
          ReferenceList.wrapOids(Envelope.getReferencedOids(plain)),
          Envelope.hasCompleteReferences(plain),
          Envelope.getKind(plain).getCode());
    } catch (IllegalArgumentException | BufferUnderflowException _) {
      return null;
    }
  }

  /** Passes those of {@code oids} that exist to {@code output}. Its loads repair damage. */
  void loadObjects(long[] oids, Consumer<ArchivedObject> output) {
    try (ReadTransaction scan = cluster.beginScan(position.tid())) {
      int batchOids = 1;
      for (int start = 0; start < oids.length; ) {
        long[] batch =
            Arrays.copyOfRange(oids, start, Math.min(start + Math.max(batchOids, 1), oids.length));
        start += batch.length;
        Deque<ObjectVersion> loaded =
            new ArrayDeque<>(
                batchOids == 0 ? List.of() : scan.loadVersionsWithin(LOAD_BATCH_BYTES, batch));
        long maxObjectBytes = 1;
        for (long oid : batch) {
          long objectBytes =
              !loaded.isEmpty() && loaded.getFirst().oid() == oid
                  ? writeObject(loaded.removeFirst(), output)
                  : transferSingly(scan, oid, output);
          maxObjectBytes = Math.max(maxObjectBytes, objectBytes);
        }
        // Sizes are known only after a load, so each batch predicts the next; 0 means one large
        // object.
        batchOids =
            Math.clamp(
                LOAD_BATCH_BYTES / maxObjectBytes, 0, Math.min(2 * batch.length, LOAD_BATCH_OIDS));
      }
    }
  }

  private long transferSingly(ReadTransaction scan, long oid, Consumer<ArchivedObject> output) {
    synchronized (largeObjectLock) {
      // loadVersion would retain a copy of the references for read-ahead.
      return writeObject(scan.loadVersions(oid).getFirst(), output);
    }
  }

  /** Returns the object's size. */
  private static long writeObject(ObjectVersion version, Consumer<ArchivedObject> output) {
    ArchivedObject object =
        new ArchivedObject(
            version.oid(),
            version.data(),
            ReferenceList.wrapOids(version.referencedOids()),
            version.referencesComplete(),
            version.kind().getCode());
    if (version.exists()) {
      output.accept(object);
    }
    return object.getSizeBytes();
  }
}
