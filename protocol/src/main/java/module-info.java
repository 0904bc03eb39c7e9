/** Internal to Tidemark's clients and servers, except for the types that the client's API names. */
module dev.tidemark.protocol {
  requires transitive dev.tidemark.base;
  requires transitive it.unimi.dsi.fastutil.core;
  requires org.lz4.java;
  requires roaringbitmap;

  exports dev.tidemark.protocol;
  exports dev.tidemark.protocol.stream;
  exports dev.tidemark.protocol.wire;
}
