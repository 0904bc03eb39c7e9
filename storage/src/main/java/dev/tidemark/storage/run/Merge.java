package dev.tidemark.storage.run;

/**
 * A merge of the runs {@code [startIndex, endIndex)} of one node, which has started. Its result is
 * a function of those runs and the node's children, which do not change until it is installed.
 *
 * @param pushesDown whether the result goes to the node's children, or else replaces the runs
 * @param dueTick the tick that installs it
 */
record Merge(NodeAddress address, int startIndex, int endIndex, boolean pushesDown, long dueTick) {
  static Merge decode(PayloadReader payload) {
    return new Merge(
        NodeAddress.decode(payload),
        payload.getInt(Integer.MAX_VALUE),
        payload.getInt(Integer.MAX_VALUE),
        payload.getInt(1) == 1,
        payload.getLong(Long.MAX_VALUE));
  }

  void encode(PayloadWriter payload) {
    address.encode(payload);
    payload
        .putVarint(startIndex)
        .putVarint(endIndex)
        .putVarint(pushesDown ? 1 : 0)
        .putVarint(dueTick);
  }

  /** Returns whether no older operation lies below the merged runs, so that removals can go. */
  boolean rewritesLeaf() {
    return address.level() == 0 && startIndex == 0;
  }
}
