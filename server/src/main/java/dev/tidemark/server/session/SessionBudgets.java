package dev.tidemark.server.session;

import dev.tidemark.base.HeapShare;

/**
 * The budgets that a server's sessions share. They are separate so that no queue delays another.
 */
public final class SessionBudgets {
  final MemoryBudget largeReplies;
  final MemoryBudget smallReplies;
  final MemoryBudget commandReplies;
  final MemoryBudget summaries;
  final MemoryBudget exactRecords;

  public SessionBudgets(long heapBytes) {
    largeReplies = new MemoryBudget(HeapShare.LARGE_REPLIES.getBytes(heapBytes));
    smallReplies = new MemoryBudget(HeapShare.SMALL_REPLIES.getBytes(heapBytes));
    commandReplies = new MemoryBudget(HeapShare.COMMAND_REPLIES.getBytes(heapBytes));
    // The change log's cache has the other half.
    long catchUpBytes = HeapShare.CATCH_UP.getBytes(heapBytes) / 2;
    summaries = new MemoryBudget(catchUpBytes - catchUpBytes / 4);
    exactRecords = new MemoryBudget(catchUpBytes / 4);
  }
}
