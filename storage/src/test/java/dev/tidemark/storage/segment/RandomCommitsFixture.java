package dev.tidemark.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.CommitRecord;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Mutation.Delete;
import dev.tidemark.protocol.Mutation.Delta;
import dev.tidemark.protocol.Mutation.Put;
import dev.tidemark.protocol.Mutation.WholeVersion;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.ChangeSet;
import dev.tidemark.storage.MemoryObjectStore;
import dev.tidemark.storage.ObjectStore;
import dev.tidemark.storage.Patch;
import dev.tidemark.tree.KeyOperations;
import dev.tidemark.tree.KeyOperations.Kind;
import dev.tidemark.tree.KeyOperations.Operation;
import dev.tidemark.tree.NodeEnvelopes;
import dev.tidemark.tree.TreeEntry;
import dev.tidemark.tree.TreeNode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;

/** A store and its model, with random commits of whole versions, patches, deltas and deletes. */
abstract class RandomCommitsFixture {
  static final long ROOT_OID = 1000;
  static final int LEAF_COUNT = 40;

  final MemoryObjectStore model = new MemoryObjectStore();
  final Random random = new Random(1);
  SegmentObjectStore store;

  @AfterEach
  void closeStore() {
    store.close();
  }

  /** Low OIDs are written far more often, so some chains fill and others stay open for long. */
  void applyRandomCommits(int commitCount) {
    for (int count = 0; count < commitCount; count++) {
      List<WholeVersion> writes = new ArrayList<>();
      List<Patch> patches = new ArrayList<>();
      for (int oid = 0; oid < LEAF_COUNT; oid++) {
        if (random.nextInt(1 + oid * oid / 4) > 0) {
          continue;
        }
        int choice = random.nextInt(200);
        if (oid % 4 == 3 && choice != 2) {
          writes.add(createPlainWrite(oid, choice < 20));
        } else if (model.getCurrentTid(oid) <= 0 || choice < 2) {
          writes.add(createLeaf(oid));
        } else if (choice == 2) {
          writes.add(new Delete(oid));
        } else {
          patches.add(createPatch(oid));
        }
      }
      // The other commits give the store the same objects whole, so a chain has both kinds.
      if (count % 4 == 0) {
        applyCommit(writes, patches);
      } else {
        applyLoggedCommit(writes, patches);
      }
    }
  }

  /**
   * Gives the store the writes as a primary would log them, and the model the whole ones. Returns
   * the number of deltas.
   */
  int applyLoggedCommit(List<WholeVersion> writes, List<Patch> patches) {
    long tid = model.getLastTid() + 1;
    List<WholeVersion> versions = new ArrayList<>();
    List<Delta> deltas = new ArrayList<>();
    for (WholeVersion write : writes) {
      Delta delta =
          write.envelope() == null
              ? null
              : DeltaCodec.encodeDelta(model.load(write.oid(), tid), write.envelope());
      if (delta == null) {
        versions.add(write);
      } else {
        deltas.add(delta);
      }
    }
    model.apply(ChangeSet.fromVersions(tid, writes, patches));
    store.apply(new ChangeSet(tid, versions, patches, deltas, new long[0], CommitRecord.EMPTY));
    return deltas.size();
  }

  void applyCommit(List<WholeVersion> writes, List<Patch> patches) {
    long tid = model.getLastTid() + 1;
    model.apply(ChangeSet.fromVersions(tid, writes, patches));
    store.apply(ChangeSet.fromVersions(tid, writes, patches));
  }

  WholeVersion createLeaf(long oid) {
    TreeNode leaf = TreeNode.EMPTY.applyOperations(createOperation(), 0, 1);
    return new Put(oid, NodeEnvelopes.encodeNode(oid, leaf, ROOT_OID, false));
  }

  /**
   * Rewrites an object, or replaces a part of it with one of another length. Half is compressible.
   */
  WholeVersion createPlainWrite(long oid, boolean rewrite) {
    byte[] previous = rewrite ? null : expand(model.load(oid, model.getLastTid()));
    byte[] kept = previous == null ? new byte[0] : Envelope.getData(previous);
    byte[] inserted = new byte[previous == null ? random.nextInt(4000, 9000) : random.nextInt(600)];
    for (int index = 0; index < inserted.length; index++) {
      inserted[index] = index % 64 < 32 ? (byte) random.nextInt() : 0;
    }
    int start = random.nextInt(kept.length + 1);
    int end = Math.min(kept.length, start + random.nextInt(600));
    ByteBuffer data = ByteBuffer.allocate(kept.length - (end - start) + inserted.length);
    data.put(kept, 0, start).put(inserted).put(kept, end, kept.length - end);
    return new Put(oid, Compression.compress(Envelope.encode(data.array(), new long[0])));
  }

  static byte[] expand(Version version) {
    return version.envelope() == null ? null : Compression.expand(version.envelope());
  }

  Patch createPatch(long oid) {
    byte[] data = createOperation().data();
    return new Patch(oid, model.getCurrentTid(oid), data, 0, data.length);
  }

  KeyOperations createOperation() {
    byte[] key = {(byte) random.nextInt(12)};
    byte[] value = new byte[random.nextInt(12)];
    random.nextBytes(value);
    Operation operation =
        switch (random.nextInt(5)) {
          case 0 -> new Operation(Kind.REMOVE, TreeEntry.ofKey(key));
          case 1 -> new Operation(Kind.WRAPPING_ADD, TreeEntry.ofCounter(key, random.nextLong()));
          case 2 -> Operation.createAddition(key, random.nextLong());
          default ->
              new Operation(Kind.PUT, new TreeEntry(key, value, new long[] {random.nextInt(999)}));
        };
    return KeyOperations.of(List.of(operation));
  }

  void assertVersionsMatch(long firstTid) {
    for (long oid = 0; oid < LEAF_COUNT; oid++) {
      for (long tid :
          List.of(
              firstTid, random.nextLong(firstTid, model.getLastTid() + 1), model.getLastTid())) {
        assertVersionMatches(store, oid, tid);
      }
    }
  }

  void assertVersionMatches(ObjectStore actualStore, long oid, long tid) {
    Version expected = model.load(oid, tid);
    Version actual = actualStore.load(oid, tid);
    assertThat(expand(actual)).as("object %s at %s", oid, tid).isEqualTo(expand(expected));
    assertThat(actual.startTid()).isEqualTo(expected.startTid());
    assertThat(actual.endTid()).isEqualTo(expected.endTid());
  }
}
