package dev.tidemark.replication.microraft;

import dev.tidemark.replication.Member;
import dev.tidemark.replication.microraft.peer.PeerMessage.VoteRequest;
import io.microraft.RaftEndpoint;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteResponse;
import io.microraft.transport.Transport;
import java.util.function.Consumer;

/** Routes MicroRaft's outgoing messages. It belongs to the Raft thread. */
final class LibraryTransport implements Transport {
  private final RaftContext context;
  private final Elections elections;
  private final Acknowledger acknowledger;
  private final Consumer<RaftEndpoint> entriesHandler;

  /** {@code entriesHandler} gets the target of each message that would carry entries. */
  LibraryTransport(
      RaftContext context,
      Elections elections,
      Acknowledger acknowledger,
      Consumer<RaftEndpoint> entriesHandler) {
    this.entriesHandler = entriesHandler;
    this.context = context;
    this.elections = elections;
    this.acknowledger = acknowledger;
  }

  @Override
  public void send(RaftEndpoint endpoint, RaftMessage message) {
    Member target = Endpoint.getMember(endpoint);
    int term = message.getTerm();
    switch (message) {
      case AppendEntriesSuccessResponse reply ->
          acknowledger.onAccepted(
              target, term, reply.getFlowControlSequenceNumber(), reply.getLastLogIndex());
      case AppendEntriesFailureResponse reply ->
          acknowledger.sendRejection(
              target, term, reply.getFlowControlSequenceNumber(), reply.getExpectedNextIndex() - 1);
      case PreVoteRequest request ->
          elections.sendRequest(
              target,
              new VoteRequest(
                  term, true, true, request.getLastLogTerm(), request.getLastLogIndex()));
      case io.microraft.model.message.VoteRequest request ->
          elections.sendRequest(
              target,
              new VoteRequest(
                  term,
                  false,
                  request.isSticky(),
                  request.getLastLogTerm(),
                  request.getLastLogIndex()));
      case PreVoteResponse reply -> elections.sendReply(target, term, true, reply.isGranted());
      case VoteResponse reply -> elections.sendReply(target, term, false, reply.isGranted());
      default -> entriesHandler.accept(endpoint);
    }
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return context.getNetwork().ensureConnection(Endpoint.getMember(endpoint));
  }
}
