package dev.tidemark.objects;

import dev.tidemark.client.FetchHint;
import dev.tidemark.client.MapWriter;
import dev.tidemark.objects.StoredCollection.BuildProgress;
import dev.tidemark.objects.StoredCollection.State;
import dev.tidemark.objects.StoredCollection.StoredIndex;
import dev.tidemark.tree.EntryCursor;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.TreeEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The steps that build and drop an index. Each is one short transaction and keeps its progress in
 * the database, so any process can continue after any of them. Thread-safe.
 *
 * <p>Once an index is stored as {@link State#BUILDING}, every writer adds its member to it. The
 * build writes each remaining member again with its own value, which does the same.
 */
final class IndexLifecycle {
  private static final int MAX_BATCH_MEMBERS = 64;
  private static final int MAX_BATCH_KEYS = 4096;
  private static final int MAX_BATCH_BYTES = 4 << 20;

  private final Ref<StoredCollection> definitions;

  IndexLifecycle(Ref<StoredCollection> definitions) {
    this.definitions = definitions;
  }

  /**
   * Stores {@code index} unless the collection has it, and returns its stored definition. The same
   * commit indexes the first members, which are the sample that other declarations must reproduce.
   */
  StoredIndex startBuild(ObjectTransaction transaction, Index<?, ?, ?> index) {
    StoredCollection collection = transaction.get(definitions);
    StoredIndex stored = collection.findIndex(index.name);
    if (stored != null) {
      return stored;
    }
    StoredCollection extended = collection.addIndex(transaction, index, State.BUILDING);
    transaction.set(definitions, extended);
    StoredIndex started = extended.indexes().getLast();
    // The progress stays 0: a member that is added before this commit is not in this snapshot, and
    // its writer does not see the index.
    indexMembers(
        transaction, started, collection.listMemberOids(transaction, 0, MAX_BATCH_MEMBERS));
    return started;
  }

  /** Indexes the next members, and returns whether the index is complete. */
  boolean buildBatch(ObjectTransaction transaction, StoredIndex started) {
    StoredCollection collection = transaction.get(definitions);
    StoredIndex stored = collection.findIndex(started.name());
    if (stored == null || stored.id() != started.id() || stored.state() == State.DROPPING) {
      throw new IllegalStateException(
          "The index %s of the collection %s was dropped. Let dropIndex finish before building it again"
              .formatted(started.name(), collection.name()));
    }
    if (stored.state() == State.COMPLETE) {
      return true;
    }
    Ref<BuildProgress> progress = stored.progress().orElseThrow();
    if (!collection.isVerified(stored)) {
      transaction.set(progress, new BuildProgress(0));
      transaction.set(definitions, collection.markVerified(stored.id()));
      return false;
    }
    long nextOid = transaction.get(progress).nextOid();
    long[] oids = collection.listMemberOids(transaction, nextOid, MAX_BATCH_MEMBERS);
    if (oids.length == 0) {
      changeState(transaction, stored, State.COMPLETE);
      return true;
    }
    int indexedCount = indexMembers(transaction, stored, oids);
    transaction.set(progress, new BuildProgress(oids[indexedCount - 1] + 1));
    return false;
  }

  /**
   * Stores the results of an {@link IndexVerifier}. It starts a new build of each index that lacks
   * a member, and returns those. Unless {@code canBuild}, they stay unverified for another process.
   */
  List<StoredIndex> recordVerification(
      ObjectTransaction transaction, Map<Integer, Boolean> isCompleteById, boolean canBuild) {
    StoredCollection previous = transaction.get(definitions);
    StoredCollection collection = previous;
    List<StoredIndex> started = new ArrayList<>();
    for (StoredIndex stored : previous.indexes()) {
      Boolean isComplete = isCompleteById.get(stored.id());
      if (isComplete != null && previous.needsVerification(stored) && (isComplete || canBuild)) {
        collection = collection.markVerified(stored.id());
        if (!isComplete) {
          started.add(stored.withBuildProgress(transaction.create(new BuildProgress(0))));
          collection = collection.replaceIndex(stored, started.getLast());
        }
      }
    }
    if (!collection.equals(previous)) {
      transaction.set(definitions, collection);
    }
    return started;
  }

  /** Ends all use of the index called {@code name}, and returns it, or null if there is none. */
  @Nullable StoredIndex startDrop(ObjectTransaction transaction, String name) {
    StoredIndex stored = transaction.get(definitions).findIndex(name);
    if (stored != null && stored.state() != State.DROPPING) {
      changeState(transaction, stored, State.DROPPING);
    }
    return stored;
  }

  /** Removes the next entries of a dropped index, and returns whether nothing of it remains. */
  boolean dropBatch(ObjectTransaction transaction, StoredIndex started) {
    StoredCollection collection = transaction.get(definitions);
    StoredIndex stored = collection.findIndex(started.name());
    if (stored == null || stored.id() != started.id()) {
      return true;
    }
    MapWriter map = transaction.openMap(stored.getHandle());
    EntryCursor cursor = map.openCursor(KeyInterval.ALL, false, new FetchHint(MAX_BATCH_KEYS, 0));
    List<byte[]> keys = new ArrayList<>();
    while (keys.size() < MAX_BATCH_KEYS) {
      TreeEntry entry = cursor.readNext();
      if (entry == null) {
        map.delete();
        transaction.set(definitions, collection.replaceIndex(stored, null));
        return true;
      }
      keys.add(entry.key());
    }
    keys.forEach(map::remove);
    return false;
  }

  /** Indexes as many of the members {@code oids} as fit in a batch, and returns their number. */
  private static int indexMembers(ObjectTransaction transaction, StoredIndex stored, long[] oids) {
    transaction.unwrap().setCacheAdmission(false);
    @Nullable Decoded[] members = transaction.findAllDecoded(oids);
    int position = 0;
    for (; position < oids.length && !isBatchFull(transaction); position++) {
      Decoded member = members[position];
      if (member != null && member.findChecksum(stored.id()).isEmpty()) {
        transaction.replaceObject(oids[position], member, member.value());
      }
    }
    return position;
  }

  private void changeState(ObjectTransaction transaction, StoredIndex stored, State state) {
    transaction.update(
        definitions, collection -> collection.replaceIndex(stored, stored.withFinalState(state)));
    stored.progress().ifPresent(transaction::delete);
  }

  private static boolean isBatchFull(ObjectTransaction transaction) {
    return transaction.getWriteCount() >= MAX_BATCH_KEYS
        || transaction.getWrittenObjectBytes() >= MAX_BATCH_BYTES;
  }
}
