package dev.tidemark.objects;

import dev.tidemark.client.RefusedException;
import dev.tidemark.protocol.ErrorCode;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The root that lists the stored state of jobs and subscriptions. Garbage collection, exports and
 * backups keep them like any reachable object, and object 0 is written only to create this one.
 *
 * @param jobs by the OID of the collection, a slash and the name
 */
@StoredType(name = "tidemark.TaskDirectory")
record TaskDirectory(
    PersistentSortedMap<String, Ref<BulkUpdate.Job>> jobs,
    PersistentSortedMap<String, Ref<StoredSubscription>> subscriptions) {
  static final String ROOT_NAME = "tidemark.tasks";
  private static final int MAX_NAME_CHARS = 128;

  static Optional<TaskDirectory> findDirectory(ObjectSnapshot snapshot) {
    return snapshot.findRoot(ROOT_NAME, TaskDirectory.class).map(snapshot::get);
  }

  /** Creates it if it is absent, in a commit that the undo of a job does not include. */
  static TaskDirectory openDirectory(ObjectDatabase database, String label) {
    database.getClient().beginLatest().close();
    return database.run(
        transaction ->
            transaction.get(
                transaction
                    .setLabel(label)
                    .getOrCreateRoot(
                        ROOT_NAME,
                        TaskDirectory.class,
                        () ->
                            new TaskDirectory(
                                PersistentSortedMap.createIndex(transaction, String.class),
                                PersistentSortedMap.createIndex(transaction, String.class)))));
  }

  static String checkName(String parameterName, String name) {
    if (name.isBlank() || name.length() > MAX_NAME_CHARS) {
      throw new IllegalArgumentException(
          "%s must not be blank or exceed %s characters, but is '%s'"
              .formatted(parameterName, MAX_NAME_CHARS, name));
    }
    return name;
  }

  /** Runs {@code call}, and adds {@code alternative} to the refusal of a limited certificate. */
  static <R extends @Nullable Object> R explainDenial(
      String methodName, String alternative, Supplier<R> call) {
    try {
      return call.get();
    } catch (RefusedException refusal) {
      if (refusal.getCode() != ErrorCode.PERMISSION_DENIED) {
        throw refusal;
      }
      throw new RefusedException(
          refusal.getCode(),
          "%s stores its position outside any collection, so its certificate must be allowed to write the whole database. Use such a certificate, or %s. %s"
              .formatted(methodName, alternative, refusal.getMessage()));
    }
  }
}
