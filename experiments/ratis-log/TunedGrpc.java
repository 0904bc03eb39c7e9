package dev.tidemark.replication.ratis;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Objects;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.jspecify.annotations.Nullable;

/**
 * The gRPC transport of Ratis with two changes: a vote is durable before it leaves, and followers
 * learn the commit index at once. Ratis instantiates this class by its name.
 */
public final class TunedGrpc implements RpcType {
  static final String DIRECTORY_SYNC_PARAMETER = "tidemark.directory.sync";

  @Override
  public String name() {
    return TunedGrpc.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return new Factory(
        new GrpcFactory(parameters), parameters.get(DIRECTORY_SYNC_PARAMETER, Runnable.class));
  }

  private record Factory(GrpcFactory grpc, Runnable directorySync) implements ServerFactory {
    @Override
    public RpcType getRpcType() {
      return new TunedGrpc();
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
      RaftServerRpc rpc = grpc.newRaftServerRpc(syncAroundVotes(RaftServer.class, server));
      return syncAroundVotes(RaftServerRpc.class, rpc);
    }

    @Override
    public LogAppender newLogAppender(
        RaftServer.Division server, LeaderState state, FollowerInfo follower) {
      return new PromptAppender(server, state, follower);
    }

    private <T> T syncAroundVotes(Class<T> type, T target) {
      return type.cast(
          Proxy.newProxyInstance(
              type.getClassLoader(), new Class<?>[] {type}, new VoteSync(target, directorySync)));
    }
  }

  /** Syncs the directory of the term file before a vote request and before its reply leaves. */
  private record VoteSync(Object target, Runnable directorySync) implements InvocationHandler {
    @Override
    public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
      boolean vote = method.getName().equals("requestVote");
      if (vote) {
        directorySync.run();
      }
      try {
        return method.invoke(target, arguments);
      } catch (InvocationTargetException exception) {
        throw Objects.requireNonNull(exception.getCause());
      } finally {
        if (vote) {
          directorySync.run();
        }
      }
    }
  }

  /** Sends a heartbeat when the commit index has advanced and no entry would carry it. */
  private static final class PromptAppender extends GrpcLogAppender {
    /** Owned by the appender's thread. */
    private long sentCommitIndex = -1;

    PromptAppender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
      super(server, state, follower);
    }

    @Override
    public GrpcServicesImpl getServerRpc() {
      Object proxy = getServer().getRaftServer().getServerRpc();
      return (GrpcServicesImpl) ((VoteSync) Proxy.getInvocationHandler(proxy)).target();
    }

    @Override
    public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(
        long callId, boolean heartbeat) throws RaftLogIOException {
      long commitIndex = getAnnounceableIndex();
      AppendEntriesRequestProto request = super.newAppendEntriesRequest(callId, heartbeat);
      if (request == null && commitIndex > sentCommitIndex) {
        request = super.newAppendEntriesRequest(callId, true);
      }
      sentCommitIndex = commitIndex;
      return request;
    }

    @Override
    public boolean shouldSendAppendEntries() {
      return getAnnounceableIndex() > sentCommitIndex || super.shouldSendAppendEntries();
    }

    /** A follower commits only what it has synced, so a slow one needs a second announcement. */
    private long getAnnounceableIndex() {
      return Math.min(getRaftLog().getLastCommittedIndex(), getFollower().getMatchIndex());
    }
  }
}
