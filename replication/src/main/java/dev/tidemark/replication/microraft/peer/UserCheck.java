package dev.tidemark.replication.microraft.peer;

import dev.tidemark.replication.microraft.peer.PeerTransport.FrameHandler;
import dev.tidemark.transport.socket.PortAccess;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.net.InetSocketAddress;

/**
 * Closes a connection with another user's process before anything is read or written. The log
 * travels on outgoing connections, so those are checked too.
 */
final class UserCheck extends ChannelInboundHandlerAdapter {
  private final PortAccess access;
  private final FrameHandler handler;

  UserCheck(PortAccess access, FrameHandler handler) {
    this.access = access;
    this.handler = handler;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    Channel channel = context.channel();
    InetSocketAddress remote = (InetSocketAddress) channel.remoteAddress();
    String refusal =
        channel.parent() == null
            ? access.findListenerRefusal(remote)
            : access.findUserRefusal((InetSocketAddress) channel.localAddress(), remote);
    if (refusal == null) {
      context.fireChannelActive();
      context.pipeline().remove(this);
    } else {
      handler.onRefusal(remote, new IOException(refusal));
      var _ = channel.close();
    }
  }
}
