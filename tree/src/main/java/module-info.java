/** The nodes and entries of maps. Applications use only the types that the client's API names. */
module dev.tidemark.tree {
  requires transitive dev.tidemark.protocol;

  exports dev.tidemark.tree;
}
