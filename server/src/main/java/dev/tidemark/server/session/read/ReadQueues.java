package dev.tidemark.server.session.read;

import dev.tidemark.base.HeapShare;
import dev.tidemark.base.concurrent.Scheduler;
import java.util.concurrent.Executor;

/**
 * A server's blocking reads. They are queued by what they wait for, so that a slow peer or a long
 * catch-up delays no load.
 *
 * @param objects reads of the local store
 * @param changes reads of the local change log
 * @param peers reads that may wait for another server, of which two run at a time
 * @param largeQueries queries that have exceeded their working memory, of which one runs at a time
 */
public record ReadQueues(
    ReadQueue objects, ReadQueue changes, ReadQueue peers, ReadQueue largeQueries) {
  /** What a read of {@link #peers} declares. Its result may be larger. */
  public static final int PEER_READ_BYTES = 256 << 10;

  /** The handles of one connection. */
  public record Clients(
      ReadQueue.Client objects,
      ReadQueue.Client changes,
      ReadQueue.Client peers,
      ReadQueue.Client largeQueries) {
    public void close() {
      objects.close();
      changes.close();
      peers.close();
      largeQueries.close();
    }
  }

  /** Divides what {@link WindowPool#createForHeap} leaves of the windows' share. */
  public static ReadQueues create(long heapBytes, Executor loadExecutor, Executor catchUpExecutor) {
    long capacityBytes = HeapShare.WINDOWS.getBytes(heapBytes) / 8;
    return new ReadQueues(
        new ReadQueue(loadExecutor, capacityBytes),
        new ReadQueue(catchUpExecutor, capacityBytes),
        new ReadQueue(loadExecutor, 2L * PEER_READ_BYTES),
        new ReadQueue(loadExecutor, 0));
  }

  public Clients openClients(Scheduler scheduler) {
    return new Clients(
        objects.openClient(scheduler),
        changes.openClient(scheduler),
        peers.openClient(scheduler),
        largeQueries.openClient(scheduler));
  }

  public long getUsedBytes() {
    return objects.getUsedBytes()
        + changes.getUsedBytes()
        + peers.getUsedBytes()
        + largeQueries.getUsedBytes();
  }
}
