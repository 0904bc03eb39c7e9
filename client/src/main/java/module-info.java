/** Transactions on objects and maps of bytes, through a verified local cache. */
@SuppressWarnings("module") // dev.tidemark.objects is compiled later.
module dev.tidemark.client {
  requires transitive dev.tidemark.tree;
  requires dev.tidemark.transport;
  requires jdk.management;
  requires static micrometer.core;

  exports dev.tidemark.client;
  exports dev.tidemark.client.metrics;
  exports dev.tidemark.client.internal to
      dev.tidemark.objects;
}
