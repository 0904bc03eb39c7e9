package dev.tidemark.server.admin;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.TypedData;
import dev.tidemark.protocol.Version;
import dev.tidemark.server.command.Json;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.StoreReader;
import dev.tidemark.transport.control.ControlClient;
import dev.tidemark.tree.NodeCodec;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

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

  /** An estimate of the cost of scanning an index page, which may have no object. */
  private static final int INDEX_PAGE_BYTES = 256 << 10;

  /** A page also ends after its objects above 2 MiB have expanded to this size. */
  private static final long MAX_LARGE_OBJECT_BYTES = 64 << 20;

  /** What a request takes at most, besides an object under {@code largeObjectLock}. */
  static final int MEMORY_BYTES = 8 << 20;

  private static final Group BLOBS = new Group("(blobs)", NO_OWNER);
  private static final Group DAMAGED = new Group("(damaged)", NO_OWNER);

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
  private final Lock largeObjectLock;
  private final Map<Group, Group> distinctGroups = new HashMap<>();

  /** The listed objects in ascending order, with their sizes and groups at the same indexes. */
  private final LongArrayList oids = new LongArrayList();

  private final LongArrayList sizes = new LongArrayList();

  /** Has null for an object that is not read yet, or was deleted after its listing. */
  private final List<@Nullable Group> groups = new ArrayList<>();

  private final LongArrayList unreadOids = new LongArrayList();
  private final LongArrayList deferredOids = new LongArrayList();
  private long pageBytes;
  private long largeObjectBytes;
  private long omittedOid = StoreReader.END_OF_INDEX;

  private UsagePages(StoreReader store, long[] ownerOids, Lock largeObjectLock) {
    this.store = store;
    this.ownerOids = new LongOpenHashSet(ownerOids);
    this.largeObjectLock = largeObjectLock;
  }

  public static Page fetchPage(ControlClient server, Request request) {
    return Json.decode(server.runCommand(COMMAND, Json.encode(request)), Page.class);
  }

  /** Holds {@code largeObjectLock} while it has an object above 2 MiB in memory. */
  static Page answerRequest(StoreReader store, Request request, Lock largeObjectLock) {
    return new UsagePages(store, request.ownerOids(), largeObjectLock)
        .readPage(Math.max(0, request.firstOid()));
  }

  private Page readPage(long firstOid) {
    long nextOid = firstOid;
    do {
      nextOid = store.visitIndexPage(nextOid, this::visitEntry);
      pageBytes += INDEX_PAGE_BYTES;
    } while (nextOid != StoreReader.END_OF_INDEX && pageBytes < MAX_PAGE_BYTES);
    long[] skippedOids = store.visitCurrentVersions(unreadOids.toLongArray(), this::addIfSmall);
    deferredOids.addElements(deferredOids.size(), skippedOids);
    deferredOids.unstableSort(null);
    for (long oid : deferredOids.toLongArray()) {
      if (largeObjectBytes >= MAX_LARGE_OBJECT_BYTES) {
        return createPage(oid, findIndex(oid));
      }
      try {
        loadAndAddVersion(oid);
      } catch (DamagedRecordException _) {
        setGroup(oid, DAMAGED);
      }
    }
    return createPage(omittedOid == StoreReader.END_OF_INDEX ? nextOid : omittedOid, oids.size());
  }

  /** Sums the first {@code objectCount} listed objects. */
  private Page createPage(long nextOid, int objectCount) {
    Map<Group, long[]> countsAndSizes = new HashMap<>();
    for (int index = 0; index < objectCount; index++) {
      Group group = groups.get(index);
      if (group != null) {
        long[] countAndSize = countsAndSizes.computeIfAbsent(group, _ -> new long[2]);
        countAndSize[0]++;
        countAndSize[1] += sizes.getLong(index);
      }
    }
    return new Page(
        nextOid,
        countsAndSizes.entrySet().stream()
            .map(entry -> new Total(entry.getKey(), entry.getValue()[0], entry.getValue()[1]))
            .toList());
  }

  private void visitEntry(long oid, long tid, ObjectKind kind, long sizeBytes) {
    if (pageBytes >= MAX_PAGE_BYTES) {
      omittedOid = omittedOid == StoreReader.END_OF_INDEX ? oid : omittedOid;
      return;
    }
    oids.add(oid);
    sizes.add(sizeBytes);
    if (kind.isBlobPart()) {
      groups.add(BLOBS);
      pageBytes += MIN_READ_BYTES;
    } else {
      groups.add(null);
      unreadOids.add(oid);
      pageBytes += Math.max(MIN_READ_BYTES, sizeBytes);
    }
  }

  private void addIfSmall(Version version) {
    if (RangeVerifier.isLarge(version)) {
      deferredOids.add(version.oid());
    } else {
      addVersion(version);
    }
  }

  private void loadAndAddVersion(long oid) {
    if (store.estimateLoadBytes(oid, store.getLastTid()) <= ObjectStore.MAX_SCANNED_BYTES) {
      Version version = store.load(oid, store.getLastTid());
      if (!RangeVerifier.isLarge(version)) {
        addVersion(version);
        return;
      }
    }
    largeObjectLock.lock();
    try {
      largeObjectBytes += addVersion(store.load(oid, store.getLastTid()));
    } finally {
      largeObjectLock.unlock();
    }
  }

  /** Returns the expanded size of {@code version}. */
  private int addVersion(Version version) {
    byte[] envelope = version.envelope();
    if (envelope == null) {
      return 0;
    }
    byte[] plain = Compression.expand(envelope);
    setGroup(version.oid(), classifyObject(version.oid(), Envelope.getKind(envelope), plain));
    return plain.length;
  }

  private Group classifyObject(long oid, ObjectKind kind, byte[] plain) {
    ByteBuffer data = ByteBuffer.wrap(plain);
    OuterReferences references = new OuterReferences();
    boolean hasReferences;
    try {
      hasReferences = Envelope.visitReferencedOids(data, references) > 0;
    } catch (IllegalArgumentException | BufferUnderflowException _) {
      return DAMAGED;
    }
    if (!kind.isObject() || NodeCodec.isNode(data)) {
      return createGroup("(map nodes)", kind.isRoot() || !hasReferences ? oid : references.lastOid);
    }
    // The header of a member refers to its collection.
    return createGroup(
        Objects.requireNonNullElse(TypedData.findTypeName(data), "(bytes)"),
        kind == ObjectKind.PROTECTED && hasReferences && !ownerOids.contains(oid)
            ? references.firstOid
            : NO_OWNER);
  }

  /** Keeps the ends of a reference list, whose array may take eight times its encoded size. */
  private static final class OuterReferences implements LongConsumer {
    private boolean isEmpty = true;
    long firstOid;
    long lastOid;

    @Override
    public void accept(long oid) {
      firstOid = isEmpty ? oid : firstOid;
      lastOid = oid;
      isEmpty = false;
    }
  }

  private Group createGroup(String type, long ownerOid) {
    return new Group(type, ownerOids.contains(ownerOid) ? ownerOid : NO_OWNER);
  }

  private void setGroup(long oid, Group group) {
    groups.set(findIndex(oid), distinctGroups.computeIfAbsent(group, Function.identity()));
  }

  private int findIndex(long oid) {
    return Arrays.binarySearch(oids.elements(), 0, oids.size(), oid);
  }
}
