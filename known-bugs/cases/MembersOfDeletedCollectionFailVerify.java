// Promise: indexes.md, Delete a collection: "Drop its indexes. Then delete its root, and removeRoot
// its name. set, delete and add then treat its members as ordinary objects". backup.md: verify
// exits with 4 for damage. Bug 763 is recorded as fixed.
// Trigger: that procedure, while another root refers to one of the members; then gc.
// CONTROL=1 stores no such root.
// Expected: verify exits with 0 after gc. Got: 4, "Object N refers to object M, which does not
// exist".
import dev.tidemark.client.*;
import dev.tidemark.objects.*;

record Article(String title) {}

int runTidemark(String... arguments) throws Exception {
  List<String> command = new ArrayList<>(List.of(System.getenv("TIDEMARK")));
  command.addAll(List.of(arguments));
  int exitCode = new ProcessBuilder(command).inheritIO().start().waitFor();
  IO.println("== " + String.join(" ", arguments) + " exited with " + exitCode);
  return exitCode;
}

void main() throws Exception {
  boolean isControl = "1".equals(System.getenv("CONTROL"));
  String servers = System.getenv("TIDEMARK_SERVERS");
  try (var client = TidemarkClient.builder().servers(servers).inMemoryCache().connect()) {
    var database = ObjectDatabase.open(client, Article.class);
    var byTitle = Index.declareUnique("byTitle", Article.class, String.class, Article::title);
    var articles = database.openCollection("articles", Article.class, byTitle);
    Ref<Article> featured = database.run(tx -> articles.insert(tx, new Article("featured")));
    database.run(tx -> articles.insert(tx, new Article("other")));
    if (!isControl) {
      database.run(tx -> tx.setRoot("featured", featured));
    }
    articles.dropIndex("byTitle");
    database.run(tx -> tx.delete(tx.getRoot("articles", Object.class)).removeRoot("articles"));
    runTidemark("verify");
    runTidemark("gc", "--keep", "0s");
    database.run(tx -> tx.removeRoot("articles"));
    int exitCode = runTidemark("verify");
    if (!isControl) {
      database.run(
          tx -> {
            tx.set(featured, tx.get(featured));
          });
      IO.println("After a set of the former member:");
      runTidemark("verify");
    }
    IO.println((exitCode == 0 ? "PASS" : "FAIL") + ": after gc, verify exited with " + exitCode);
    System.exit(exitCode == 0 ? 0 : 1);
  }
}
