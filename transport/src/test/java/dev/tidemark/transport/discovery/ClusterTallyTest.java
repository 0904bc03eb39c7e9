package dev.tidemark.transport.discovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.ClusterIdentity.Ancestor;
import dev.tidemark.protocol.ClusterLineage;
import dev.tidemark.protocol.Message.Identity;
import dev.tidemark.protocol.OidRange;
import dev.tidemark.protocol.RetiredServer;
import dev.tidemark.transport.discovery.ClusterTally.Chosen;
import dev.tidemark.transport.discovery.ClusterTally.Rejected;
import dev.tidemark.transport.discovery.ClusterTally.Unanswered;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterTallyTest {
  private static final UUID DATABASE_ID = new UUID(1, 1);
  private static final Identity OWN =
      new Identity(ClusterIdentity.createInitial(DATABASE_ID), false, List.of("0", "1", "2"));
  private static final Identity COPY =
      new Identity(
          new ClusterIdentity(
              DATABASE_ID,
              new UUID(2, 2),
              List.of(new Ancestor(DATABASE_ID, 1, 2, new OidRange(3, 4)))),
          false,
          List.of("3", "x", "y"));
  private static final Identity FOREIGN =
      new Identity(ClusterIdentity.createInitial(new UUID(3, 3)), false, List.of("3", "x", "y"));
  private static final Identity STANDALONE =
      new Identity(ClusterIdentity.createInitial(new UUID(4, 4)), true, List.of("0"));

  @Test
  void majorityDecidesBeforeTheOtherAddressesAnswer() {
    ClusterTally tally = new ClusterTally(List.of("0", "1", "2"), null);
    tally.recordAnswer("0", OWN);
    assertThat(tally.isDecided()).isFalse();
    tally.recordAnswer("1", OWN);

    assertThat(tally.isDecided()).isTrue();
    assertThat(tally.chooseCluster()).isEqualTo(new Chosen(OWN.cluster()));
  }

  @Test
  void silentMemberCountsForANewClientButNotForFollowingARestore() {
    ClusterTally tally = createTally(null, OWN, OWN, FOREIGN);

    assertThat(tally.chooseCluster()).isEqualTo(new Chosen(OWN.cluster()));
    assertThat(tally.findMajority()).isNull();
  }

  @Test
  void tieIsRejectedWithBothClusters() {
    assertThat(createTally(OWN, COPY).chooseCluster())
        .isInstanceOfSatisfying(
            Rejected.class,
            rejected ->
                assertThat(rejected.reason())
                    .contains("0: " + OWN.cluster().formatName())
                    .contains("1: " + COPY.cluster().formatName()));
  }

  @Test
  void oneOfSeveralAddressesNeverSelectsACluster() {
    for (Identity other :
        List.of(FOREIGN, COPY, new Identity(FOREIGN.cluster(), false, List.of("x")))) {
      assertThat(createTally(null, null, null, other).chooseCluster()).isInstanceOf(Rejected.class);
      assertThat(createTally(null, other).chooseCluster()).isInstanceOf(Rejected.class);
    }
    assertThat(createTally(null, OWN).chooseCluster()).isEqualTo(new Chosen(OWN.cluster()));
  }

  @Test
  void foreignClusterAtTwoOfFiveAddressesIsRejected() {
    Identity foreign = new Identity(FOREIGN.cluster(), false, List.of("3", "4", "x"));
    assertThat(createTally(null, null, null, foreign, foreign).chooseCluster())
        .as("a foreign cluster at two of five addresses")
        .isInstanceOf(Rejected.class);
    assertThat(createTally(null, null, FOREIGN, FOREIGN).chooseCluster())
        .as("a foreign cluster at two of four addresses")
        .isInstanceOf(Rejected.class);
  }

  @Test
  void soleClusterInTheMinorityIsChosenOnlyWithoutEvidenceOfAnother() {
    ClusterTally tally = createTally(OWN, null, null, null, null, null, null);
    assertThat(tally.chooseCluster()).isEqualTo(new Chosen(OWN.cluster()));
    assertThat(
            createTallyWithCache(FOREIGN, OWN, null, null, null, null, null, null).chooseCluster())
        .isInstanceOf(Rejected.class);
    assertThat(createTally(null, null, null, COPY, COPY).chooseCluster())
        .isInstanceOf(Rejected.class);
    Identity listedCopy = new Identity(COPY.cluster(), false, List.of("0", "1", "2"));
    assertThat(createTally(listedCopy, null, null, null, null, null, null).chooseCluster())
        .isInstanceOf(Rejected.class);
    assertThat(createTally(listedCopy, null, null, null, null, null).chooseCluster())
        .isEqualTo(new Chosen(COPY.cluster()));
  }

  @Test
  void ancestorOfTheCachesClusterIsNeverChosen() {
    assertThat(createTallyWithCache(COPY, OWN, OWN, OWN).chooseCluster())
        .isInstanceOfSatisfying(
            Rejected.class,
            rejected -> assertThat(rejected.reason()).contains("empty cache directory"));
    assertThat(createTallyWithCache(COPY, OWN, OWN, COPY).chooseCluster())
        .isEqualTo(new Chosen(COPY.cluster()));
  }

  @Test
  void cachesClusterYieldsOnlyToAMajority() {
    assertThat(createTallyWithCache(OWN, COPY, null, null, null, OWN, null, null).chooseCluster())
        .isEqualTo(new Chosen(OWN.cluster()));
    assertThat(createTallyWithCache(OWN, COPY, COPY, OWN).chooseCluster())
        .isEqualTo(new Chosen(COPY.cluster()));
  }

  @Test
  void recoveryAtOneAddressReplacesTheRetiredCluster() {
    Identity recovered = createRecovered(false);
    Chosen expected = new Chosen(recovered.cluster());

    assertThat(createTally(null, null, null, recovered, null).chooseCluster()).isEqualTo(expected);
    assertThat(createTally(OWN, OWN, OWN, recovered).chooseCluster()).isEqualTo(expected);
    assertThat(createTally(createRecovered(true), null, null).chooseCluster()).isEqualTo(expected);
    assertThat(createTallyWithCache(OWN, FOREIGN, FOREIGN, FOREIGN, recovered).chooseCluster())
        .isEqualTo(expected);
  }

  @Test
  void recoveryOfAnotherClusterNeedsAMajority() {
    Identity recovered = createRecovered(false);

    assertThat(createTally(FOREIGN, FOREIGN, FOREIGN, recovered).chooseCluster())
        .isEqualTo(new Chosen(FOREIGN.cluster()));
    assertThat(
            createTallyWithCache(FOREIGN, null, null, null, recovered, null, null, null, null, null)
                .chooseCluster())
        .isInstanceOf(Rejected.class);
  }

  @Test
  void serverThatAnswersAtTwoAddressesCountsOnce() {
    ClusterTally tally = createTally(null, COPY, COPY);
    tally.recordMemberAddress("1", "x");
    tally.recordMemberAddress("2", "x");

    assertThat(tally.findMajority()).isNull();
    assertThat(tally.chooseCluster())
        .isInstanceOfSatisfying(
            Rejected.class,
            rejected -> assertThat(rejected.reason()).contains("2: the same server as 1"));
  }

  @Test
  void silentMemberAddressOfAServerThatAnsweredDoesNotCount() {
    ClusterTally tally =
        createTally(null, null, new Identity(FOREIGN.cluster(), false, List.of("1", "x", "y")));
    tally.recordMemberAddress("2", "1");

    assertThat(tally.chooseCluster()).isInstanceOf(Rejected.class);
  }

  @Test
  void duplicateAddressDoesNotRaiseTheMajority() {
    ClusterTally tally = createTally(OWN, OWN, FOREIGN, FOREIGN);
    tally.recordMemberAddress("2", "3");
    tally.recordMemberAddress("3", "3");

    assertThat(tally.findMajority()).isEqualTo(OWN.cluster());
  }

  @Test
  void equalMemberAddressesOfTwoClustersAreTwoServers() {
    ClusterTally tally = createTally(COPY, FOREIGN);
    tally.recordMemberAddress("0", "x");
    tally.recordMemberAddress("1", "x");

    assertThat(tally.chooseCluster()).isInstanceOf(Rejected.class);
  }

  @Test
  void standaloneServerMustBeTheOnlyAddress() {
    assertThat(createTally(STANDALONE).chooseCluster()).isEqualTo(new Chosen(STANDALONE.cluster()));
    assertThat(createTally(STANDALONE, null).chooseCluster()).isInstanceOf(Rejected.class);
    assertThat(createTally(STANDALONE, STANDALONE).findMajority()).isNull();
  }

  @Test
  void failuresAreReportedByAddress() {
    assertThat(createTally(null, null).chooseCluster())
        .isEqualTo(new Unanswered("0: refused; 1: refused"));
  }

  /** Returns a successor that has retired the members of {@link #OWN}. */
  private static Identity createRecovered(boolean standalone) {
    List<RetiredServer> retired =
        OWN.serverAddresses().stream()
            .map(address -> new RetiredServer(DATABASE_ID, address))
            .toList();
    return new Identity(
        COPY.cluster(), standalone, COPY.serverAddresses(), retired, "", Identity.NO_INDEX);
  }

  /** The addresses are the indexes of {@code answers}; null is a failed connection. */
  private static ClusterTally createTally(Identity... answers) {
    return createTallyWithCache(null, answers);
  }

  private static ClusterTally createTallyWithCache(Identity cached, Identity... answers) {
    ClusterTally tally =
        new ClusterTally(
            IntStream.range(0, answers.length).mapToObj(String::valueOf).toList(),
            cached == null ? null : ClusterLineage.createFrom(cached.cluster()));
    for (int index = 0; index < answers.length; index++) {
      if (answers[index] == null) {
        tally.recordFailure(String.valueOf(index), "refused");
      } else {
        tally.recordAnswer(String.valueOf(index), answers[index]);
      }
    }
    return tally;
  }
}
