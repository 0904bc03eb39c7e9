package dev.tidemark.server;

import static dev.tidemark.server.ScriptedServer.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.protocol.Limits;
import dev.tidemark.protocol.Message.Abort;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.Conflict;
import dev.tidemark.protocol.Message.Done;
import dev.tidemark.protocol.Message.OidBlock;
import dev.tidemark.protocol.Message.Refused;
import dev.tidemark.protocol.Message.RenewReservation;
import dev.tidemark.protocol.Message.RenewVote;
import dev.tidemark.protocol.Message.Reserve;
import dev.tidemark.protocol.Message.Reserved;
import dev.tidemark.protocol.Message.Saved;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.protocol.Write;
import dev.tidemark.server.context.ServerSettings;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How long one client can hold locks, memory or OIDs that others need. */
class HoldLimitTest {
  private static final Duration PERIOD = ServerSettings.DEFAULTS.reservationTimeout();
  private static final Duration RENEWAL_INTERVAL = PERIOD.dividedBy(4);
  private static final long[] NONE = {};

  private final ScriptedServer server = new ScriptedServer();
  private final ScriptedServer.Client holder = server.connect();
  private final ScriptedServer.Client other = server.connect();

  @BeforeEach
  void allocateOids() {
    holder.call(new AllocateOids(100, 0));
  }

  @Test
  void reservationEndsOnePeriodAfterItsLastRenewal() {
    holder.call(new Reserve(7, new long[] {1}));
    Vote waitingVote = other.createCommit(write(1, Write.BLIND));
    long waiter = other.submit(waitingVote);
    renewFor(Duration.ofSeconds(5), waitingVote);
    server.scheduler.runFor(PERIOD.minusMillis(1));
    assertThat(other.getReply(waiter)).isNull();

    server.scheduler.runFor(Duration.ofMillis(2));
    assertThat(other.getReply(waiter)).isInstanceOf(Saved.class);
    assertThat(holder.call(new RenewReservation(7))).isInstanceOf(Refused.class);
  }

  @Test
  void largeReservationOutlastsTheDecodingOfItsVote() {
    holder.call(new Reserve(7, LongStream.range(1, 250_001).toArray()));
    long waiter = other.submit(other.createCommit(write(1, Write.BLIND)));
    server.scheduler.runFor(PERIOD.plusMillis(499));
    assertThat(other.getReply(waiter)).isNull();

    server.scheduler.runFor(Duration.ofMillis(2));
    assertThat(other.getReply(waiter)).isInstanceOf(Saved.class);
  }

  @Test
  void renewalsEndAtTheLimit() {
    holder.call(new Reserve(7, new long[] {1}));
    Vote waitingVote = other.createCommit(write(1, Write.BLIND));
    long waiter = other.submit(waitingVote);
    renewFor(Limits.MAX_RESERVATION_DURATION.minus(RENEWAL_INTERVAL), waitingVote);
    assertThat(other.getReply(waiter)).isNull();

    server.scheduler.runFor(RENEWAL_INTERVAL.plusMillis(1));
    assertThat(other.getReply(waiter)).isInstanceOf(Saved.class);
  }

  @Test
  void holderPrecedesAVoteThatWaitedBeforeItReserved() {
    Vote granted = other.createVote(false, 0, NONE, write(2, Write.BLIND));
    other.call(granted);
    long earlier = other.submit(other.createCommit(write(1, Write.BLIND), write(2, Write.BLIND)));
    assertThat(holder.call(new Reserve(7, new long[] {1}))).isInstanceOf(Reserved.class);
    other.call(new Abort(granted.commitId()));

    assertThat(holder.call(holder.createVote(true, 7, NONE, write(1, Write.BLIND))))
        .isInstanceOf(Saved.class);
    assertThat(other.getReply(earlier)).isInstanceOf(Conflict.class);
  }

  @Test
  void highestClaimLeavesOidsForOthers() {
    assertThat(holder.call(new AllocateOids(1, Limits.MAX_CLAIMED_OID + 1)))
        .isInstanceOf(Refused.class);
    assertThat(holder.call(new AllocateOids(Integer.MAX_VALUE, 0))).isInstanceOf(Refused.class);
    holder.call(new AllocateOids(1, Limits.MAX_CLAIMED_OID));

    OidBlock block = (OidBlock) other.call(new AllocateOids(Limits.MAX_COMMIT_OBJECTS, 0));
    assertThat(other.commit(write(block.firstOid(), Write.CREATE))).isPositive();
  }

  private void renewFor(Duration duration, Vote... waitingVotes) {
    for (long count = duration.dividedBy(RENEWAL_INTERVAL); count > 0; count--) {
      server.scheduler.runFor(RENEWAL_INTERVAL);
      for (Vote vote : waitingVotes) {
        other.call(new RenewVote(vote.commitId()));
      }
      assertThat(holder.call(new RenewReservation(7))).isInstanceOf(Done.class);
    }
  }
}
