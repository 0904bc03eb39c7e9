package dev.tidemark.server.admin;

import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.InvalidationRecords;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.protocol.Version;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.replica.Replica;
import dev.tidemark.server.session.read.VersionParts;
import dev.tidemark.storage.ChangeLog;
import dev.tidemark.storage.CommitScanner;
import dev.tidemark.storage.Patch;
import dev.tidemark.storage.StoreReader;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.transport.control.ControlException;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads what commits wrote, in pages ordered by TID and OID, for backups. It runs beside the event
 * loops and reads the store sequentially, so neither load nor lag slows it (journal/backup.md). The
 * server keeps no state between pages.
 *
 * <pre>
 * page:  nextTid:8  nextOid:8  item ...
 * item:  tid:8  oid:8  length:4 (-1 for a delete)  envelope
 * </pre>
 *
 * <p>A commit's items follow one with the OID -1, which holds its {@link CommitRecord}. In an exact
 * range, an envelope may be a patch of the object's previous version. An envelope above {@link
 * EnvelopeParts#PART_BYTES} is omitted, and its length is negated.
 */
public final class CommitPages {
  static final String COMMAND = "history.commits";

  private static final long RECORD_OID = -1;
  private static final int PAGE_BYTES = 8 << 20;

  /** Each may wait for the disk, and a page must be answered within the request's timeout. */
  private static final int MAX_PAGE_LOADS = 1024;

  /** A load of a missing or damaged version takes a round trip to a peer, which may be distant. */
  private static final long MAX_PAGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A scan may find only the whole records of a commit, or only its patches. */
  private static final int MAX_SCANS_PER_COMMIT = 3;

  private static final int CHANGE_BATCH_BYTES = 64 << 10;
  private static final int PAGE_HEADER_BYTES = 2 * Long.BYTES;
  private static final int ITEM_HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;

  /**
   * Asks for the writes from {@code firstOid} of the commit {@code firstTid} up to {@code lastTid}.
   *
   * @param earlier a position that must belong to the server's history
   * @param exact false for only those versions that are current at {@code lastTid}
   */
  public record Request(
      HistoryPosition earlier, long firstTid, long firstOid, long lastTid, boolean exact) {}

  /** One written object, whose {@code envelope} is null for a delete. */
  public record Item(long tid, long oid, byte @Nullable [] envelope) {}

  /**
   * Some items, the records of their commits, and the request for the remaining ones, or null after
   * the last page.
   */
  public record Page(List<Item> items, Map<Long, byte[]> recordsByTid, @Nullable Request next) {}

  private CommitPages() {}

  /**
   * Reads one page from {@code server}.
   *
   * @throws ControlException with {@code SNAPSHOT_TOO_OLD} if the versions or the changes have
   *     expired in the whole cluster, or with {@code CHANGES_EXPIRED} if this server lacks changes
   *     that another may have
   */
  public static Page fetchPage(ControlClient server, Request request) {
    ByteBuffer page = ByteBuffer.wrap(server.runCommand(COMMAND, Json.encode(request)));
    Request next =
        new Request(
            request.earlier(), page.getLong(), page.getLong(), request.lastTid(), request.exact());
    List<Item> items = new ArrayList<>();
    Map<Long, byte[]> recordsByTid = new HashMap<>();
    while (page.hasRemaining()) {
      long tid = page.getLong();
      long oid = page.getLong();
      int length = page.getInt();
      byte[] envelope = length < 0 ? null : new byte[length];
      if (envelope != null) {
        page.get(envelope);
      } else if (length < -1) {
        envelope =
            EnvelopeParts.fetchEnvelope(
                server, oid, tid, request.exact() ? tid : request.lastTid(), -length);
      }
      if (oid == RECORD_OID && envelope != null) {
        recordsByTid.put(tid, envelope);
      } else {
        items.add(new Item(tid, oid, envelope));
      }
    }
    return new Page(items, recordsByTid, next.firstTid() > request.lastTid() ? null : next);
  }

  /** The server has applied {@code request.lastTid()}. */
  static byte[] answerRequest(Replica replica, Request request) {
    List<ChangeLog.Commit> commits = new ArrayList<>();
    AtomicLong batchBytes = new AtomicLong();
    Predicate<ChangeLog.Commit> collector =
        commit ->
            commits.add(commit)
                && batchBytes.addAndGet(
                        commit.invalidation().length + commit.record().getBytes().length)
                    < CHANGE_BATCH_BYTES;
    if (!replica
        .getChangeLog()
        .visitCommits(request.firstTid() - 1, request.lastTid(), collector)) {
      throw new ControlException(
          request.firstTid() <= replica.getCore().getExpiredChangesTid()
              ? ErrorCode.SNAPSHOT_TOO_OLD
              : ErrorCode.CHANGES_EXPIRED,
          "The changes from TID " + request.firstTid() + " on are not retained");
    }
    PageBuilder page = new PageBuilder(replica.getCore().getStore(), request, System::nanoTime);
    commits.forEach(page::addCommit);
    // The horizon is checked after the reads, which reclamation may have raced with.
    Refused tooOld = replica.getCore().getState().findSnapshotError(page.oldestSnapshotTid);
    if (tooOld != null) {
      throw new ControlException(tooOld.code(), tooOld.reason());
    }
    return page.encode(commits.isEmpty() ? request.lastTid() : commits.getLast().tid());
  }

  static final class PageBuilder {
    private final StoreReader store;
    private final Request request;
    private final LongSupplier nanoClock;
    private final long startNanos;
    private final CommitScanner scanner;
    private final List<Item> items = new ArrayList<>();
    private Long2ObjectMap<WholeVersion> scannedWrites = new Long2ObjectOpenHashMap<>();

    /** The lengths of the items whose envelopes are omitted. */
    private final Map<Item, Integer> omittedBytesByItem = new HashMap<>();

    private long omittedBytes;
    private long scannedTid;
    private int scanCount;
    private int loadCount;
    private long oldestSnapshotTid = Long.MAX_VALUE;
    private int sizeBytes = PAGE_HEADER_BYTES;
    private @Nullable Item firstOmitted;

    /** The record of the commit that is being visited, until its first item is added. */
    private @Nullable Item pendingRecord;

    PageBuilder(StoreReader store, Request request, LongSupplier nanoClock) {
      this.store = store;
      this.request = request;
      this.nanoClock = nanoClock;
      this.startNanos = nanoClock.getAsLong();
      this.scanner = store.createScanner();
    }

    void addCommit(ChangeLog.Commit commit) {
      pendingRecord = new Item(commit.tid(), RECORD_OID, commit.record().getBytes());
      LongStream.Builder invalidatedOids = LongStream.builder();
      InvalidationRecords.decode(commit.invalidation(), (_, oid) -> invalidatedOids.add(oid));
      // The root of an uncached map is invalidated even if it has no new version.
      LongStream.concat(invalidatedOids.build(), LongStream.of(commit.record().getUncachedNodes()))
          .sorted()
          .distinct()
          .forEach(oid -> visitOid(commit.tid(), oid));
    }

    private void visitOid(long tid, long oid) {
      if (firstOmitted != null || (tid == request.firstTid() && oid < request.firstOid())) {
        return;
      }
      if (sizeBytes + omittedBytes >= PAGE_BYTES || loadCount >= MAX_PAGE_LOADS || isOverdue()) {
        firstOmitted = new Item(tid, oid, null);
        return;
      }
      long snapshotTid = request.exact() ? tid : request.lastTid();
      oldestSnapshotTid = Math.min(oldestSnapshotTid, snapshotTid);
      long currentTid = Math.abs(store.getCurrentTid(oid));
      if (currentTid < tid || (currentTid > tid && currentTid <= snapshotTid)) {
        return; // Only invalidated, or superseded within an inexact range.
      }
      WholeVersion scanned = request.exact() || currentTid == tid ? scanWrite(tid, oid) : null;
      if (scanned != null) {
        addItem(new Item(tid, oid, scanned.envelope()));
        return;
      }
      loadCount++;
      if (tryAddLargeItem(tid, oid, snapshotTid)) {
        return;
      }
      Version version = store.load(oid, snapshotTid);
      // A large version that the load has repaired is sent in parts too.
      if (version.startTid() == tid && !tryAddLargeItem(tid, oid, snapshotTid)) {
        addItem(new Item(tid, oid, version.envelope()));
      }
    }

    /** Returns false until the first load, so that every page advances. */
    private boolean isOverdue() {
      return loadCount > 0 && nanoClock.getAsLong() - startNanos >= MAX_PAGE_NANOS;
    }

    /** Returns false for a small version, and for a damaged one, which only a load repairs. */
    private boolean tryAddLargeItem(long tid, long oid, long snapshotTid) {
      VersionParts parts =
          store.estimateLoadBytes(oid, snapshotTid) > EnvelopeParts.PART_BYTES
              ? VersionParts.open(store, oid, snapshotTid)
              : null;
      if (parts == null || !parts.verifyChecksum()) {
        return false;
      }
      if (parts.getStartTid() == tid) {
        Item item = new Item(tid, oid, null);
        addItem(item);
        omittedBytesByItem.put(item, parts.getTotalBytes());
        omittedBytes += parts.getTotalBytes();
      }
      return true;
    }

    private @Nullable WholeVersion scanWrite(long tid, long oid) {
      if (scannedTid != tid) {
        scannedTid = tid;
        scannedWrites = new Long2ObjectOpenHashMap<>();
        scanCount = 0;
      }
      if (!scannedWrites.containsKey(oid) && scanCount++ < MAX_SCANS_PER_COMMIT) {
        for (WholeVersion write : scanner.scanCommit(tid, oid)) {
          scannedWrites.put(write.oid(), write);
        }
      }
      WholeVersion write = scannedWrites.get(oid);
      // An inexact range lacks the versions that a patch builds on.
      return write != null && Patch.isWrapped(write.envelope()) && !request.exact() ? null : write;
    }

    private void addItem(Item item) {
      Item record = pendingRecord;
      if (record != null) {
        pendingRecord = null;
        addItem(record);
      }
      byte[] envelope = item.envelope();
      sizeBytes += ITEM_HEADER_BYTES + (envelope == null ? 0 : envelope.length);
      items.add(item);
    }

    /** The commits up to {@code visitedTid} were visited. */
    byte[] encode(long visitedTid) {
      Item next = firstOmitted == null ? new Item(visitedTid + 1, 0, null) : firstOmitted;
      ByteBuffer page = ByteBuffer.allocate(sizeBytes).putLong(next.tid()).putLong(next.oid());
      for (Item item : items) {
        byte[] envelope = item.envelope();
        page.putLong(item.tid()).putLong(item.oid());
        if (envelope == null) {
          page.putInt(-omittedBytesByItem.getOrDefault(item, 1));
        } else {
          page.putInt(envelope.length).put(envelope);
        }
      }
      return page.array();
    }
  }
}
