package dev.tidemark.protocol.wire;

import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.ClusterIdentity.Ancestor;
import dev.tidemark.protocol.Message.Identity;
import dev.tidemark.protocol.OidRange;
import dev.tidemark.protocol.RetiredServer;
import dev.tidemark.protocol.SiteNames;
import java.util.List;
import java.util.stream.Stream;

/** The fixed fields of an {@link Identity}, which is a message and also part of a welcome. */
final class IdentityCodec {
  private static final int ANCESTOR_BYTES = 48;
  private static final int MIN_RETIRED_SERVER_BYTES = 20;
  private static final int MAX_SERVER_ADDRESSES = 1024;

  private IdentityCodec() {}

  static void encode(Identity identity, FieldWriter out) {
    ClusterIdentity cluster = identity.cluster();
    out.putUuid(cluster.databaseId()).putUuid(cluster.clusterId());
    out.putInt(cluster.ancestors().size());
    for (Ancestor ancestor : cluster.ancestors()) {
      out.putUuid(ancestor.clusterId());
      out.putLong(ancestor.lastSharedTid()).putLong(ancestor.successorStartTid());
      out.putLong(ancestor.skippedOids().firstOid());
      out.putLong(ancestor.skippedOids().endOidExclusive());
    }
    out.putBoolean(identity.standalone()).putInt(identity.serverAddresses().size());
    identity.serverAddresses().forEach(out::putString);
    out.putInt(identity.retiredServers().size());
    identity
        .retiredServers()
        .forEach(server -> out.putUuid(server.clusterId()).putString(server.clientAddress()));
    out.putString(identity.senderSite());
  }

  static Identity decode(FieldReader in) {
    return new Identity(
        new ClusterIdentity(in.getUuid(), in.getUuid(), decodeAncestors(in)),
        in.getBoolean(),
        Stream.generate(in::getString)
            .limit(in.getCount(Integer.BYTES, MAX_SERVER_ADDRESSES))
            .toList(),
        Stream.generate(() -> new RetiredServer(in.getUuid(), in.getString()))
            .limit(in.getCount(MIN_RETIRED_SERVER_BYTES, MAX_SERVER_ADDRESSES))
            .toList(),
        decodeSite(in),
        Identity.NO_INDEX);
  }

  static String decodeSite(FieldReader in) {
    String site = in.getString();
    if (!SiteNames.isValidName(site)) {
      throw new MalformedFrameException("Invalid site name of " + site.length() + " characters");
    }
    return site;
  }

  private static List<Ancestor> decodeAncestors(FieldReader in) {
    return Stream.generate(
            () ->
                new Ancestor(
                    in.getUuid(),
                    in.getLong(),
                    in.getLong(),
                    new OidRange(in.getLong(), in.getLong())))
        .limit(in.getCount(ANCESTOR_BYTES, Integer.MAX_VALUE))
        .toList();
  }
}
