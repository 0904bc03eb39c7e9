package dev.tidemark.replication.ratis;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;
import org.apache.ratis.util.NetUtils;
import org.jspecify.annotations.Nullable;

/**
 * A minimal transport that bounds what Ratis can gain without gRPC: blocking sockets, one request
 * at a time for each follower, no TLS, no snapshots and no prompt commit index. It is for
 * measurement only; see journal/replicated-log.md.
 */
public final class SocketRpc implements RpcType, ServerFactory {
  private static final int APPEND = 0;
  private static final int VOTE = 1;

  @Override
  public String name() {
    return SocketRpc.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return this;
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return new Endpoint(server);
  }

  private record Channel(Socket socket, DataInputStream input, DataOutputStream output) {
    static Channel open(Socket socket) throws IOException {
      socket.setTcpNoDelay(true);
      return new Channel(
          socket,
          new DataInputStream(new BufferedInputStream(socket.getInputStream(), 64 << 10)),
          new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 64 << 10)));
    }

    void write(MessageLite message) throws IOException {
      output.writeInt(message.getSerializedSize());
      output.write(message.toByteArray());
      output.flush();
    }

    <T> T read(Parser<T> parser) throws IOException {
      byte[] bytes = new byte[input.readInt()];
      input.readFully(bytes);
      return parser.parseFrom(bytes);
    }
  }

  private static final class Endpoint implements RaftServerRpc {
    private final RaftServer server;
    private final Map<RaftPeerId, String> addresses = new ConcurrentHashMap<>();
    private final Map<RaftPeerId, Channel> idleChannels = new ConcurrentHashMap<>();
    private @Nullable ServerSocket listener;

    Endpoint(RaftServer server) {
      this.server = server;
    }

    @Override
    public void start() throws IOException {
      ServerSocket bound = new ServerSocket();
      bound.bind(getInetSocketAddress());
      listener = bound;
      Thread.ofPlatform().daemon().start(() -> acceptConnections(bound));
    }

    private void acceptConnections(ServerSocket bound) {
      try {
        while (true) {
          Channel channel = Channel.open(bound.accept());
          Thread.ofPlatform().daemon().start(() -> serveRequests(channel));
        }
      } catch (IOException exception) {
        RaftServer.LOG.debug("The listener is closed", exception);
      }
    }

    private void serveRequests(Channel channel) {
      try (Socket _ = channel.socket()) {
        while (true) {
          channel.write(
              channel.input().readByte() == APPEND
                  ? server.appendEntries(channel.read(AppendEntriesRequestProto.parser()))
                  : server.requestVote(channel.read(RequestVoteRequestProto.parser())));
        }
      } catch (IOException exception) {
        RaftServer.LOG.debug("A connection is closed", exception);
      }
    }

    private <T> T callPeer(
        RaftRpcRequestProto header, int kind, MessageLite request, Parser<T> parser)
        throws IOException {
      RaftPeerId peerId = RaftPeerId.valueOf(header.getReplyId());
      Channel channel = idleChannels.remove(peerId);
      if (channel == null) {
        InetSocketAddress address = NetUtils.createSocketAddr(addresses.get(peerId));
        channel = Channel.open(new Socket(address.getAddress(), address.getPort()));
      }
      channel.output().writeByte(kind);
      channel.write(request);
      T reply = channel.read(parser);
      idleChannels.put(peerId, channel);
      return reply;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
      return callPeer(request.getServerRequest(), VOTE, request, RequestVoteReplyProto.parser());
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
        throws IOException {
      return callPeer(
          request.getServerRequest(), APPEND, request, AppendEntriesReplyProto.parser());
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
        throws IOException {
      throw new IOException("This transport carries no snapshots");
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(
        StartLeaderElectionRequestProto request) throws IOException {
      throw new IOException("This transport carries no leadership transfers");
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
      return new InetSocketAddress(
          GrpcConfigKeys.Server.host(server.getProperties()),
          GrpcConfigKeys.Server.port(server.getProperties()));
    }

    @Override
    public RpcType getRpcType() {
      return new SocketRpc();
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {
      peers.forEach(peer -> addresses.put(peer.getId(), peer.getAddress()));
    }

    @Override
    public void handleException(RaftPeerId peerId, Exception exception, boolean reconnect) {
      idleChannels.remove(peerId);
    }

    @Override
    public void close() throws IOException {
      if (listener != null) {
        listener.close();
      }
    }
  }
}
