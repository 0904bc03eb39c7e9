package dev.tidemark.client.session;

import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.Version;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Installs versions that the client did not name in a request (I7). Confined to the session's
 * scheduler.
 *
 * <p>No pending fill covers them, so an invalidation that overtook the reply was noted nowhere. The
 * reply therefore names {@code publishedTid}, which the server read before any of its objects: an
 * open range is true up to that TID. The invalidations after it are either still to come, or were
 * applied already and must be searched.
 */
public final class UnnamedVersions {
  private UnnamedVersions() {}

  /** Returns {@code versions} as they are cached: verified, and with sound ranges. */
  public static List<Version> install(
      Session session, Link link, long publishedTid, List<Version> versions) {
    List<Version> accepted = accept(session, publishedTid, versions);
    // Before its first pong, a connection's history may still turn out to be another.
    if (link.equals(session.getServingLink())) {
      for (Version version : accepted) {
        if (version.isCacheable() && !isCached(session, version)) {
          session.cache.install(version);
        }
      }
    }
    return accepted;
  }

  /** Like {@link #install}, for a transaction that bypasses the cache. */
  public static List<Version> accept(Session session, long publishedTid, List<Version> versions) {
    LongPredicate mayHaveChanged = findChanges(session.watermark, publishedTid, versions);
    List<Version> accepted = new ArrayList<>(versions.size());
    for (Version version : versions) {
      byte[] envelope = version.envelope();
      if (version.startTid() >= version.endTid()
          || (envelope != null && !Envelope.isIntact(envelope))) {
        throw new ProtocolViolation(
            String.format("object %s failed its checksum, or has an empty range", version.oid()));
      }
      long endTid = version.endTid();
      if (endTid == Version.OPEN
          && (!version.isCacheable() || mayHaveChanged.test(version.oid()))) {
        endTid = Math.max(publishedTid, version.startTid()) + 1;
        session.counters.crossedReplies.increment();
      }
      accepted.add(
          new Version(
              version.oid(),
              version.startTid(),
              endTid,
              envelope == null ? null : session.cache.convertEnvelope(version.oid(), envelope)));
    }
    return accepted;
  }

  private static boolean isCached(Session session, Version version) {
    long tid = Math.min(session.watermark.getTid(), version.endTid() - 1);
    return tid >= version.startTid() && session.cache.contains(version.oid(), tid);
  }

  /** Selects the objects that an invalidation in {@code (publishedTid, watermark]} may name. */
  private static LongPredicate findChanges(
      Watermark watermark, long publishedTid, List<Version> versions) {
    if (watermark.getTid() <= publishedTid) {
      return _ -> false;
    }
    if (!watermark.recent.coversRange(publishedTid, watermark.getTid())) {
      return _ -> true;
    }
    LongSet oids = new LongOpenHashSet(versions.size());
    versions.forEach(version -> oids.add(version.oid()));
    return watermark.recent.findChanges(publishedTid, oids::contains)::containsKey;
  }
}
