package dev.tidemark.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.AddedReferences;
import dev.tidemark.protocol.Compression;
import dev.tidemark.protocol.Envelope;
import dev.tidemark.protocol.ErrorCode;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.Finish;
import dev.tidemark.protocol.Message.Goodbye;
import dev.tidemark.protocol.Message.Hello;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.StoreAccessPolicy;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Message.Voted;
import dev.tidemark.protocol.Message.Welcome;
import dev.tidemark.protocol.ObjectKind;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.access.AccessPolicy;
import dev.tidemark.server.access.AccessPolicy.Grant;
import dev.tidemark.server.access.AccessPolicy.GrantedCollection;
import dev.tidemark.transport.tls.Role;
import dev.tidemark.tree.MapChanges;
import dev.tidemark.tree.NodeCodec;
import dev.tidemark.tree.NodeLimits;
import dev.tidemark.tree.TreeNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The core checks the access policy itself, without the TLS handshake and its monitor. */
class AccessCheckTest {
  private static final String NAME = "importer";
  private static final String KEY_ID = "key";
  private static final long OID = 1;

  private ScriptedServer server = new ScriptedServer();

  @BeforeEach
  void allocateOids() {
    server.connect().call(new AllocateOids(100, 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedServerWelcomesNoRevokedCertificate(boolean byKey) {
    storePolicy(createRevocation(byKey));
    server = server.createRestarted();

    assertThat(connectClient().received).hasExactlyElementsOfTypes(Goodbye.class);
  }

  @Test
  void revocationThatIsAppliedDuringTheHandshakePreventsTheWelcome() {
    server.setCommitting(false);
    server.connectStandby().submit(createUpdate(createRevocation(true), ""));
    ScriptedServer.Client client = connectClient();
    server.setCommitting(true);

    assertThat(client.received).noneMatch(Welcome.class::isInstance);
    assertThat(client.received).last().isInstanceOf(Goodbye.class);
  }

  @Test
  void openSessionEndsAtItsFirstRequestAfterTheRevocation() {
    ScriptedServer.Client client = connectClient();
    storePolicy(createRevocation(true));

    assertThat(client.call(client.createCommit(createWrite()))).isNull();
    assertThat(server.store.getCurrentTid(OID)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void primaryRefusesWhatAnOutdatedStandbyForwards(boolean byKey) {
    storePolicy(createRevocation(byKey));
    ScriptedServer.Client standby = server.connectStandby();
    Vote vote = server.connect().createCommit(createWrite()).withWriter(NAME, KEY_ID);

    assertRefusal(standby.call(vote), ErrorCode.PERMISSION_DENIED);
    if (!byKey) {
      assertRefusal(
          standby.call(createUpdate(AccessPolicy.EMPTY, NAME)), ErrorCode.PERMISSION_DENIED);
    }
  }

  @Test
  void claimOfOidsSeesAWithdrawalThatIsNotAppliedYet() {
    ScriptedServer.Client client = connectClient();
    server.setCommitting(false);
    server.connectStandby().submit(createUpdate(AccessPolicy.EMPTY.withOthersReadOnly(true), ""));
    long requestId = client.submit(new AllocateOids(0, 5000));
    server.setCommitting(true);

    assertRefusal(client.getReply(requestId), ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void grantedVoteFinishesOnlyWhileItsWriterHasTheRight() {
    ScriptedServer.Client client = connectClient();
    Vote kept = client.createVote(false, 0, new long[0], createWrite());
    assertThat(client.call(kept)).isInstanceOf(Voted.class);
    storePolicy(AccessPolicy.EMPTY.withGrant("another", Grant.NOTHING));
    Saved saved = (Saved) client.call(new Finish(kept.commitId(), 0));

    Vote withdrawn = client.createVote(false, 0, new long[0], createWrite());
    assertThat(client.call(withdrawn)).isInstanceOf(Voted.class);
    storePolicy(AccessPolicy.EMPTY.withGrant(NAME, Grant.NOTHING));

    assertRefusal(client.call(new Finish(withdrawn.commitId(), 0)), ErrorCode.VOTE_EXPIRED);
    assertThat(server.store.getCurrentTid(OID)).isEqualTo(saved.tid());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deniedVoteStartsNoHandoverAndDelaysNoOther(boolean hasOtherCollection) {
    ScriptedServer.Client owner = server.connect();
    owner.commit(
        new Write(
            OID,
            Write.CREATE,
            Envelope.encode(NodeCodec.encode(TreeNode.EMPTY), AddedReferences.NONE)));
    Grant grant =
        hasOtherCollection
            ? new Grant(false, List.of(new GrantedCollection("other", 50, null)))
            : Grant.NOTHING;
    storePolicy(AccessPolicy.EMPTY.withGrant(NAME, grant));
    ScriptedServer.Client denied = connectClient();

    long deniedId = denied.deliver(denied.createCommit(createMapWrite(true)));
    long ownerId = owner.submit(owner.createCommit(createMapWrite(false)));

    assertRefusal(denied.getReply(deniedId), ErrorCode.PERMISSION_DENIED);
    assertThat(owner.getReply(ownerId)).isInstanceOf(Saved.class);
    assertThat(server.store.getCurrentKind(OID)).isEqualTo(ObjectKind.ROOT);
  }

  private ScriptedServer.Client connectClient() {
    return server.new Client(new Hello("test", null), Role.WRITE, NAME, KEY_ID);
  }

  private void storePolicy(AccessPolicy policy) {
    assertThat(server.connectStandby().call(createUpdate(policy, ""))).isInstanceOf(Saved.class);
  }

  private static StoreAccessPolicy createUpdate(AccessPolicy policy, String writer) {
    return new StoreAccessPolicy(StoreAccessPolicy.ANY_TID, policy.encode(), writer);
  }

  private static AccessPolicy createRevocation(boolean byKey) {
    return byKey
        ? AccessPolicy.EMPTY.withRevokedKey(KEY_ID, NAME, true)
        : AccessPolicy.EMPTY.withRevokedName(NAME, true);
  }

  private static Write createWrite() {
    return ScriptedServer.write(OID, Write.BLIND);
  }

  private static Write createMapWrite(boolean uncached) {
    MapChanges changes = new MapChanges(NodeLimits.MIN_NODE_BYTES);
    changes.remove(new byte[1]);
    ObjectKind kind = uncached ? ObjectKind.UNCACHED_MAP_WRITE : ObjectKind.MAP_WRITE;
    byte[] envelope = Envelope.encode(kind, changes.createWrite(false).encode(), new long[0], true);
    return new Write(OID, Write.BLIND, Compression.compress(envelope));
  }

  private static void assertRefusal(Message reply, ErrorCode expectedCode) {
    assertThat(reply)
        .isInstanceOfSatisfying(
            Refused.class, refusal -> assertThat(refusal.code()).isEqualTo(expectedCode));
  }
}
