package dev.tidemark.storage.run;

import dev.tidemark.base.concurrent.ParallelLoop;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Version;
import dev.tidemark.storage.StoreReader;
import dev.tidemark.tree.KeyInterval;
import dev.tidemark.tree.MalformedTreeException;
import dev.tidemark.tree.NodeCodec;
import dev.tidemark.tree.NodeLimits;
import dev.tidemark.tree.TreeEntry;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Verifies a run map that an import wrote as plain objects, before the servers take it over (M0).
 * Neither apply nor a query can fail on a map that passes, with its root {@linkplain
 * #convertEnvelope converted}.
 */
public final class RunMapChecker {
  private final RunReader reader;
  private final long rootOid;
  private final StoreReader store;
  private final LongSet visitedOids = new LongOpenHashSet();
  private final Consumer<Version> visitor;

  private RunMapChecker(StoreReader store, long rootOid, long tid, Consumer<Version> visitor) {
    this.store = store;
    this.rootOid = rootOid;
    this.visitor = visitor;
    reader =
        new RunReader(
            new RunStore(store, 0, ParallelLoop.SERIAL), rootOid, tid, RunReader.Mode.BLOCKING);
  }

  /** Returns whether an intact {@code envelope} claims to be an object of a run map. */
  public static boolean isRunObject(byte[] envelope) {
    return PayloadType.ROOT.canExpand(envelope)
        && Compression.isWellFormed(envelope)
        && NodeCodec.isRunObject(Envelope.viewData(ByteBuffer.wrap(Compression.expand(envelope))));
  }

  /**
   * Reads every object at {@code tid}, and throws a {@link MalformedTreeException} at the first
   * invalid one. {@code visitor} gets each version, and the root's last.
   */
  public static void checkMap(
      StoreReader store, long rootOid, long tid, Consumer<Version> visitor) {
    try {
      new RunMapChecker(store, rootOid, tid, visitor).checkRoot();
    } catch (IllegalArgumentException | IndexOutOfBoundsException | BufferUnderflowException e) {
      throw new MalformedTreeException(
          "an object of run map " + rootOid + " is invalid: " + e.getMessage(), e);
    }
  }

  /**
   * Returns a checked object with the kind that the servers own. The root plans its merges anew.
   */
  public static byte[] convertEnvelope(long oid, byte[] envelope, long rootOid) {
    if (oid != rootOid) {
      byte[] plain = Compression.expand(envelope);
      return Envelope.encode(
          ObjectKind.UNCACHED_NODE,
          Envelope.getData(plain),
          Envelope.getReferencedOids(plain),
          true);
    }
    RunRoot root = (RunRoot) PayloadType.ROOT.decodeEnvelope(oid, envelope);
    List<NodeAddress> waitingNodes = new ArrayList<>(root.waitingNodes());
    root.merges().forEach(merge -> waitingNodes.add(merge.address()));
    return new RunRoot(
            root.maxNodeBytes(), root.tick(), root.top(), root.tables(), List.of(), waitingNodes)
        .encodeEnvelope();
  }

  private void checkRoot() {
    visitedOids.add(rootOid);
    RunRoot root = reader.readRoot();
    long previousGeneration = 0;
    for (LogTable table : root.tables()) {
      boolean isNewest = table.generation() == root.tick();
      PayloadReader.checkCondition(
          table.generation() > previousGeneration && isNewest == (table.sealedCount() == 0),
          "its tables are out of order");
      previousGeneration = table.generation();
      checkTable(table, root.maxNodeBytes());
    }
    PayloadReader.checkCondition(
        previousGeneration == root.tick(), "its newest table is not of its tick");
    checkNode(root.top(), KeyInterval.ALL, root.maxNodeBytes());
    visitor.accept(store.load(rootOid, reader.getTid()));
  }

  private void checkTable(LogTable table, int maxNodeBytes) {
    int usedCount = 0;
    for (int index = 0; index < table.capacity(); index++) {
      Slot slot = reader.readSlot(table.firstOid() + index);
      if (slot.generation() >= table.generation()) {
        slot.operations().checkOperations(maxNodeBytes);
        PayloadReader.checkCondition(
            slot.generation() == table.generation()
                && usedCount++ == index
                && slot.operations().fitsRunMap(),
            "a slot is out of order, or has an addition or a reference");
      }
      visitObject(table.firstOid() + index, table.listSlotReferences(index));
    }
    PayloadReader.checkCondition(
        table.sealedCount() == 0 || table.sealedCount() == usedCount, "a table lacks slots");
  }

  private void checkNode(BufferNode node, KeyInterval range, int maxNodeBytes) {
    PayloadReader.checkCondition(!range.isEmpty(), "a node's range is empty");
    node.runs().forEach(run -> checkRun(run, range, maxNodeBytes));
    for (int index = 0; index < node.children().size(); index++) {
      BufferNode child = reader.readChild(node, index);
      visitObject(node.children().get(index).oid(), child.streamReferences().toArray());
      checkNode(child, node.getChildRange(index, range), maxNodeBytes);
    }
  }

  /** Builds the run again from its operations, which must give its summary, index and blocks. */
  private void checkRun(Run run, KeyInterval range, int maxNodeBytes) {
    RunIndex index = reader.readIndex(run);
    BuiltRun expected =
        Arrays.stream(RunFormat.values())
            .map(format -> rebuildRun(index, range, maxNodeBytes, format))
            .filter(
                built ->
                    built.createRun(run.indexOid()).equals(run)
                        && index.hasKeys(built.boundaryKeys()))
            .findFirst()
            .orElseThrow(
                () -> new MalformedTreeException("a run differs from its summary or its index"));
    long[] blockOids = index.blockOids();
    for (int blockIndex = 0; blockIndex < blockOids.length; blockIndex++) {
      visitExpectedObject(blockOids[blockIndex], expected.blockEnvelopes().get(blockIndex));
    }
    visitExpectedObject(run.indexOid(), RunIndex.encodeEnvelope(expected, blockOids, rootOid));
  }

  private BuiltRun rebuildRun(
      RunIndex index, KeyInterval range, int maxNodeBytes, RunFormat format) {
    RunBuilder builder =
        new RunBuilder(rootOid, RunLimits.fromNodeBytes(maxNodeBytes).blockBytes(), format);
    RunSource source = new RunSource(reader, index, false);
    KeyInterval remainder = range;
    for (source.seek(OperationSource.NO_BYTES); !source.exhausted; source.advance()) {
      byte[] key = source.copyKey();
      PayloadReader.checkCondition(
          remainder.contains(key), "a key is out of order or outside its node's range");
      NodeLimits.checkEntry(
          Objects.requireNonNullElse(source.createEntry(key), TreeEntry.ofKey(key)), maxNodeBytes);
      remainder = remainder.getRemainder(key, false);
      builder.addOperation(source);
    }
    return builder.buildRun();
  }

  private void visitExpectedObject(long oid, byte[] expectedEnvelope) {
    long[] references = Envelope.getReferencedOids(expectedEnvelope);
    byte[] envelope = visitObject(oid, Arrays.copyOf(references, references.length - 1));
    PayloadReader.checkCondition(
        Arrays.equals(Envelope.getData(envelope), Envelope.getData(expectedEnvelope)),
        "a block or an index does not match its run's operations");
  }

  /** Returns the expanded envelope. */
  private byte[] visitObject(long oid, long[] childOids) {
    Version version = store.load(oid, reader.getTid());
    PayloadReader.checkCondition(
        version.envelope() != null && visitedOids.add(oid), "an object is absent or shared");
    byte[] envelope = Compression.expand(Objects.requireNonNull(version.envelope()));
    ObjectKind kind = Envelope.getKind(envelope);
    PayloadReader.checkCondition(
        (kind.isObject() || kind == ObjectKind.UNCACHED_NODE)
            && Arrays.equals(
                Envelope.getReferencedOids(envelope),
                LongStream.concat(LongStream.of(childOids), LongStream.of(rootOid)).toArray()),
        "an object has wrong references, or belongs to another map");
    visitor.accept(version);
    return envelope;
  }
}
