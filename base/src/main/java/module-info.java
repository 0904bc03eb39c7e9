/** Internal to Tidemark's clients and servers. */
module dev.tidemark.base {
  requires transitive org.jspecify;
  requires transitive org.slf4j;

  exports dev.tidemark.base;
  exports dev.tidemark.base.concurrent;
  exports dev.tidemark.base.io;
}
