package dev.tidemark.tree;

/** Has a server answer the queries of one cursor. */
public interface PageSource {
  TreeNode fetchPage(MapQuery query);

  /** Returns the number of entries to ask for next. */
  int getPageSize();
}
