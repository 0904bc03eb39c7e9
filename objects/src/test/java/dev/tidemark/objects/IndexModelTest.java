package dev.tidemark.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.ConflictException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.internal.InternalTransaction;
import dev.tidemark.objects.index.StoredCollection.State;
import dev.tidemark.objects.index.StoredCollection.StoredIndex;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Interleaves the transactions of three code versions with the steps of builds and drops, in an
 * order that a seed decides, and compares queries with a map of the members. For more seeds, set
 * the property {@code tidemark.indexes.seeds}.
 */
class IndexModelTest {
  private static final int SEED_COUNT = Integer.getInteger("tidemark.indexes.seeds", 4);
  private static final int STEP_COUNT = 200;
  private static final int INITIAL_MEMBER_COUNT = 100;

  record Note(int code, int group, int time, List<String> words) {}

  private static final Index<Note, Integer, Void> BY_CODE =
      Index.declareUnique("byCode", Note.class, int.class, Note::code);
  private static final Index<Note, Integer, Integer> BY_GROUP =
      Index.declareNonUnique("byGroup", Note.class, int.class, Note::group)
          .orderedBy(int.class, Note::time)
          .including(int.class, Note::code);
  private static final Index<Note, String, Void> BY_WORD =
      Index.declareMultiValued("byWord", Note.class, String.class, Note::words)
          .orderedBy(int.class, Note::time);

  private enum Event {
    COMMIT,
    CONFLICT,
    UNIQUE_VIOLATION,
    WRITE_DURING_BUILD,
    WORD_QUERY,
    DROP
  }

  private record CodeVersion(ObjectDatabase database, IndexedCollection<Note> notes) {}

  /** {@code writes} has null for a deleted member. */
  private record OpenTransaction(ObjectTransaction transaction, Map<Ref<Note>, Note> writes) {}

  @RegisterExtension static final TestDatabase SERVER = new TestDatabase();

  @Test
  void indexesMatchTheModel() {
    Set<Event> events = EnumSet.noneOf(Event.class);
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      events.addAll(new ModelRun(seed, false).runSteps());
    }
    assertThat(events).containsExactly(Event.values());
  }

  @Test
  void detectsWritersWithoutTheDefinitionCheck() {
    assertThatThrownBy(
            () -> {
              for (int seed = 0; seed < SEED_COUNT; seed++) {
                new ModelRun(seed, true).runSteps();
              }
            })
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("byWord");
  }

  private static final class ModelRun {
    private final int seed;
    private final Random random;
    private final boolean skipsReadChecks;
    private final TidemarkClient client = SERVER.connectClient();
    private final String name = UUID.randomUUID().toString();
    private final CodeVersion older = openVersion(BY_CODE, BY_GROUP);
    private final CodeVersion current = openVersion(BY_CODE, BY_GROUP, BY_WORD);

    private final IndexBatches batches = new IndexBatches(current.notes().definitions.oid());
    private final ObjectDatabase plain = ObjectDatabase.open(client, Note.class);
    private final Map<Ref<Note>, Note> committed = new TreeMap<>();
    private final List<OpenTransaction> openTransactions = new ArrayList<>();
    private final Set<Event> events = EnumSet.noneOf(Event.class);

    ModelRun(int seed, boolean skipsReadChecks) {
      this.seed = seed;
      this.random = new Random(seed);
      this.skipsReadChecks = skipsReadChecks;
    }

    Set<Event> runSteps() {
      try (ObjectTransaction tx = current.database().begin()) {
        for (int code = 0; code < INITIAL_MEMBER_COUNT; code++) {
          Note note = createNote(code);
          committed.put(current.notes().insert(tx, note), note);
        }
        tx.commit();
      }
      try {
        for (int step = 0; step < STEP_COUNT; step++) {
          if (openTransactions.size() > random.nextInt(5)) {
            commitTransaction(openTransactions.remove(random.nextInt(openTransactions.size())));
          } else if (random.nextInt(4) == 0) {
            // Several steps in a row let a whole build pass an open writer.
            beginLifecycleStep();
            while (random.nextInt(6) > 0) {
              commitTransaction(openTransactions.removeLast());
              beginLifecycleStep();
            }
          } else {
            beginWriter();
          }
        }
      } finally {
        openTransactions.forEach(open -> open.transaction().close());
      }
      return events;
    }

    @SafeVarargs
    @SuppressWarnings("varargs")
    private CodeVersion openVersion(Index<Note, ?, ?>... indexes) {
      ObjectDatabase database = ObjectDatabase.open(client, Note.class);
      return new CodeVersion(database, database.openCollection(name, Note.class, indexes));
    }

    private void beginLifecycleStep() {
      ObjectTransaction tx = current.database().begin();
      openTransactions.add(new OpenTransaction(tx, Map.of()));
      IndexLifecycle lifecycle = current.notes().admin.openLifecycle(tx);
      StoredIndex stored = findWordIndex(tx);
      StoredIndex last = tx.get(current.notes().definitions).indexes().getLast();
      if (last.state() == State.DROPPING) {
        batches.dropBatch(tx, last);
        events.add(Event.DROP);
      } else if (stored == null) {
        lifecycle.startBuild(BY_WORD);
      } else if (random.nextInt(stored.state() == State.COMPLETE ? 3 : 30) == 0) {
        lifecycle.startDrop(stored.name());
      } else {
        batches.buildBatch(tx, _ -> true);
      }
    }

    private void beginWriter() {
      CodeVersion version =
          List.of(current, current, current, older, new CodeVersion(plain, null))
              .get(random.nextInt(5));
      ObjectTransaction tx = version.database().wrap(beginTransaction());
      OpenTransaction open = new OpenTransaction(tx, new TreeMap<>());
      openTransactions.add(open);
      StoredIndex stored = findWordIndex(tx);

      Map<Ref<Note>, Note> visible = new TreeMap<>(committed);
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        List<Ref<Note>> references = List.copyOf(visible.keySet());
        boolean isInsert = version.notes() != null && random.nextInt(3) == 0;
        // Half of the writes go to the last few members, so that some conflict.
        int distance = random.nextInt(random.nextBoolean() ? 8 : references.size());
        Ref<Note> target = isInsert ? null : references.get(references.size() - 1 - distance);
        Note note = createValue(isInsert ? null : visible.get(target));
        boolean isDuplicate =
            note != null
                && visible.entrySet().stream()
                    .anyMatch(
                        other ->
                            !other.getKey().equals(target)
                                && other.getValue().code() == note.code());
        Ref<Note> written = target;
        try {
          if (isInsert) {
            written = version.notes().insert(tx, note);
          } else if (note == null) {
            tx.delete(target);
          } else {
            tx.set(target, note);
          }
        } catch (UniqueViolationException e) {
          assertThat(isDuplicate).as("seed %s: %s", seed, e).isTrue();
          events.add(Event.UNIQUE_VIOLATION);
          continue;
        }
        assertThat(isDuplicate).as("seed %s: an invalid write", seed).isFalse();
        open.writes().put(written, note);
        visible.compute(written, (_, _) -> note);
        if (stored != null && stored.state() == State.BUILDING) {
          events.add(Event.WRITE_DURING_BUILD);
        }
      }
      if (version.equals(current)) {
        checkQueries(tx, visible);
      }
    }

    /** Returns a new member, or the replacement of {@code previous}, which is null to delete it. */
    private Note createValue(Note previous) {
      Note fresh = createNote(INITIAL_MEMBER_COUNT - 20 + random.nextInt(200));
      return previous == null
          ? fresh
          : switch (random.nextInt(4)) {
            case 0 -> null;
            case 1 -> fresh;
            case 2 -> new Note(fresh.code(), previous.group(), previous.time(), previous.words());
            default -> new Note(previous.code(), previous.group(), previous.time(), fresh.words());
          };
    }

    private Note createNote(int code) {
      List<String> words = Stream.generate(this::chooseWord).limit(random.nextInt(12)).toList();
      return new Note(code, random.nextInt(4), random.nextInt(50), words);
    }

    private String chooseWord() {
      return "w" + random.nextInt(15);
    }

    private Transaction beginTransaction() {
      Transaction transaction = client.begin();
      return !skipsReadChecks
          ? transaction
          : (Transaction)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {InternalTransaction.class},
                  (proxy, method, arguments) -> {
                    try {
                      return method.getName().equals("checkCurrent")
                          ? proxy
                          : method.invoke(transaction, arguments);
                    } catch (InvocationTargetException e) {
                      throw e.getCause();
                    }
                  });
    }

    private void commitTransaction(OpenTransaction open) {
      try (ObjectTransaction tx = open.transaction()) {
        tx.commit();
        open.writes().forEach((reference, note) -> committed.compute(reference, (_, _) -> note));
        events.add(Event.COMMIT);
      } catch (ConflictException _) {
        events.add(Event.CONFLICT);
      }
      current
          .database()
          .read(
              snapshot -> {
                IndexReport report = current.notes().checkIndexes(snapshot);
                assertThat(report.violations()).as("seed %s", seed).isEmpty();
                assertThat(report.memberCount()).as("seed %s", seed).isEqualTo(committed.size());
                checkQueries(snapshot, committed);
              });
    }

    private void checkQueries(ObjectSnapshot snapshot, Map<Ref<Note>, Note> members) {
      IndexedCollection<Note> notes = current.notes();
      assertThat(notes.select(snapshot, BY_CODE).listValues())
          .as("seed %s: byCode", seed)
          .isEqualTo(
              members.values().stream().sorted(Comparator.comparingInt(Note::code)).toList());
      int group = random.nextInt(4);
      assertThat(
              notes.select(snapshot, BY_GROUP).equalTo(group).descending().limit(10).listIncluded())
          .as("seed %s: byGroup", seed)
          .isEqualTo(
              listNewest(members, note -> note.group() == group).stream()
                  .limit(10)
                  .map(member -> member.value().code())
                  .toList());
      StoredIndex stored = findWordIndex(snapshot);
      if (stored == null || stored.state() != State.COMPLETE) {
        assertThatThrownBy(() -> notes.select(snapshot, BY_WORD))
            .isInstanceOf(IncompleteIndexException.class);
        return;
      }
      String first = chooseWord();
      String second = chooseWord();
      var words = notes.select(snapshot, BY_WORD).descending();
      assertThat(words.equalTo(first).listMembers())
          .as("seed %s: byWord", seed)
          .isEqualTo(listNewest(members, note -> note.words().contains(first)));
      assertThat(words.withBothKeys(first, second).limit(5).listMembers())
          .as("seed %s: byWord, both keys", seed)
          .isEqualTo(
              listNewest(members, note -> note.words().containsAll(List.of(first, second))).stream()
                  .limit(5)
                  .toList());
      events.add(Event.WORD_QUERY);
    }

    private static List<Member<Note>> listNewest(
        Map<Ref<Note>, Note> members, Predicate<Note> filter) {
      return members.entrySet().stream()
          .filter(entry -> filter.test(entry.getValue()))
          .map(entry -> new Member<>(entry.getKey(), entry.getValue()))
          .sorted(Comparator.comparingInt(member -> member.value().time()))
          .toList()
          .reversed();
    }

    private StoredIndex findWordIndex(ObjectSnapshot snapshot) {
      return snapshot.get(current.notes().definitions).findIndex(BY_WORD.getName());
    }
  }
}
