/** Internal to Tidemark's clients and servers. */
module dev.tidemark.transport {
  requires transitive dev.tidemark.protocol;
  requires java.naming;

  exports dev.tidemark.transport;
  exports dev.tidemark.transport.control;
  exports dev.tidemark.transport.discovery;
  exports dev.tidemark.transport.socket;
  exports dev.tidemark.transport.tls;
}
