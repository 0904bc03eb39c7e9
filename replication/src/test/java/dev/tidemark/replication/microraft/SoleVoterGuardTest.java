package dev.tidemark.replication.microraft;

import static dev.tidemark.replication.LogCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.replication.LogCluster.Node;
import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.FaultyCluster.Backup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A founder returns with the disk that it had before its cluster grew to three voters. */
class SoleVoterGuardTest {
  @TempDir Path directory;
  private FaultyCluster cluster;
  private Node founder;
  private Backup soleVoterDisk;

  @BeforeEach
  void growCluster() throws IOException {
    cluster = new FaultyCluster(directory, 1);
    cluster.commit();
    founder = cluster.waitForLeader();
    cluster.stop(founder);
    soleVoterDisk = cluster.takeBackup(founder);
    founder.start(false);
    cluster.commit();
    List<Member> members = new ArrayList<>(List.of(founder.getMember()));
    while (members.size() < 3) {
      members.add(cluster.addNode(true).getMember());
      cluster.waitForLeader().getLog().changeMembers(members).join();
    }
    cluster.commit();
    cluster.waitUntilCaughtUp();
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void markerOrRecordAloneKeepsAnIsolatedFounderFromLeading(boolean rebooted) throws IOException {
    rollBackFounder(soleVoterDisk);
    if (rebooted) {
      cluster.clearMarker(founder);
    } else {
      cluster.deleteMembershipRecord(founder);
    }
    cluster.partition(List.of(founder));
    founder.start(false);
    // The first start deletes the marker, so the second must remember its verdict.
    founder.stop();
    founder.start(false);

    assertFounderDoesNotLead();
    cluster.commit();
    cluster.partition(List.of());
    assertFounderRejoins();
  }

  @Test
  void copyFromBeforeTheFirstStartCreatesNoSecondCluster() throws IOException {
    rollBackFounder(FaultyCluster.EMPTY_DISK);
    cluster.clearMarker(founder);
    cluster.partition(List.of(founder));
    founder.start(true);

    assertFounderDoesNotLead();
    cluster.partition(List.of());
    assertFounderRejoins();
  }

  @Test
  void otherMembersAloneKeepTheFounderFromLeading() throws IOException {
    rollBackWholeMachine();
    cluster.commit();
    founder.start(false);

    assertFounderRejoins();
  }

  @Test
  void voterWithoutMajorityKeepsTheFounderFromLeading() throws IOException {
    rollBackWholeMachine();
    Node absent = cluster.getNodes().getLast();
    cluster.stop(absent);
    waitUntil(
        "the remaining voter has no leader", () -> cluster.getNodes().get(1).getLeader() == null);
    founder.start(false);

    assertFounderDoesNotLead();
    absent.start(false);
    assertFounderRejoins();
  }

  @Test
  void founderThatLedAloneStopsAtFirstContactAndNeverStartsAgain() throws IOException {
    rollBackWholeMachine();
    cluster.partition(List.of(founder));
    founder.start(false);
    waitUntil("the founder leads", () -> founder.getLedTerm() >= 0);

    cluster.partition(List.of());

    waitUntil("the founder stops", () -> !cluster.getFailures().isEmpty());
    assertThat(cluster.getFailures().removeFirst()).hasMessageContaining("later membership");
    founder.stop();
    assertThatThrownBy(() -> founder.start(false)).hasMessageContaining("later membership");
    founder.stop();
    cluster.commit();
  }

  @Test
  void lastVoterStartsAfterRebootAlthoughRemovedVotersStillRun() throws IOException {
    Node leader = cluster.waitForLeader();
    List<Member> members = new ArrayList<>(leader.getLog().getMembers());
    for (Node removed : cluster.getNodesByRole().subList(1, 3)) {
      members.remove(removed.getMember());
      leader.getLog().changeMembers(members).join();
    }
    cluster.stop(leader);
    cluster.clearMarker(leader);

    leader.start(false);

    cluster.commit();
  }

  @Test
  void trustedDiskLeadsDespiteTheRecord() throws IOException {
    rollBackFounder(soleVoterDisk);
    cluster.getRunningNodes().forEach(cluster::stop);
    MicroRaftLog.trustDisk(cluster.getSettings(founder));
    founder.start(false);
    cluster.waitForLeader();
    founder.stop();
    cluster.clearMarker(founder);

    founder.start(false);

    assertThat(cluster.waitForLeader()).isSameAs(founder);
  }

  private void rollBackFounder(Backup disk) throws IOException {
    cluster.stop(founder);
    cluster.restoreBackup(founder, disk);
  }

  private void rollBackWholeMachine() throws IOException {
    rollBackFounder(soleVoterDisk);
    cluster.clearMarker(founder);
    cluster.deleteMembershipRecord(founder);
  }

  private void assertFounderDoesNotLead() {
    cluster.assertNoLeaderAmong(List.of(founder), FaultyCluster.ELECTION_TIMEOUT.multipliedBy(8));
  }

  /** The last commit needs the founder for its majority. */
  private void assertFounderRejoins() {
    cluster.waitUntilCaughtUp();
    cluster.stop(cluster.getNodes().getLast());
    cluster.commit();
    cluster.waitUntilCaughtUp();
  }
}
