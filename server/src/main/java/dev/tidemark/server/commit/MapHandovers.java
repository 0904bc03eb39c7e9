package dev.tidemark.server.commit;

import dev.tidemark.protocol.AddedReferences;
import dev.tidemark.protocol.CommitId;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.MapLabels;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.PrimaryReply;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.access.AccessPolicy.Grant;
import dev.tidemark.server.commit.lock.MapFootprint;
import dev.tidemark.server.commit.validation.ConflictIndex;
import dev.tidemark.server.commit.validation.Footprint;
import dev.tidemark.server.commit.validation.GrantValidation;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.StoreReader;
import dev.tidemark.tree.MalformedTreeException;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Runs a {@link MapHandover} when a vote first names a map that the servers do not own, while such
 * votes wait without locks. The commit scheduler owns it.
 */
final class MapHandovers {
  /** The vote that starts a handover. It is the first waiter. */
  private record Initiator(String writer, Grant grant, boolean readOnly) {}

  private final CommitContext context;
  private final StoreReader store;
  private final ConflictIndex conflictIndex;
  private final BiConsumer<Footprint, Consumer<PrimaryReply>> voter;
  private final Long2ObjectOpenHashMap<List<Consumer<Optional<Refused>>>> waitersByRoot =
      new Long2ObjectOpenHashMap<>();
  private boolean closed;

  MapHandovers(
      CommitContext context,
      ConflictIndex conflictIndex,
      BiConsumer<Footprint, Consumer<PrimaryReply>> voter) {
    this.context = context;
    this.store = context.environment().store();
    this.conflictIndex = conflictIndex;
    this.voter = voter;
  }

  /**
   * Returns whether a vote must wait for the handover of one of its maps. Then {@code waiter} gets
   * the refusal of the vote, or nothing once it should ask again.
   */
  boolean deferVote(Footprint footprint, Consumer<Optional<Refused>> waiter) {
    for (MapFootprint map : footprint.maps()) {
      long rootOid = map.rootOid();
      if (!waitersByRoot.containsKey(rootOid)) {
        if (map.write().action().isCreate()
            || store.getCurrentTid(rootOid) <= 0
            || !store.getCurrentKind(rootOid).isObject()) {
          continue;
        }
        waitersByRoot.put(rootOid, new ArrayList<>());
        Vote vote = footprint.vote();
        Grant grant = GrantValidation.resolveGrant(vote, context.validation().accessPolicies());
        Initiator initiator = new Initiator(vote.writer(), grant, map.write().isReadOnly());
        prepareCommit(rootOid, new MapHandover(store, rootOid, map.uncached()), initiator, true);
      }
      Objects.requireNonNull(waitersByRoot.get(rootOid)).add(waiter);
      return true;
    }
    return false;
  }

  /** Stops without answering the waiters. */
  void close() {
    closed = true;
  }

  private void prepareCommit(
      long rootOid, MapHandover handover, Initiator initiator, boolean first) {
    context
        .catchUpExecutor()
        .execute(
            () -> {
              Runnable next;
              try {
                if (first && !verifyIfPermitted(rootOid, handover, initiator)) {
                  next = () -> refuseInitiator(rootOid, initiator);
                } else {
                  List<Write> writes =
                      handover.createNextWrites(context.settings().maxInlineCommitBytes());
                  next = () -> submitCommit(rootOid, handover, initiator, writes);
                }
              } catch (MalformedTreeException e) {
                next = refuseWaiters(rootOid, ErrorCode.INVALID_REQUEST, e);
              } catch (DamagedRecordException e) {
                context.counters().damagedRecords.increment();
                next = refuseWaiters(rootOid, ErrorCode.DAMAGED_RECORD, e);
              }
              context.scheduler().execute(next);
            });
  }

  /**
   * Verifies the tree, unless it returns false. A limited writer may also read a map outside its
   * collections, but must not choose the kind of that map.
   */
  private boolean verifyIfPermitted(long rootOid, MapHandover handover, Initiator initiator) {
    boolean granted =
        GrantValidation.isMapGranted(initiator.grant(), rootOid, context.validation());
    if (!granted && (!initiator.readOnly() || initiator.grant().collections().isEmpty())) {
      return false;
    }
    handover.verifyTree();
    return granted || !handover.isKindFromVote();
  }

  /** The other waiters ask again, so that the next one becomes the initiator. */
  private void refuseInitiator(long rootOid, Initiator initiator) {
    if (closed) {
      return;
    }
    List<Consumer<Optional<Refused>>> waiters =
        Objects.requireNonNull(waitersByRoot.remove(rootOid));
    Refused refusal =
        new Refused(
            ErrorCode.PERMISSION_DENIED,
            "The certificate '%s' may not write the imported map %s, which its first use rewrites. See 'tidemark access list'"
                .formatted(initiator.writer(), rootOid));
    waiters.removeFirst().accept(Optional.of(refusal));
    waiters.forEach(waiter -> waiter.accept(Optional.empty()));
  }

  private Runnable refuseWaiters(long rootOid, ErrorCode code, RuntimeException cause) {

    Refused refusal =
        new Refused(
            code,
            "Object %s is not the root of a valid map: %s".formatted(rootOid, cause.getMessage()));
    return () -> answerWaiters(rootOid, Optional.of(refusal));
  }

  private void submitCommit(
      long rootOid, MapHandover handover, Initiator initiator, List<Write> writes) {
    if (closed) {
      return;
    }
    if (writes.isEmpty()) {
      answerWaiters(rootOid, Optional.empty());
      return;
    }
    long lastTid = context.state().get().getLastTid();
    Vote vote =
        new Vote(
            new CommitId(lastTid, context.environment().random().nextLong(), 0),
            lastTid,
            writes,
            new long[0],
            new long[0],
            AddedReferences.NONE,
            false,
            writes.stream().mapToLong(Write::oid).toArray(),
            initiator.writer(),
            MapLabels.HANDOVER,
            new byte[0],
            0,
            false,
            true,
            new long[0],
            0,
            "");
    voter.accept(
        Footprint.createFromVote(vote, List.of(), true),
        reply -> onReply(rootOid, handover, initiator, reply));
  }

  private void onReply(
      long rootOid, MapHandover handover, Initiator initiator, PrimaryReply reply) {
    if (reply instanceof Saved && !handover.isComplete()) {
      prepareCommit(rootOid, handover, initiator, false);
    } else if (reply instanceof Saved || reply instanceof Conflict) {
      // After a conflict with a plain write, the first waiter starts the handover again.
      conflictIndex.recordHandover(rootOid, handover.getNewestTid());
      context.scheduler().execute(() -> answerWaiters(rootOid, Optional.empty()));
    } else {
      Refused refusal = reply instanceof Refused refused ? refused : CommitCoordinator.DEPOSED;
      context.scheduler().execute(() -> answerWaiters(rootOid, Optional.of(refusal)));
    }
  }

  private void answerWaiters(long rootOid, Optional<Refused> refusal) {
    if (!closed) {
      Objects.requireNonNull(waitersByRoot.remove(rootOid))
          .forEach(waiter -> waiter.accept(refusal));
    }
  }
}
