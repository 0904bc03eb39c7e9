package dev.tidemark.server;

import static dev.tidemark.protocol.GarbageOptions.FIRST_RETIRED_SET_OID;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.GarbageOptions;
import dev.tidemark.protocol.GarbageReport.Phase;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.CollectGarbage;
import dev.tidemark.protocol.Message.GarbageStatus;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.context.ServerSettings;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.ForwardingObjectStore;
import dev.tidemark.transport.tls.Role;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The primary checks each precondition of a collection, in each state of the data behind it. */
class CollectionGuardsTest {
  private static final long LIVE = 1;
  private static final long GARBAGE = 2;
  private static final long RECENTLY_UNLINKED = 3;
  private static final long FIRST_SWEPT = 10;
  private static final long LAST_SWEPT = 5000;
  private static final GarbageOptions NOW = GarbageOptions.DEFAULT.withSnapshotTid(Long.MAX_VALUE);
  private static final String ROOT_PICKLE = "\u0080\3cpersistent.mapping\nPersistentMapping\nq";
  private static final String HEADER = "\0TMZ12345678";

  private final Set<Long> damagedOids = new HashSet<>();
  private ScriptedServer server =
      new ScriptedServer(
          ServerSettings.DEFAULTS.heapBytes(),
          ServerSettings.DEFAULTS.changeTailBytes(),
          new ForwardingObjectStore(TestStores.openStore()) {
            @Override
            public Version load(long oid, long snapshotTid) {
              if (damagedOids.contains(oid)) {
                throw new DamagedRecordException("Object %s is damaged".formatted(oid));
              }
              return super.load(oid, snapshotTid);
            }

            @Override
            public long[] visitCurrentVersions(long[] oids, Consumer<Version> visitor) {
              return oids;
            }
          });
  private ScriptedServer.Client client = server.connect();
  private long runId;

  @BeforeEach
  void createObjects() {
    client.call(new AllocateOids(10_000, 0));
    client.commit(createWrite(0, "", LIVE), createWrite(LIVE, ""), createWrite(GARBAGE, ""));
  }

  @ParameterizedTest
  @CsvSource({
    "ABSENT, false", "UNMOUNTED, true", "MOUNTED, false",
    "COPYING, false", "DAMAGED, false", "LATER_VERSION, false"
  })
  void zodbDatabaseIsCollectedOnlyIfItsStatePermitsIt(String state, boolean isPermitted) {
    for (String root : new String[] {ROOT_PICKLE, HEADER + ROOT_PICKLE, ".zx", HEADER + ".zx"}) {
      client.commit(createWrite(0, root, LIVE));
      storeZodbState(state);

      assertThat(collect(NOW)).isInstanceOf(isPermitted ? GarbageStatus.class : Refused.class);

      assertThat(exists(GARBAGE)).isEqualTo(!isPermitted);
    }
    assertThat(collect(NOW.withZodbStateIgnored(true))).isInstanceOf(GarbageStatus.class);
    assertThat(exists(GARBAGE)).isFalse();
  }

  @Test
  void mountDuringTheMarkingStopsTheRun() {
    storeZodbState("UNMOUNTED");
    client.call(new CollectGarbage(1, NOW));
    storeZodbState("MOUNTED");

    assertThat(collect(NOW)).isInstanceOf(Refused.class);

    assertThat(exists(GARBAGE)).isTrue();
  }

  @Test
  void headerInADatabaseWithoutZodbIsOrdinaryData() {
    client.commit(createWrite(LIVE, HEADER + ROOT_PICKLE));

    assertThat(collect(NOW)).isInstanceOf(GarbageStatus.class);

    storeZodbState("UNMOUNTED");
    assertThat(((Refused) collect(NOW)).reason()).contains("imported ZODB record");
  }

  @Test
  void runThatIsAbandonedDuringAShortMarkingDeletesNothing() {
    client.call(new CollectGarbage(1, NOW));

    server.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(exists(GARBAGE)).isTrue();
  }

  @Test
  void snapshotBeforeTheRetainedHistoryIsRefused() {
    long snapshotTid = client.commit(createWrite(0, "", LIVE, GARBAGE));
    client.commit(createWrite(0, "", LIVE));
    server.scheduler.runFor(Duration.ofMinutes(1));
    server.new Client(new Message.Hello("operator", null), Role.ADMIN)
        .call(new Message.TrimHistory(server.core.getState().getLastTid()));
    assertThat(server.core.getState().getHorizonTid()).isGreaterThan(snapshotTid);

    assertThat(collect(NOW.withSnapshotTid(snapshotTid))).isInstanceOf(Refused.class);

    assertThat(exists(GARBAGE)).isTrue();
    collect(GarbageOptions.createForPack(snapshotTid, false));
    assertThat(exists(GARBAGE)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {FIRST_RETIRED_SET_OID, FIRST_RETIRED_SET_OID + 1})
  void damagedRetiredSetKeepsItsGuardUntilANewMarkingEnds(long damagedOid) {
    interruptSweep();
    // The second damage makes the new marking fail.
    damagedOids.addAll(Set.of(damagedOid, LIVE));
    server = server.createRestarted();
    client = server.connect();
    server.scheduler.runFor(Duration.ofSeconds(25));

    assertThat(((Refused) client.call(client.createLink(true, 0, LAST_SWEPT))).code())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(((Refused) collect(NOW)).reason()).contains("Object 1 is damaged");
    assertThat(client.call(client.createCommit(createWrite(LIVE, "")))).isInstanceOf(Saved.class);

    damagedOids.remove(LIVE);
    server.scheduler.runFor(Duration.ofSeconds(15));
    assertThat(LongStream.of(LAST_SWEPT, FIRST_RETIRED_SET_OID, FIRST_RETIRED_SET_OID + 1))
        .noneMatch(this::exists);
    assertThat(client.call(client.createLink(true, 0, RECENTLY_UNLINKED)))
        .isInstanceOf(Saved.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runOverBlobsKeepsEveryOtherObject(boolean isRetiredSetDamaged) {
    byte[] chunk = Envelope.encode(ObjectKind.BLOB_CHUNK, new byte[1], new long[0], true);
    client.commit(
        LongStream.rangeClosed(FIRST_SWEPT, LAST_SWEPT + 1)
            .mapToObj(oid -> new Write(oid, Write.CREATE, chunk))
            .toArray(Write[]::new));
    client.commit(
        new Write(LIVE, Write.BLIND, Envelope.encode(new byte[1], new long[0], false)),
        createWrite(GARBAGE, "", LAST_SWEPT + 1));
    server.setCommitting(false);
    CollectGarbage request =
        new CollectGarbage(1, GarbageOptions.createForPack(Long.MAX_VALUE, true));
    client.call(request);
    client.call(request);
    server.commitUntil(() -> !exists(FIRST_SWEPT));
    assertThat(exists(LAST_SWEPT)).isTrue();
    if (isRetiredSetDamaged) {
      damagedOids.add(FIRST_RETIRED_SET_OID);
    }

    server = server.createRestarted();
    server.scheduler.runFor(Duration.ofSeconds(25));

    assertThat(LongStream.of(LAST_SWEPT, FIRST_RETIRED_SET_OID, GarbageOptions.END_RETIRED_SET_OID))
        .noneMatch(this::exists);
    assertThat(LongStream.of(LIVE, GARBAGE, LAST_SWEPT + 1)).allMatch(this::exists);
  }

  /** Leaves {@link #LAST_SWEPT} with a deleted target. The run keeps {@link #RECENTLY_UNLINKED}. */
  private void interruptSweep() {
    client.commit(
        LongStream.rangeClosed(FIRST_SWEPT, LAST_SWEPT)
            .mapToObj(oid -> createWrite(oid, "", FIRST_SWEPT))
            .toArray(Write[]::new));
    long snapshotTid =
        client.commit(
            createWrite(0, "", LIVE, RECENTLY_UNLINKED), createWrite(RECENTLY_UNLINKED, ""));
    client.commit(createWrite(0, "", LIVE));
    server.setCommitting(false);
    CollectGarbage request = new CollectGarbage(1, NOW.withSnapshotTid(snapshotTid));
    client.call(request);
    client.call(request);
    server.commitUntil(() -> !exists(FIRST_SWEPT));
    assertThat(exists(LAST_SWEPT)).isTrue();
  }

  private void storeZodbState(String state) {
    byte[] data = new byte[36];
    data[0] = (byte) (state.equals("LATER_VERSION") ? 2 : 1);
    data[1] = (byte) (state.equals("COPYING") ? 1 : 0);
    data[35] = (byte) (state.equals("MOUNTED") ? 1 : 0);
    if (!state.equals("ABSENT")) {
      client.commit(createWrite(Limits.CLIENT_STATE_OID, new String(data, ISO_8859_1)));
    }
    if (state.equals("DAMAGED")) {
      damagedOids.add(Limits.CLIENT_STATE_OID);
    }
  }

  private Message collect(GarbageOptions options) {
    CollectGarbage request = new CollectGarbage(100 + runId++, options);
    for (int requestCount = 0; requestCount < 10; requestCount++) {
      Message reply = client.call(request);
      if (!(reply instanceof GarbageStatus status) || status.report().phase() == Phase.DONE) {
        return reply;
      }
      server.scheduler.runFor(Duration.ofMillis(100));
    }
    throw new AssertionError("The run did not end");
  }

  private boolean exists(long oid) {
    return server.store.getCurrentTid(oid) > 0;
  }

  private static Write createWrite(long oid, String data, long... targetOids) {
    return new Write(
        oid, Write.BLIND, Envelope.encode(data.getBytes(ISO_8859_1), targetOids, true));
  }
}
