// Promise: indexes.md, Key functions: split is supported if "a repeated group or \R is last or
// possessive".
// Trigger: a key function splits paragraphs at (\r?\n){2,}, whose repeated group is last. CONTROL=1
// writes the same pattern as \r?\n(\r?\n)+.
// Expected: the declaration is accepted, as in release 0.4, and the second paragraph finds the
// member.
import dev.tidemark.client.*;
import dev.tidemark.objects.*;

@StoredType(name = "SplitNote")
record Note(String text) {}

void runCase(boolean isControl) {
  TidemarkClient client =
      TidemarkClient.builder()
          .servers(System.getenv("TIDEMARK_SERVERS"))
          .inMemoryCache()
          .cacheSizeBytes(64 << 20)
          .connect();
  ObjectDatabase database = ObjectDatabase.open(client, Note.class);
  String regex = isControl ? "\\r?\\n(\\r?\\n)+" : "(\\r?\\n){2,}";
  try {
    Index<Note, String, Void> byParagraph =
        Index.declareMultiValued(
            "byParagraph", Note.class, String.class, note -> List.of(note.text().split(regex)));
    IndexedCollection<Note> notes =
        database.openCollection("notes-" + UUID.randomUUID(), Note.class, byParagraph);
    database.execute(tx -> notes.insert(tx, new Note("first\n\nsecond")));
    int foundCount =
        database.read(
            snapshot -> notes.select(snapshot, byParagraph).equalTo("second").listEntries().size());
    reportVerdict(foundCount == 1, "equalTo(second) found " + foundCount);
  } catch (SchemaException refusal) {
    reportVerdict(false, "refused: " + refusal.getMessage());
  }
}

void reportVerdict(boolean passed, String text) {
  IO.println((passed ? "PASS: " : "FAIL: ") + text);
  Runtime.getRuntime().halt(passed ? 0 : 1);
}

void main() {
  try {
    runCase("1".equals(System.getenv("CONTROL")));
  } catch (Throwable e) {
    e.printStackTrace(System.out);
    IO.println("Set-up failed: " + e);
  }
  System.exit(2);
}
