package dev.tidemark.client.session;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.Message.AllocateOids;
import dev.tidemark.protocol.Message.OidBlock;
import dev.tidemark.protocol.Message.Refused;

/**
 * Finds the first of {@code count} consecutive new OIDs when the {@link OidPool} has too few.
 * Concurrent allocations share one requested block, because the pool keeps only one.
 */
public final class OidAllocation extends Operation<Long> implements Link.ReplyHandler {
  /** A larger allocation never waits for the pool, whose blocks it would rarely fit. */
  private static final int MAX_POOLED_OIDS = 1024;

  private final int count;
  private boolean refilling;

  public OidAllocation(Session session, int count) {
    super(session, session.options.unavailableTimeout());
    this.count = count;
  }

  @Override
  public void start(Link link) {
    boolean leased = session.lease.coversOidPool();
    long firstOid = leased ? session.oidPool.take(count) : OidPool.NONE;
    if (firstOid != OidPool.NONE) {
      complete(firstOid);
    } else if (count > MAX_POOLED_OIDS) {
      link.sendRequest(new AllocateOids(count, 0), this);
    } else if (!leased) {
      link.sendRequest(new AllocateOids(count, 0, session.clientId), this);
    } else if (!session.oidPool.joinRefill(this)) {
      refilling = true;
      link.sendRequest(
          new AllocateOids(session.oidPool.startRefill(count), 0, session.clientId), this);
    }
  }

  @Override
  public boolean onReply(Message reply) {
    switch (reply) {
      case OidBlock block -> {
        session.oidPool.addBlock(block, count);
        complete(block.firstOid());
      }
      case Refused refused -> handleRefusal(refused);
      default -> throw new ProtocolViolation(reply);
    }
    restartWaiters();
    return true;
  }

  @Override
  public void onLinkLost() {
    restartWaiters();
    restart();
  }

  private void restartWaiters() {
    if (refilling) {
      refilling = false;
      session.oidPool.endRefill().forEach(Operation::restart);
    }
  }
}
