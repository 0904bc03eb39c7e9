// Promise: indexes.md deletes a collection by "Drop its indexes. Then delete its root, and
// removeRoot its name", and
// 'tidemark verify' exits with 4 only if stored data is damaged or a reference has no target
// (backup.md).
// Trigger: delete every member of a collection, then the collection as documented, run 'gc --keep
// 0s', and 'verify'.
// Cause: ObjectTransaction.registerCollection lists each collection in object 0, and nothing ever
// removes it:
// removeRoot copies getCollections(). No public call can correct that list.
// Expected: 'verify' exits with 0. Got: exit code 4 for good, "Object 0 refers to object N, which
// does not exist".
// CONTROL=1 leaves the empty collection in place.
import static support.Reproduction.*;

import dev.tidemark.client.*;
import dev.tidemark.objects.*;

record Post(String slug) {}

void main() {
  runCase(
      () -> {
        String servers = System.getenv("TIDEMARK_SERVERS");
        try (TidemarkClient client =
            TidemarkClient.builder().servers(servers).inMemoryCache().connect()) {
          ObjectDatabase database = ObjectDatabase.open(client, Post.class);
          var bySlug = Index.declareUnique("bySlug", Post.class, String.class, Post::slug);
          IndexedCollection<Post> posts = database.openCollection("posts", Post.class, bySlug);
          Ref<Post> post =
              database.run(transaction -> posts.insert(transaction, new Post("first")));
          database.run(transaction -> transaction.delete(post));
          posts.dropIndex("bySlug");
          if (!"1".equals(System.getenv("CONTROL"))) {
            database.run(
                transaction ->
                    transaction
                        .delete(transaction.getRoot("posts", Object.class))
                        .removeRoot("posts"));
          }
        }
        runTidemark("gc", "--keep", "0s", "--servers", servers).requireSuccess();

        CommandResult result = runTidemark("verify", "--servers", servers);

        requireCondition(result.isSuccess() || result.exitCode() == 4, result.toString());
        reportVerdict(result.isSuccess(), "'verify' to find no problem", result);
      });
}
