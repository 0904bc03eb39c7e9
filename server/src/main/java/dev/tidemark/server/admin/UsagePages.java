package dev.tidemark.server.admin;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.TypedData;
import dev.tidemark.protocol.Version;
import dev.tidemark.server.command.Json;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.StoreReader;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.tree.NodeCodec;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Sums the sizes of the current records in a range of OIDs, for {@code tidemark usage}. It reads no
 * snapshot, so objects that change during a listing count as they were when their page was read.
 */
public final class UsagePages {
  static final String COMMAND = "usage.page";

  /** The {@code ownerOid} of what belongs to none of the requested owners. */
  public static final long NO_OWNER = -1;

  /** A page ends after this many stored bytes, so that its reply precedes the timeout. */
  private static final long MAX_PAGE_BYTES = 32 << 20;

  /** An estimate of the cost of a read, which bounds a page of small objects too. */
  private static final int MIN_READ_BYTES = 1 << 10;

  /**
   * Asks for the objects from {@code firstOid} on.
   *
   * @param ownerOids the roots of maps and the collections whose parts are summed separately
   */
  public record Request(long firstOid, long[] ownerOids) {}

  /** Objects of one type, with the map of which they are nodes or their collection. */
  public record Group(String type, long ownerOid) {}

  public record Total(Group group, long objectCount, long sizeBytes) {}

  /** {@code nextOid} is {@link StoreReader#END_OF_INDEX} after the last page. */
  public record Page(long nextOid, List<Total> totals) {}

  private final StoreReader store;
  private final LongSet ownerOids;
  private final Map<Group, long[]> countsAndSizes = new HashMap<>();
  private final Long2LongOpenHashMap unreadSizes = new Long2LongOpenHashMap();
  private final LongArrayList unreadOids = new LongArrayList();
  private long pageBytes;
  private long omittedOid = StoreReader.END_OF_INDEX;

  private UsagePages(StoreReader store, long[] ownerOids) {
    this.store = store;
    this.ownerOids = new LongOpenHashSet(ownerOids);
  }

  public static Page fetchPage(ControlClient server, Request request) {
    return Json.decode(server.runCommand(COMMAND, Json.encode(request)), Page.class);
  }

  static Page answerRequest(StoreReader store, Request request) {
    return new UsagePages(store, request.ownerOids()).readPage(Math.max(0, request.firstOid()));
  }

  private Page readPage(long firstOid) {
    long nextOid = store.visitIndexPage(firstOid, this::visitEntry);
    for (long oid : store.visitCurrentVersions(unreadOids.toLongArray(), this::addVersion)) {
      try {
        addVersion(store.load(oid, store.getLastTid()));
      } catch (DamagedRecordException _) {
        addObject(new Group("(damaged)", NO_OWNER), unreadSizes.get(oid));
      }
    }
    return new Page(
        omittedOid == StoreReader.END_OF_INDEX ? nextOid : omittedOid,
        countsAndSizes.entrySet().stream()
            .map(entry -> new Total(entry.getKey(), entry.getValue()[0], entry.getValue()[1]))
            .toList());
  }

  private void visitEntry(long oid, long tid, ObjectKind kind, long sizeBytes) {
    if (pageBytes >= MAX_PAGE_BYTES) {
      omittedOid = omittedOid == StoreReader.END_OF_INDEX ? oid : omittedOid;
    } else if (kind.isBlobPart()) {
      addObject(new Group("(blobs)", NO_OWNER), sizeBytes);
    } else {
      unreadOids.add(oid);
      unreadSizes.put(oid, sizeBytes);
      pageBytes += Math.max(MIN_READ_BYTES, sizeBytes);
    }
  }

  private void addVersion(Version version) {
    byte[] envelope = version.envelope();
    if (envelope != null) {
      addObject(classifyObject(version.oid(), envelope), unreadSizes.get(version.oid()));
    }
  }

  private Group classifyObject(long oid, byte[] envelope) {
    ByteBuffer data = ByteBuffer.wrap(Compression.expand(envelope));
    long[] targets;
    try {
      targets = Envelope.getReferencedOids(data);
    } catch (IllegalArgumentException | BufferUnderflowException _) {
      return new Group("(damaged)", NO_OWNER);
    }
    ObjectKind kind = Envelope.getKind(envelope);
    if (!kind.isObject() || NodeCodec.isNode(data)) {
      long rootOid = kind.isRoot() || targets.length == 0 ? oid : targets[targets.length - 1];
      return createGroup("(map nodes)", rootOid);
    }
    // The header of a member refers to its collection.
    return createGroup(
        Objects.requireNonNullElse(TypedData.findTypeName(data), "(bytes)"),
        kind == ObjectKind.PROTECTED && targets.length > 0 && !ownerOids.contains(oid)
            ? targets[0]
            : NO_OWNER);
  }

  private Group createGroup(String type, long ownerOid) {
    return new Group(type, ownerOids.contains(ownerOid) ? ownerOid : NO_OWNER);
  }

  private void addObject(Group group, long sizeBytes) {
    long[] countAndSize = countsAndSizes.computeIfAbsent(group, _ -> new long[2]);
    countAndSize[0]++;
    countAndSize[1] += sizeBytes;
  }
}
