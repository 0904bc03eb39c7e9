package dev.tidemark.server.commit.validation;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.access.AccessPolicy;
import dev.tidemark.server.access.AccessPolicy.Grant;
import dev.tidemark.server.access.AccessPolicy.GrantedCollection;
import dev.tidemark.server.access.AccessPolicyCache;
import dev.tidemark.server.commit.lock.MapFootprint;
import dev.tidemark.storage.DamagedRecordException;
import dev.tidemark.storage.StoreReader;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restricted writer to the members and maps of its collections (journal/access-rights.md).
 *
 * <p>A member is a protected object whose first reference is its collection's definitions, and
 * those refer to every map of the collection. The stored versions decide, not the vote's claims. No
 * grant covers the definitions, so a writer cannot extend its own rights.
 */
final class GrantValidation {
  private final Footprint footprint;
  private final Grant grant;
  private final StoreReader store;
  private final ReplacedVersions versions;
  private final long lastTid;

  private GrantValidation(
      Footprint footprint, Grant grant, ReplacedVersions versions, long lastTid) {
    this.footprint = footprint;
    this.grant = grant;
    this.store = versions.store();
    this.versions = versions;
    this.lastTid = lastTid;
  }

  /** Returns whether {@link #findRefusal} could refuse {@code vote}. It reads no disk. */
  static boolean isNeeded(Vote vote, AccessPolicyCache policies) {
    if (vote.writer().isEmpty()) {
      return false;
    }
    AccessPolicy policy = policies.findCurrentPolicy();
    return policy == null || !policy.resolveGrant(vote.writer()).unrestricted();
  }

  /** Returns the refusal of a vote that holds its locks, or null. It may block. */
  static @Nullable Refused findRefusal(
      Footprint footprint, ValidationContext context, ReplacedVersions versions) {
    if (!isNeeded(footprint.vote(), context.accessPolicies())) {
      return null;
    }
    Grant grant;
    try {
      grant = context.accessPolicies().loadPolicy().resolveGrant(footprint.vote().writer());
    } catch (DamagedRecordException damage) {
      context.damagedRecordCount().increment();
      return new Refused(
          ErrorCode.DAMAGED_RECORD,
          "The access policy cannot be read. If no server has an intact copy, run 'tidemark access reset'. "
              + damage.getMessage());
    }
    return grant.unrestricted()
        ? null
        : new GrantValidation(footprint, grant, versions, context.state().get().getLastTid())
            .findForbiddenWrite();
  }

  private @Nullable Refused findForbiddenWrite() {
    for (Write write : footprint.objectWrites()) {
      long oid = write.oid();
      long currentTid = store.getCurrentTid(oid);
      if (currentTid < 0) {
        return createRefusal("restores the deleted object " + oid);
      }
      if (oid >= Limits.END_CLIENT_OID
          || grant.containsCollection(oid)
          || (currentTid > 0 && !isGrantedMember(versions.loadVersion(oid, lastTid).envelope()))) {
        return createRefusal("changes object " + oid + ", which is no such member");
      }
      if ((currentTid == 0 || write.envelope() != null) && !isGrantedMember(write.envelope())) {
        return createRefusal("writes object " + oid + " outside those collections");
      }
    }
    LongSet grantedMapOids = listGrantedMapOids();
    for (MapFootprint map : footprint.maps()) {
      if (!map.write().isReadOnly() && !grantedMapOids.contains(map.rootOid())) {
        return createRefusal("changes the map or counter " + map.rootOid());
      }
    }
    return null;
  }

  private boolean isGrantedMember(byte @Nullable [] envelope) {
    return envelope != null
        && Envelope.getKind(envelope) == ObjectKind.PROTECTED
        && Envelope.streamReferencedOids(Compression.expand(envelope))
            .limit(1)
            .anyMatch(grant::containsCollection);
  }

  private LongSet listGrantedMapOids() {
    LongSet oids = new LongOpenHashSet();
    for (GrantedCollection collection : grant.collections()) {
      byte[] definitions = versions.loadVersion(collection.oid(), lastTid).envelope();
      if (definitions != null && Envelope.getKind(definitions).isProtected()) {
        Envelope.streamReferencedOids(Compression.expand(definitions)).forEach(oids::add);
      }
    }
    return oids;
  }

  private Refused createRefusal(String action) {
    return new Refused(
        ErrorCode.PERMISSION_DENIED,
        "The certificate '%s' may write only members of the collections %s, but the commit %s. See 'tidemark access list'"
            .formatted(
                footprint.vote().writer(),
                grant.collections().stream().limit(10).map(GrantedCollection::name).toList(),
                action));
  }
}
