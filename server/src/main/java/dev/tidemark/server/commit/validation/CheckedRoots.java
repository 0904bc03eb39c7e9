package dev.tidemark.server.commit.validation;

import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.commit.lock.MapFootprint;
import dev.tidemark.server.state.NodeCachingStore;
import dev.tidemark.storage.StoreReader;
import org.jspecify.annotations.Nullable;

/**
 * Extends a vote's checks of objects that are the roots of maps to all keys of those maps. A root's
 * own TID covers them only while it is the map's one node. {@code LockSet.withNodeLocks} has the
 * matching locks.
 */
final class CheckedRoots {
  private CheckedRoots() {}

  /** Returns the TID of a recorded write that conflicts with the check at {@code index}, or 0. */
  static long findConflictTid(Vote vote, int index, StoreReader store, RecentKeys recentKeys) {
    return isRoot(vote, index, store) && !namesTid(vote, index)
        ? recentKeys.viewAllWrites().findConflictTid(createCheck(vote, index), vote.snapshotTid())
        : 0;
  }

  /** Returns whether {@link #findRejection} has anything to read. */
  static boolean needsNodes(Vote vote, StoreReader store, long keyFloorTid) {
    for (int index = 0; index < vote.checkedOids().length; index++) {
      if ((vote.snapshotTid() < keyFloorTid || namesTid(vote, index))
          && isRoot(vote, index, store)) {
        return true;
      }
    }
    return false;
  }

  /** Decides what the memory of keys cannot. It may wait for the disk. */
  static @Nullable PrimaryReply findRejection(
      Vote vote, ValidationContext context, boolean belowKeyFloor) {
    NodeCachingStore store = context.store();
    long publishedTid = context.state().get().getLastTid();
    for (int index = 0; index < vote.checkedOids().length; index++) {
      if (!isRoot(vote, index, store)) {
        continue;
      }
      long rootOid = vote.checkedOids()[index];
      if (namesTid(vote, index)) {
        if (store.getRuns().isRunMap(rootOid)
            || !store.viewNodes(publishedTid).getNode(rootOid).isLeaf()) {
          return new Refused(
              ErrorCode.INVALID_REQUEST,
              "Object %s is the root of a map with several nodes, whose state no TID identifies. Check it without a TID, or check its keys"
                  .formatted(rootOid));
        }
      } else if (belowKeyFloor) {
        Conflict conflict =
            StoredMapValidation.create(
                    store, publishedTid, createCheck(vote, index), vote.snapshotTid())
                .findNewerWrite(context.changeLog());
        if (conflict != null) {
          return conflict;
        }
      }
    }
    return null;
  }

  private static boolean isRoot(Vote vote, int index, StoreReader store) {
    return store.getCurrentKind(vote.checkedOids()[index]).isRoot();
  }

  private static boolean namesTid(Vote vote, int index) {
    return vote.checkedTids()[index] <= Write.CREATE;
  }

  private static MapFootprint createCheck(Vote vote, int index) {
    return MapFootprint.createFullRangeCheck(vote.checkedOids()[index], null);
  }
}
