package dev.tidemark.server;

import static dev.tidemark.server.ScriptedServer.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.protocol.Version;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.ScriptedServer.Client;
import dev.tidemark.storage.ForwardingObjectStore;
import dev.tidemark.storage.VersionPart;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An object above a frame is read in parts, as its client takes them. */
class LargeLoadTest {
  private static final int OBJECT_BYTES = 30 << 20;

  private final Store store = new Store();
  private final ScriptedServer server = new ScriptedServer(256 << 20, 64 << 10, store);
  private final Client writer = server.connect();
  private final byte[] envelope = createEnvelope();

  @BeforeEach
  void commitObjects() {
    writer.call(new AllocateOids(1, 10));
    writer.commit(new Write(1, Write.CREATE, envelope), write(2, Write.CREATE));
    store.wholeLoadCount = 0;
  }

  @Test
  void objectAboveTheWindowsIsNeverReadWhole() {
    Client reader = server.connect();

    assertThat(getEnvelope(reader.call(new Load(reader.watermark, new long[] {1}))))
        .isEqualTo(envelope);
    assertThat(store.wholeLoadCount).isZero();
    assertThat(reader.maxPartBytes).isBetween(1, 256 << 10);
  }

  @Test
  void stalledReadersHoldNoReadMemoryAndDelayNobody() {
    List<Client> stalledReaders = Stream.generate(server::connect).limit(8).toList();
    for (Client stalled : stalledReaders) {
      store.onPart = () -> stalled.setWritable(false);
      stalled.submit(new Load(stalled.watermark, new long[] {1}));
    }
    store.onPart = () -> {};
    assertThat(server.core.getReadBytesInFlight()).isZero();

    assertThat(getEnvelope(writer.call(new Load(writer.watermark, new long[] {1}))))
        .isEqualTo(envelope);
    stalledReaders.getFirst().setWritable(true);
    assertThat(getEnvelope(stalledReaders.getFirst().received.getLast())).isEqualTo(envelope);
  }

  @Test
  void smallLoadPassesTheSameClientsLargeOne() {
    Client reader = server.connect();
    reader.deliver(new Load(reader.watermark, new long[] {1}));
    reader.submit(new Load(reader.watermark, new long[] {2}));

    assertThat(reader.received)
        .filteredOn(Loaded.class::isInstance)
        .extracting(reply -> ((Loaded) reply).versions().getFirst().oid())
        .containsExactly(2L, 1L);
  }

  @Test
  void damagedPartCancelsTheTransferAndTheWholeLoadRepairsIt() {
    store.damagedOffset = 1 << 20;
    Client reader = server.connect();

    assertThat(getEnvelope(reader.call(new Load(reader.watermark, new long[] {1}))))
        .isEqualTo(envelope);
    assertThat(reader.received).filteredOn(Loaded.class::isInstance).hasSize(1);
    assertThat(reader.cancelledTransferCount).isOne();
  }

  @Test
  void wholeLoadsOfOneConnectionWaitUntilItsEarlierRepliesCanLeave() {
    long[] oids = LongStream.rangeClosed(3, 10).toArray();
    for (long oid : oids) {
      writer.commit(new Write(oid, Write.CREATE, Envelope.encode(new byte[1 << 20], new long[0])));
    }
    Client reader = server.connect();
    store.hasParts = false;
    store.wholeLoadCount = 0;
    store.onWholeLoad = () -> reader.setWritable(false);

    reader.submit(new Load(reader.watermark, oids));
    assertThat(store.wholeLoadCount).isOne();

    store.onWholeLoad = () -> {};
    reader.setWritable(true);
    assertThat(reader.received).filteredOn(Loaded.class::isInstance).hasSize(oids.length);
  }

  private static byte[] createEnvelope() {
    byte[] data = new byte[OBJECT_BYTES];
    new SplittableRandom(1).nextBytes(data);
    return Envelope.encode(data, new long[0]);
  }

  private static byte[] getEnvelope(Message reply) {
    return ((Loaded) reply).versions().getFirst().envelope();
  }

  /** Holds nothing resident, like a store on disk. */
  private static final class Store extends ForwardingObjectStore {
    int wholeLoadCount;
    int damagedOffset = -1;
    boolean hasParts = true;
    Runnable onPart = () -> {};
    Runnable onWholeLoad = () -> {};

    Store() {
      super(TestStores.openStore());
    }

    @Override
    public Version loadIfResident(long oid, long snapshotTid) {
      return null;
    }

    @Override
    public long estimateLoadBytes(long oid, long snapshotTid) {
      byte[] envelope = store.load(oid, snapshotTid).envelope();
      return envelope == null ? 0 : envelope.length;
    }

    @Override
    public Version load(long oid, long snapshotTid) {
      wholeLoadCount++;
      onWholeLoad.run();
      return store.load(oid, snapshotTid);
    }

    @Override
    public VersionPart loadPart(long oid, long snapshotTid, int offset, int maxBytes) {
      onPart.run();
      VersionPart part = store.loadPart(oid, snapshotTid, offset, maxBytes);
      if (offset == damagedOffset) {
        part.bytes()[0] ^= 1;
      }
      return hasParts ? part : null;
    }
  }
}
