package dev.tidemark.server.admin;

import dev.tidemark.protocol.HistoryPosition;
import dev.tidemark.protocol.Version;
import dev.tidemark.server.command.Json;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.OidBatch;
import dev.tidemark.transport.control.ControlClient;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the stored envelopes of a range of OIDs at one snapshot, past the page cache, for {@code
 * tidemark export}.
 *
 * <pre>
 * reply: endOid:8  (oid:8  length:4 (-1 if deferred)  envelope) ...
 * </pre>
 */
public final class ExportPages {
  static final String COMMAND = "export.page";
  static final String PLAN_COMMAND = "export.plan";
  private static final int MAX_PART_OBJECTS = 32_768;
  private static final int MAX_PART_BYTES = 128 << 20;
  private static final int PAGE_BYTES = 1 << 20;
  private static final int MAX_ENVELOPES_BYTES = PAGE_BYTES + ObjectStore.MAX_SCANNED_BYTES;

  /** The envelopes and the reply, of a page that has the usual size. */
  static final int MEMORY_BYTES = 3 * PAGE_BYTES;

  private static final int ITEM_HEADER_BYTES = Long.BYTES + Integer.BYTES;
  private static final int DEFERRED = -1;

  /** Asks for the first objects in {@code [firstOid, endOid)}. */
  record Request(HistoryPosition position, long firstOid, long endOid) {}

  /** An object's stored bytes, which may be compressed. */
  public record Item(long oid, byte[] envelope) {}

  /**
   * The objects below {@code endOid}, in any order.
   *
   * @param deferredOids need an ordinary load, because they are large or damaged
   */
  public record Page(long endOid, List<Item> items, LongList deferredOids) {}

  private final ObjectStore store;
  private final long snapshotTid;
  private final List<Item> items = new ArrayList<>();
  private final LongList deferredOids = new LongArrayList();
  private int envelopeBytes;

  private ExportPages(ObjectStore store, long snapshotTid) {
    this.store = store;
    this.snapshotTid = snapshotTid;
  }

  /** Reads the first page of {@code [firstOid, endOid)} from {@code server}. */
  public static Page fetchPage(
      ControlClient server, HistoryPosition position, long firstOid, long endOid) {
    ByteBuffer reply =
        ByteBuffer.wrap(
            server.runCommand(COMMAND, Json.encode(new Request(position, firstOid, endOid))));
    Page page = new Page(reply.getLong(), new ArrayList<>(), new LongArrayList());
    while (reply.hasRemaining()) {
      long oid = reply.getLong();
      int length = reply.getInt();
      if (length == DEFERRED) {
        page.deferredOids().add(oid);
      } else {
        byte[] envelope = new byte[length];
        reply.get(envelope);
        page.items().add(new Item(oid, envelope));
      }
    }
    return page;
  }

  /** Returns the end of the first part into which {@code [firstOid, endOid)} divides. */
  public static long fetchPartEnd(ControlClient server, long firstOid, long endOid) {
    byte[] request = Json.encode(new RangeVerifier.PlanRequest(firstOid, endOid));
    return Json.decode(server.runCommand(PLAN_COMMAND, request), Long.class);
  }

  /** Deleted objects do not count, so that they make no empty parts. */
  static long planPart(ObjectStore store, long firstOid, long endOid) {
    long objectCount = 0;
    long sizeBytes = 0;
    for (long nextOid = firstOid; nextOid < endOid; ) {
      OidBatch batch = OidBatch.selectBatch(store, nextOid, endOid, Long.MAX_VALUE);
      for (long oid : batch.oids()) {
        if (store.getCurrentTid(oid) > 0) {
          sizeBytes += store.estimateLoadBytes(oid, Long.MAX_VALUE);
          if (++objectCount == MAX_PART_OBJECTS || sizeBytes >= MAX_PART_BYTES) {
            return oid + 1;
          }
        }
      }
      nextOid = batch.endOid();
    }
    return endOid;
  }

  /** The caller checks the horizon afterwards. */
  static byte[] answerRequest(ObjectStore store, Request request, LongConsumer throttle) {
    OidBatch batch = OidBatch.selectBatch(store, request.firstOid(), request.endOid(), PAGE_BYTES);
    ExportPages page = new ExportPages(store, request.position().tid());
    for (long oid : store.scanDevice(batch.oids(), page::addScannedVersion)) {
      page.loadVersion(oid);
    }
    throttle.accept(page.envelopeBytes);
    return page.encodeReply(batch.endOid());
  }

  private void addScannedVersion(Version version) {
    if (version.startTid() <= snapshotTid) {
      addVersion(version);
    } else {
      loadVersion(version.oid());
    }
  }

  private void loadVersion(long oid) {
    Version version = loadIfSmallAndIntact(oid);
    if (version == null) {
      deferredOids.add(oid);
    } else {
      addVersion(version);
    }
  }

  private @Nullable Version loadIfSmallAndIntact(long oid) {
    try {
      return store.estimateLoadBytes(oid, snapshotTid) > ObjectStore.MAX_SCANNED_BYTES
          ? null
          : store.load(oid, snapshotTid);
    } catch (DamagedRecordException _) {
      return null;
    }
  }

  private void addVersion(Version version) {
    byte[] envelope = version.envelope();
    if (envelope == null) {
      return;
    }
    // The batch was planned by the current versions, and older ones may be larger.
    if (RangeVerifier.isLarge(version) || envelopeBytes + envelope.length > MAX_ENVELOPES_BYTES) {
      deferredOids.add(version.oid());
    } else {
      items.add(new Item(version.oid(), envelope));
      envelopeBytes += envelope.length;
    }
  }

  private byte[] encodeReply(long endOid) {
    int headerBytes = Long.BYTES + ITEM_HEADER_BYTES * (items.size() + deferredOids.size());
    ByteBuffer reply = ByteBuffer.allocate(headerBytes + envelopeBytes).putLong(endOid);
    items.forEach(
        item -> reply.putLong(item.oid()).putInt(item.envelope().length).put(item.envelope()));
    deferredOids.longStream().forEach(oid -> reply.putLong(oid).putInt(DEFERRED));
    return reply.array();
  }
}
