package dev.tidemark.server.access;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.protocol.AddedReferences;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.server.command.Json;
import dev.tidemark.transport.tls.Revocations;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who may write what, and which certificates are revoked. It is stored as JSON in the object {@link
 * dev.tidemark.protocol.Limits#ACCESS_POLICY_OID}. A name is a certificate's common name.
 *
 * @param othersReadOnly whether a name without a grant may write nothing, instead of everything
 * @param revokedKeys the certificate's name for each revoked {@link
 *     dev.tidemark.transport.tls.Revocations#computeKeyId key ID}
 */
public record AccessPolicy(
    int version,
    boolean othersReadOnly,
    Map<String, Grant> grants,
    Set<String> revokedNames,
    Map<String, String> revokedKeys) {
  private static final int VERSION = 1;

  public static final AccessPolicy EMPTY =
      new AccessPolicy(VERSION, false, Map.of(), Set.of(), Map.of());

  /**
   * The right to write members of one collection.
   *
   * @param name only for display
   * @param oid that of the collection's definitions
   * @param typeNames the stored names of the types that the writer may give a member. It is null in
   *     a grant of release 0.4, which admits any type
   */
  @JsonInclude(JsonInclude.Include.NON_NULL) // A policy of 0.4 must not grow beyond its limit.
  public record GrantedCollection(String name, long oid, @Nullable Set<String> typeNames) {
    public GrantedCollection {
      typeNames = typeNames == null ? null : Collections.unmodifiableSet(new TreeSet<>(typeNames));
    }

    public GrantedCollection withName(String newName) {
      return new GrantedCollection(newName, oid, typeNames);
    }

    private boolean includesTypes(GrantedCollection other) {
      return typeNames == null
          || (other.typeNames != null && typeNames.containsAll(other.typeNames));
    }

    private GrantedCollection intersectTypes(GrantedCollection other) {
      if (typeNames == null || other.typeNames == null) {
        return typeNames == null ? other.withName(name) : this;
      }
      Set<String> sharedNames = new TreeSet<>(typeNames);
      sharedNames.retainAll(other.typeNames);
      return new GrantedCollection(name, oid, sharedNames);
    }
  }

  /** What one name may write: everything, or the members of {@code collections}. */
  public record Grant(boolean unrestricted, List<GrantedCollection> collections) {
    public static final Grant EVERYTHING = new Grant(true, List.of());
    public static final Grant NOTHING = new Grant(false, List.of());

    public Grant {
      collections = List.copyOf(collections);
    }

    /** Returns whether this grant permits every write that {@code other} permits. */
    public boolean includesGrant(Grant other) {
      return unrestricted
          || (!other.unrestricted && other.collections.stream().allMatch(this::includesCollection));
    }

    /** Returns the writes that both grants permit. */
    public Grant intersectGrant(Grant other) {
      if (unrestricted || other.unrestricted) {
        return unrestricted ? other : this;
      }
      return new Grant(
          false,
          collections.stream()
              .flatMap(each -> other.findCollection(each.oid()).map(each::intersectTypes).stream())
              .toList());
    }

    public boolean containsCollection(long oid) {
      return findCollection(oid).isPresent();
    }

    public Optional<GrantedCollection> findCollection(long oid) {
      return collections.stream().filter(collection -> collection.oid() == oid).findFirst();
    }

    private boolean includesCollection(GrantedCollection other) {
      return findCollection(other.oid()).filter(own -> own.includesTypes(other)).isPresent();
    }

    private Grant mapCollections(UnaryOperator<GrantedCollection> mapping) {
      return new Grant(unrestricted, collections.stream().map(mapping).toList());
    }

    private Grant inheritTypes(Grant previous) {
      return mapCollections(
          each ->
              each.typeNames() == null ? previous.findCollection(each.oid()).orElse(each) : each);
    }
  }

  public AccessPolicy {
    if (version != VERSION) {
      throw new IllegalArgumentException(
          "The access policy has version %s; this release reads %s".formatted(version, VERSION));
    }
    grants = new TreeMap<>(grants);
    revokedNames = new TreeSet<>(revokedNames);
    revokedKeys = new TreeMap<>(revokedKeys);
  }

  /** Decodes the data of the policy's object, which is null if that is absent. */
  public static AccessPolicy decode(byte @Nullable [] data) {
    return data == null ? EMPTY : Json.decode(data, AccessPolicy.class);
  }

  /** Decodes the envelope of the policy's object, which is null if that is absent. */
  public static AccessPolicy decodeEnvelope(byte @Nullable [] envelope) {
    return decode(envelope == null ? null : Envelope.getData(Compression.expand(envelope)));
  }

  public byte[] encodeEnvelope() {
    return Envelope.encode(encode(), AddedReferences.NONE, /* complete= */ true);
  }

  public byte[] encode() {
    return Json.encode(this);
  }

  /** The empty name is that of the primary's own commits, and of every client without TLS. */
  public Grant resolveGrant(String name) {
    return grants.getOrDefault(
        name, othersReadOnly && !name.isEmpty() ? Grant.NOTHING : Grant.EVERYTHING);
  }

  public boolean isRevoked(String name, String keyId) {
    return revokedNames.contains(name) || revokedKeys.containsKey(keyId);
  }

  public Revocations listRevocations() {
    return new Revocations(revokedNames, revokedKeys.keySet());
  }

  /** Removes the grant of {@code name} if {@code grant} is null. */
  public AccessPolicy withGrant(String name, @Nullable Grant grant) {
    return copyAndChange(copy -> copy.grants.compute(name, (_, _) -> grant));
  }

  /** Returns the policy that permits only what both this one and {@code other} permit. */
  public AccessPolicy intersectPolicy(AccessPolicy other) {
    AccessPolicy result =
        addRevocations(other).withOthersReadOnly(othersReadOnly || other.othersReadOnly);
    Stream.concat(grants.keySet().stream(), other.grants.keySet().stream())
        .forEach(
            name ->
                result.grants.put(
                    name, resolveGrant(name).intersectGrant(other.resolveGrant(name))));
    return result;
  }

  public AccessPolicy addRevocations(AccessPolicy other) {
    return copyAndChange(
        copy -> {
          copy.revokedNames.addAll(other.revokedNames);
          copy.revokedKeys.putAll(other.revokedKeys);
        });
  }

  public AccessPolicy mapCollections(UnaryOperator<GrantedCollection> mapping) {
    return copyAndChange(
        copy -> copy.grants.replaceAll((_, grant) -> grant.mapCollections(mapping)));
  }

  /** Keeps the types of {@code previous} where this policy has none: commands of 0.4 drop them. */
  public AccessPolicy inheritTypes(AccessPolicy previous) {
    return copyAndChange(
        copy ->
            copy.grants.replaceAll(
                (name, grant) -> grant.inheritTypes(previous.resolveGrant(name))));
  }

  public AccessPolicy withOthersReadOnly(boolean readOnly) {
    return new AccessPolicy(version, readOnly, grants, revokedNames, revokedKeys);
  }

  public AccessPolicy withRevokedName(String name, boolean revoked) {
    return copyAndChange(
        copy -> {
          if (revoked) {
            copy.revokedNames.add(name);
          } else {
            copy.revokedNames.remove(name);
          }
        });
  }

  public AccessPolicy withRevokedKey(String keyId, String name, boolean revoked) {
    return copyAndChange(copy -> copy.revokedKeys.compute(keyId, (_, _) -> revoked ? name : null));
  }

  private AccessPolicy copyAndChange(Consumer<AccessPolicy> change) {
    AccessPolicy copy = withOthersReadOnly(othersReadOnly);
    change.accept(copy);
    return copy;
  }
}
