package dev.tidemark.replication.microraft.peer;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Limits the accepted connections that have sent no frame yet, so that they cannot use up the
 * server's file descriptors. The oldest is closed, because a member sends its hello at once. It
 * follows the frame decoder in each pipeline, and the event loop owns it.
 */
@ChannelHandler.Sharable
final class SilentConnections extends ChannelInboundHandlerAdapter {
  static final int MAX_COUNT = 64;

  private final SequencedSet<Channel> channels = new LinkedHashSet<>();

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channels.add(context.channel());
    if (channels.size() > MAX_COUNT) {
      var _ = channels.removeFirst().close();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    context.fireChannelRead(frame);
    context.pipeline().remove(this);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    channels.remove(context.channel());
  }
}
