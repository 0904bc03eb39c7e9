package dev.tidemark.storage.run;

import dev.tidemark.base.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Installs finished flushes and merges in the nodes of a run map, during one tick. */
final class NodeEditor {
  private final RunReader reader;
  private final RunChanges changes;
  private final RunLimits limits;
  private final List<NodeAddress> changedNodes = new ArrayList<>();
  private BufferNode top;

  /** {@code reader} sees what is written to {@code changes}. */
  NodeEditor(RunReader reader, RunChanges changes, RunLimits limits, BufferNode top) {
    this.reader = reader;
    this.changes = changes;
    this.limits = limits;
    this.top = top;
  }

  BufferNode getTop() {
    return top;
  }

  NodePath findNode(NodeAddress address) {
    return NodePath.findNode(reader, top, address);
  }

  /** Returns the top node, {@code waitingNodes}, and the nodes whose runs have changed. */
  List<NodeAddress> listChangedNodes(List<NodeAddress> waitingNodes) {
    List<NodeAddress> addresses = new ArrayList<>(waitingNodes);
    addresses.addFirst(new NodeAddress(top.level(), OperationSource.NO_BYTES));
    addresses.addAll(changedNodes);
    return addresses;
  }

  void installFlush(RunMerger.Result result) {
    for (BuiltRun run : result.runs()) {
      top = top.appendRun(storeRun(run));
    }
  }

  /** {@code resultSource} gets the merge's node. Nothing changes if a read fails. */
  void installMerge(Merge merge, Function<BufferNode, RunMerger.Result> resultSource) {
    NodePath path = findNode(merge.address());
    BufferNode node = path.node();
    RunMerger.Result result = resultSource.apply(node);
    List<BufferNode> children =
        merge.pushesDown()
            ? IntStream.range(0, node.children().size())
                .mapToObj(index -> reader.readChild(node, index))
                .toList()
            : List.of();
    result.replacedOids().forEach(changes::deleteObject);
    changedNodes.add(merge.address());
    if (merge.pushesDown()) {
      for (BuiltRun run : result.runs()) {
        int index = node.findChildIndex(run.getFirstKey(), false);
        writeNode(node.children().get(index).oid(), children.get(index).appendRun(storeRun(run)));
        changedNodes.add(new NodeAddress(node.level() - 1, run.getFirstKey()));
      }
      splitInnerNode(path, node.replaceRuns(0, merge.endIndex(), List.of()));
    } else if (merge.rewritesLeaf()) {
      Invariant.check(merge.endIndex() == node.runs().size(), "a leaf gets no run while it merges");
      replaceLeaf(path, result.runs());
    } else {
      List<Run> merged = result.runs().stream().map(this::storeRun).toList();
      writeNode(path.oid(), node.replaceRuns(merge.startIndex(), merge.endIndex(), merged));
    }
  }

  /** Unlinks a node below the top, which has a sibling. */
  void unlinkNode(NodePath path) {
    NodePath parent = Objects.requireNonNull(path.parent());
    writeNode(parent.oid(), parent.node().replaceChild(path.childIndex(), List.of()));
  }

  /** Each of {@code runs} becomes a leaf. Without any, a neighbor takes over the range. */
  private void replaceLeaf(NodePath path, List<BuiltRun> runs) {
    if (runs.isEmpty() && Objects.requireNonNull(path.parent()).node().children().size() == 1) {
      writeNode(path.oid(), BufferNode.createLeaf(List.of()));
      return;
    }
    replaceNode(
        path,
        runs.stream().map(BuiltRun::getFirstKey).toList(),
        runs.stream().map(run -> BufferNode.createLeaf(List.of(storeRun(run)))).toList());
  }

  /** The top node keeps its runs, and gains a level. Any other has none after pushing them down. */
  private void splitInnerNode(NodePath path, BufferNode node) {
    List<BufferNode.Child> children = node.children();
    if (children.size() <= limits.maxChildCount()) {
      writeNode(path.oid(), node);
      return;
    }
    int partCount = Math.ceilDiv(children.size(), limits.maxChildCount() * 3 / 4);
    List<BufferNode> parts = new ArrayList<>();
    for (int part = 0; part < partCount; part++) {
      parts.add(
          new BufferNode(
              node.level(),
              children.subList(
                  children.size() * part / partCount, children.size() * (part + 1) / partCount),
              List.of()));
    }
    List<byte[]> lowKeys = parts.stream().map(part -> part.children().getFirst().lowKey()).toList();
    if (path.parent() == null) {
      top = new BufferNode(node.level() + 1, createChildren(lowKeys, parts), node.runs());
    } else {
      Invariant.check(node.runs().isEmpty(), "a node gets no run while it merges");
      replaceNode(path, lowKeys, parts);
    }
  }

  /** Replaces a node below the top with {@code parts}, the first of which keeps its low key. */
  private void replaceNode(NodePath path, List<byte[]> lowKeys, List<BufferNode> parts) {
    NodePath parent = Objects.requireNonNull(path.parent());
    if (parts.size() == 1) {
      writeNode(path.oid(), parts.getFirst());
      return;
    }
    changes.deleteObject(path.oid());
    List<byte[]> keys = new ArrayList<>(lowKeys);
    if (!keys.isEmpty()) {
      keys.set(0, path.range().lowKey());
    }
    writeNode(
        parent.oid(), parent.node().replaceChild(path.childIndex(), createChildren(keys, parts)));
  }

  private List<BufferNode.Child> createChildren(List<byte[]> lowKeys, List<BufferNode> nodes) {
    List<BufferNode.Child> children = new ArrayList<>();
    for (int index = 0; index < nodes.size(); index++) {
      long oid = changes.createObject(nodes.get(index).encodeEnvelope(reader.getRootOid()));
      children.add(new BufferNode.Child(lowKeys.get(index), oid));
    }
    return children;
  }

  private void writeNode(long oid, BufferNode node) {
    if (oid == reader.getRootOid()) {
      top = node;
    } else {
      changes.writeObject(oid, node.encodeEnvelope(reader.getRootOid()));
    }
  }

  private Run storeRun(BuiltRun run) {
    long[] blockOids = run.blockEnvelopes().stream().mapToLong(changes::createObject).toArray();
    return run.createRun(
        changes.createObject(RunIndex.encodeEnvelope(run, blockOids, reader.getRootOid())));
  }
}
