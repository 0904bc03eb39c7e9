package dev.tidemark.objects;

import dev.tidemark.client.HistoryDivergedException;
import dev.tidemark.objects.schema.TypeIdentity;
import java.util.Collections;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The state that all processes with one {@link Subscription} share.
 *
 * @param typeNames the stored names of the subscribed type; empty until the first subscriber
 * @param position every change up to it has been handled
 * @param clusterId the cluster in which {@code position} was chosen. A restore returns this record
 *     to a valid position, although the handler may have seen commits that it abandoned
 * @param generation rises with each reset and each addition to {@code repeatOids}, and so makes the
 *     owner restart its delivery
 * @param renewalCount rises with every write by an owner
 * @param ownerId the {@link Subscription} that delivers, or null
 * @param ownerStartTid no handler call of that owner has an earlier snapshot
 * @param repeatOids the objects to deliver again, because a handler may have stored old values
 */
@StoredType(name = StoredSubscription.TYPE_NAME)
record StoredSubscription(
    Set<String> typeNames,
    Position position,
    UUID clusterId,
    long generation,
    long renewalCount,
    @Nullable UUID ownerId,
    @StoredField(defaultToEmpty = true) long ownerStartTid,
    @StoredField(defaultToEmpty = true) Set<Long> repeatOids) {
  static final String TYPE_NAME = "tidemark.Subscription";

  /** The stored form of a {@link FeedPosition}, whose own stored name an application may use. */
  @StoredType(name = "tidemark.SubscriptionPosition")
  record Position(long tid, @Nullable UUID epochId) {
    static Position fromFeed(FeedPosition position) {
      return new Position(position.tid(), position.epochId());
    }

    FeedPosition toFeed() {
      return new FeedPosition(tid, epochId);
    }
  }

  /** Returns the record {@code name}, after creating it at the latest commit if it is absent. */
  static Ref<StoredSubscription> openRecord(ObjectDatabase database, String name, Class<?> type) {
    Set<String> typeNames =
        TypeIdentity.getInstance(type).streamNames().collect(Collectors.toSet());
    return writeRecord(
        database,
        name,
        (transaction, reference) -> {
          StoredSubscription stored = transaction.get(reference);
          if (!stored.typeNames.isEmpty() && Collections.disjoint(stored.typeNames, typeNames)) {
            throw new SchemaException(
                "The subscription %s delivers the type %s, not %s. Choose another name, or call deleteSubscription"
                    .formatted(name, stored.typeNames, type.getName()));
          }
          return new StoredSubscription(
              typeNames,
              stored.position,
              stored.clusterId,
              stored.generation,
              stored.renewalCount,
              stored.ownerId,
              stored.ownerStartTid,
              stored.repeatOids);
        });
  }

  static void resetPosition(ObjectDatabase database, String name, FeedPosition position) {
    writeRecord(
        database,
        name,
        (transaction, reference) ->
            SubscriptionReset.resetRecord(transaction, reference, position));
  }

  /** Returns false if there is no record {@code name}. */
  static boolean deleteRecord(ObjectTransaction transaction, String name) {
    transaction.setLabel(Subscription.LABEL);
    Optional<Ref<StoredSubscription>> stored =
        TaskDirectory.findDirectory(transaction)
            .flatMap(tasks -> tasks.subscriptions().remove(transaction, name));
    stored.ifPresent(transaction::delete);
    return stored.isPresent();
  }

  StoredSubscription assignOwner(@Nullable UUID newOwnerId, long startTid) {
    return new StoredSubscription(
        typeNames,
        position,
        clusterId,
        generation,
        renewalCount + 1,
        newOwnerId,
        startTid,
        repeatOids);
  }

  /** A delivery passes {@link #repeatOids} to its handler before it advances. */
  StoredSubscription advanceTo(Position reached) {
    return reached.tid() <= position.tid()
        ? this
        : new StoredSubscription(
            typeNames,
            reached,
            clusterId,
            generation,
            renewalCount,
            ownerId,
            ownerStartTid,
            Set.of());
  }

  StoredSubscription addRepeatOids(Set<Long> oids) {
    Set<Long> union = new HashSet<>(repeatOids);
    union.addAll(oids);
    return moveTo(position, clusterId, union);
  }

  StoredSubscription moveTo(Position newPosition, UUID newClusterId, Set<Long> newRepeatOids) {
    return new StoredSubscription(
        typeNames,
        newPosition,
        newClusterId,
        generation + 1,
        renewalCount,
        ownerId,
        ownerStartTid,
        newRepeatOids);
  }

  /** Throws unless {@code snapshot} is of the cluster in which the position was chosen. */
  void checkCluster(ObjectSnapshot snapshot) {
    if (!clusterId.equals(snapshot.unwrap().getClusterId())) {
      throw new HistoryDivergedException(
          "The subscription's position is from before a restore, a recovery or an import, so its handler may have seen commits that the database lacks");
    }
  }

  private interface Change {
    StoredSubscription apply(ObjectTransaction transaction, Ref<StoredSubscription> reference);
  }

  /** It writes even an equal record, so that a certificate that may not do so fails here. */
  private static Ref<StoredSubscription> writeRecord(
      ObjectDatabase database, String name, Change change) {
    TaskDirectory.checkName("name", name);
    return TaskDirectory.explainDenial(
        "A subscription",
        "call changesSince and store the position in a member of your collection",
        () -> {
          var subscriptions =
              TaskDirectory.openDirectory(database, Subscription.LABEL).subscriptions();
          return database.run(
              transaction -> {
                transaction.setLabel(Subscription.LABEL);
                Ref<StoredSubscription> reference =
                    subscriptions.get(transaction, name).orElse(null);
                if (reference == null) {
                  reference = transaction.create(createAtSnapshot(transaction));
                  subscriptions.put(transaction, name, reference);
                }
                transaction.set(reference, change.apply(transaction, reference));
                return reference;
              });
        });
  }

  private static StoredSubscription createAtSnapshot(ObjectSnapshot snapshot) {
    return new StoredSubscription(
        Set.of(),
        Position.fromFeed(FeedPosition.locateTid(snapshot.unwrap(), snapshot.getSnapshotTid())),
        snapshot.unwrap().getClusterId(),
        0,
        0,
        null,
        0,
        Set.of());
  }
}
