package dev.tidemark.storage.run;

/**
 * Names the node at {@code level} whose range contains {@code key}, also after other nodes split.
 */
record NodeAddress(int level, byte[] key) {
  static NodeAddress decode(PayloadReader payload) {
    return new NodeAddress(payload.getInt(BufferNode.MAX_LEVEL), payload.getKey());
  }

  void encode(PayloadWriter payload) {
    payload.putVarint(level).putKey(key);
  }
}
