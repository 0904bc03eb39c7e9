package dev.tidemark.client.read;

import dev.tidemark.client.session.Link;
import dev.tidemark.client.session.Operation;
import dev.tidemark.client.session.PendingFills;
import dev.tidemark.client.session.ProtocolViolation;
import dev.tidemark.client.session.Session;
import dev.tidemark.client.session.UnnamedVersions;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.Fetched;
import dev.tidemark.protocol.Message.Load;
import dev.tidemark.protocol.Message.Loaded;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Version;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One {@link Load} on the wire, with the operations that wait for each of its OIDs. */
final class LoadRequest implements Link.ReplyHandler {
  private record Waiter(LoadOperation operation, int index, @Nullable Waiter next) {}

  private static final class LoadFill extends PendingFills.Fill {
    final LoadRequest request;
    @Nullable Waiter waiters;

    LoadFill(long oid, LoadRequest request) {
      super(oid);
      this.request = request;
    }
  }

  private final Session session;
  private final Link link;
  private final LoadOperation owner;
  private final long snapshotTid;
  private final List<LoadFill> fills = new ArrayList<>(1);

  private int answeredCount;

  LoadRequest(Session session, Link link, LoadOperation owner, long snapshotTid) {
    this.session = session;
    this.link = link;
    this.owner = owner;
    this.snapshotTid = snapshotTid;
  }

  /**
   * Makes the owner's element {@code index} wait for {@code oid}, in this request or an earlier
   * one.
   *
   * @param acrossSnapshots whether to join a request at another snapshot, whose answer probably
   *     covers this one
   */
  void addOrJoin(long oid, int index, boolean acrossSnapshots) {
    LoadFill target = null;
    for (var fill = link.fills.getNewest(oid); fill != null && target == null; fill = fill.next) {
      if (fill instanceof LoadFill load
          && (load.request.snapshotTid == snapshotTid
              || (acrossSnapshots && load.findEndTid(0) > snapshotTid))) {
        target = load;
      }
    }
    if (target == null) {
      target = new LoadFill(oid, this);
      fills.add(target);
      link.fills.register(target);
    }
    target.waiters = new Waiter(owner, index, target.waiters);
  }

  void send(boolean background) {
    if (!fills.isEmpty()) {
      long[] oids = new long[fills.size()];
      for (int index = 0; index < oids.length; index++) {
        oids[index] = fills.get(index).oid;
      }
      if (!owner.isPreload()) {
        session.counters.readRequests.increment();
      }
      link.reads.sendRequest(new Load(snapshotTid, oids), background, oids.length, this);
    }
  }

  @Override
  public boolean onReply(Message reply) {
    if (reply instanceof Loaded loaded) {
      for (Version version : loaded.versions()) {
        acceptVersion(version);
      }
      return answeredCount == fills.size();
    }
    if (reply instanceof Fetched predicted) {
      if (owner.isAdmittedToCache()) {
        UnnamedVersions.install(session, link, predicted.publishedTid(), predicted.versions());
      }
      return false;
    }
    if (!(reply instanceof Refused refused)) {
      throw new ProtocolViolation(reply);
    }
    // The refusal may concern the owner's snapshot or another OID, so the others ask again.
    Set<LoadOperation> others = abandonFills();
    others.remove(owner);
    owner.handleRefusal(refused);
    others.forEach(Operation::restart);
    return true;
  }

  @Override
  public void onLinkLost() {
    abandonFills().forEach(Operation::restart);
  }

  static void checkCoversSnapshot(Version version, long snapshotTid) {
    if (version.startTid() > snapshotTid || version.endTid() <= snapshotTid) {
      throw new ProtocolViolation(
          String.format(
              "version [%s, %s) of object %s does not cover snapshot %s",
              version.startTid(), version.endTid(), version.oid(), snapshotTid));
    }
  }

  private void acceptVersion(Version received) {
    LoadFill fill = findFill(received.oid());
    byte[] envelope = received.envelope();
    checkCoversSnapshot(received, snapshotTid);
    if (envelope != null && !Envelope.isIntact(envelope)) {
      throw new ProtocolViolation(String.format("object %s failed its checksum", fill.oid));
    }
    long invalidationTid = fill.findEndTid(received.startTid());
    if (invalidationTid < received.endTid()) {
      session.counters.crossedReplies.increment();
    }
    Version version =
        new Version(
            fill.oid,
            received.startTid(),
            received.isCacheable() ? Math.min(invalidationTid, received.endTid()) : snapshotTid + 1,
            envelope == null ? null : convertEnvelope(fill.oid, envelope));
    link.fills.unregister(fill);
    answeredCount++;
    Waiter waiters = fill.waiters;
    fill.waiters = null;
    for (Waiter waiter = waiters; waiter != null; waiter = waiter.next()) {
      if (waiter.operation().isAdmittedToCache() && version.isCacheable()) {
        session.cache.install(version);
        break;
      }
    }
    for (Waiter waiter = waiters; waiter != null; waiter = waiter.next()) {
      waiter.operation().acceptVersion(link, waiter.index(), version);
    }
  }

  /** A scan has many loads in flight; expanding them here, one at a time, bounds its memory. */
  private byte[] convertEnvelope(long oid, byte[] envelope) {
    if (owner.isAdmittedToCache()) {
      return session.cache.convertEnvelope(oid, envelope);
    }
    return owner.hasByteLimit() ? envelope : Compression.expand(envelope);
  }

  private LoadFill findFill(long oid) {
    for (var fill = link.fills.getNewest(oid); fill != null; fill = fill.next) {
      if (fill instanceof LoadFill load && load.request == this) {
        return load;
      }
    }
    throw new ProtocolViolation(String.format("object %s was not requested", oid));
  }

  /** Unregisters the unanswered fills, and returns the operations that waited for them. */
  private Set<LoadOperation> abandonFills() {
    Set<LoadOperation> operations = new LinkedHashSet<>();
    for (LoadFill fill : fills) {
      link.fills.unregister(fill);
      for (Waiter waiter = fill.waiters; waiter != null; waiter = waiter.next()) {
        operations.add(waiter.operation());
      }
    }
    return operations;
  }
}
