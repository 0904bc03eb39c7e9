/** Records, references, indexes and sorted collections on top of the client. */
module dev.tidemark.objects {
  requires transitive dev.tidemark.client;
  requires com.github.benmanes.caffeine;
  requires com.ibm.icu;
  requires tools.jackson.dataformat.cbor;

  exports dev.tidemark.objects;
}
