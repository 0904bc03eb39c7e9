package dev.tidemark.replication.microraft.peer;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.X509TrustManager;

/**
 * Checks an accepted connection's certificate after the handshake, and passes no input on unless it
 * is trusted. A resumed session skips the trust manager, and so would outlast its authority.
 */
final class TrustCheck extends ChannelInboundHandlerAdapter {
  private final SSLEngine engine;
  private final X509TrustManager trustManager;

  TrustCheck(SSLEngine engine, X509TrustManager trustManager) {
    this.engine = engine;
    this.trustManager = trustManager;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      try {
        X509Certificate[] chain =
            Stream.of(engine.getSession().getPeerCertificates()).toArray(X509Certificate[]::new);
        trustManager.checkClientTrusted(chain, chain[0].getPublicKey().getAlgorithm());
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
