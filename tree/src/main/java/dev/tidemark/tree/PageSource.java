package dev.tidemark.tree;

/** Has a server answer the queries of one cursor. */
public interface PageSource {
  TreeNode fetchPage(MapQuery query);

  /** Like {@link #fetchPage}, without the members and joins that would come with its entries. */
  default TreeNode fetchBarePage(MapQuery query) {
    return fetchPage(query);
  }

  /** Returns the number of entries to ask for next. */
  int getPageSize();
}
