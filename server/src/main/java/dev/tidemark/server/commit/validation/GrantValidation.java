package dev.tidemark.server.commit.validation;

import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.ReservedLabels;
import dev.tidemark.protocol.TypedData;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.access.AccessPolicy.Grant;
import dev.tidemark.server.access.AccessPolicy.GrantedCollection;
import dev.tidemark.server.access.AccessPolicyCache;
import dev.tidemark.server.access.AccessPolicyCache.StoredPolicy;
import dev.tidemark.server.commit.lock.MapFootprint;
import dev.tidemark.storage.StoreReader;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restricted writer to the members and maps of its collections (journal/access-rights.md).
 *
 * <p>A member is a protected object whose first reference is its collection's definitions, and
 * those refer to every map of the collection. The stored versions decide, not the vote's claims. No
 * grant covers the definitions, so a writer cannot extend its own rights. Scans and feeds select
 * objects by the type in their header, so the grant also limits that type.
 */
public final class GrantValidation {
  /** {@code typeName} is null if the member is no typed object. */
  private record Member(GrantedCollection collection, @Nullable String typeName) {
    /** A member may keep the type that another writer gave its {@code stored} version. */
    boolean isAdmitted(@Nullable Member stored) {
      Set<String> grantedNames = collection.typeNames();
      return grantedNames == null
          || (typeName != null && (grantedNames.contains(typeName) || equals(stored)));
    }
  }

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

  /** Returns the present grant of the writer of {@code vote}. It reads no disk. */
  public static Grant resolveGrant(Vote vote, AccessPolicyCache policies) {
    return policies.getStoredPolicy().resolveGrant(vote.writer(), vote.writerKeyId());
  }

  /** Returns whether {@link #findRefusal} could refuse {@code vote}. It reads no disk. */
  static boolean isNeeded(Vote vote, AccessPolicyCache policies) {
    return !resolveGrant(vote, policies).unrestricted() || hasPrimaryLabel(vote);
  }

  /** Returns the refusal of a vote that holds its locks, or null. It may block. */
  static @Nullable Refused findRefusal(
      Footprint footprint, ValidationContext context, ReplacedVersions versions) {
    Vote vote = footprint.vote();
    StoredPolicy policy = context.accessPolicies().getStoredPolicy();
    Grant grant = policy.resolveGrant(vote.writer(), vote.writerKeyId());
    if (hasPrimaryLabel(vote)) {
      return new Refused(
          ErrorCode.PERMISSION_DENIED,
          "The label '%s' is reserved for the primary's own commits".formatted(vote.label()));
    }
    if (grant.unrestricted()) {
      return null;
    }
    Refused refusal = policy.findWriterRefusal(vote.writer(), vote.writerKeyId());
    return refusal != null
        ? refusal
        : new GrantValidation(footprint, grant, versions, context.state().get().getLastTid())
            .findForbiddenWrite();
  }

  /** Returns whether {@code grant} covers the map with the root {@code rootOid}. It may block. */
  public static boolean isMapGranted(Grant grant, long rootOid, ValidationContext context) {
    ReplacedVersions versions = new ReplacedVersions(context.store(), ReplacedVersions.UNLIMITED);
    return grant.unrestricted()
        || listGrantedMapOids(grant, versions, context.state().get().getLastTid())
            .contains(rootOid);
  }

  private static boolean hasPrimaryLabel(Vote vote) {
    return !vote.writer().isEmpty() && ReservedLabels.isPrimaryLabel(vote.label());
  }

  private @Nullable Refused findForbiddenWrite() {
    if (ReservedLabels.isMaintenanceLabel(footprint.vote().label())) {
      return createRefusal("has the reserved label '%s'".formatted(footprint.vote().label()));
    }
    for (Write write : footprint.objectWrites()) {
      long oid = write.oid();
      long currentTid = store.getCurrentTid(oid);
      if (currentTid < 0) {
        return createRefusal("restores the deleted object " + oid);
      }
      boolean isReserved = oid >= Limits.END_CLIENT_OID || grant.containsCollection(oid);
      Member stored =
          isReserved || currentTid == 0
              ? null
              : findMember(versions.loadVersion(oid, lastTid).envelope());
      if (isReserved || (currentTid > 0 && stored == null)) {
        return createRefusal("changes object " + oid + ", which is no such member");
      }
      if (currentTid == 0 || write.envelope() != null) {
        Member written = findMember(write.envelope());
        if (written == null) {
          return createRefusal("writes object " + oid + " outside those collections");
        }
        if (!written.isAdmitted(stored)) {
          return createTypeRefusal(oid, written);
        }
      }
    }
    LongSet grantedMapOids = listGrantedMapOids(grant, versions, lastTid);
    for (MapFootprint map : footprint.maps()) {
      if (!map.write().isReadOnly() && !grantedMapOids.contains(map.rootOid())) {
        return createRefusal("changes the map or counter " + map.rootOid());
      }
    }
    return null;
  }

  /** Returns null unless {@code envelope} is a member of a granted collection. */
  private @Nullable Member findMember(byte @Nullable [] envelope) {
    if (envelope == null || Envelope.getKind(envelope) != ObjectKind.PROTECTED) {
      return null;
    }
    byte[] expanded = Compression.expand(envelope);
    GrantedCollection collection =
        grant
            .findCollection(Envelope.streamReferencedOids(expanded).findFirst().orElse(-1))
            .orElse(null);
    return collection == null
        ? null
        : new Member(
            collection, TypedData.findTypeName(Envelope.viewData(ByteBuffer.wrap(expanded))));
  }

  private Refused createTypeRefusal(long oid, Member member) {
    return new Refused(
        ErrorCode.PERMISSION_DENIED,
        "The certificate '%s' may not give object %s of the collection %s the type %s. An operator can add that type with 'tidemark access grant --type'"
            .formatted(
                footprint.vote().writer(),
                oid,
                member.collection().name(),
                Objects.requireNonNullElse(member.typeName(), "(bytes)")));
  }

  private static LongSet listGrantedMapOids(Grant grant, ReplacedVersions versions, long lastTid) {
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
