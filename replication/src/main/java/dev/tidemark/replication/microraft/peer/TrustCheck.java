package dev.tidemark.replication.microraft.peer;

import dev.tidemark.transport.tls.Role;
import dev.tidemark.transport.tls.TlsCredentials;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * Checks the remote certificate from the end of the handshake on. An accepted connection passes no
 * input on until then, because a resumed session skips the trust manager.
 */
final class TrustCheck extends ChannelInboundHandlerAdapter {
  private final SSLEngine engine;
  private final TlsCredentials credentials;

  TrustCheck(SSLEngine engine, TlsCredentials credentials) {
    this.engine = engine;
    this.credentials = credentials;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      try {
        if (!engine.getUseClientMode()) {
          credentials.checkClient(engine.getSession(), Role.SERVER);
        }
        Channel channel = context.channel();
        credentials.watchPeer(
            engine,
            channel::isOpen,
            reason -> channel.pipeline().fireExceptionCaught(new DecoderException(reason)));
      } catch (CertificateException | SSLPeerUnverifiedException failure) {
        throw new DecoderException(failure);
      }
      context.pipeline().remove(this);
    }
    context.fireUserEventTriggered(event);
  }

  /** The handshake's event precedes all input, so this input follows a refusal. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    ReferenceCountUtil.release(bytes);
  }
}
