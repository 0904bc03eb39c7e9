package dev.tidemark.transport.socket;

import dev.tidemark.protocol.wire.FrameWriter;
import dev.tidemark.transport.tls.CertificateRoles;
import dev.tidemark.transport.tls.HandshakeExecutor;
import dev.tidemark.transport.tls.Revocations;
import dev.tidemark.transport.tls.Role;
import dev.tidemark.transport.tls.TlsCredentials;
import dev.tidemark.transport.tls.TlsStream;
import java.io.IOException;
import java.nio.channels.ByteChannel;
import java.security.cert.CertificateException;
import java.util.Objects;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of one connection: its socket, its TLS session and its buffers. Confined to the
 * connection's scheduler, apart from {@link #awaitReadable}.
 */
final class SocketStream {
  /** A TLS engine's state during a handshake, with one partly received message of 32 KiB. */
  private static final int HANDSHAKE_BYTES = 48 << 10;

  final InputBuffer input;
  final FrameWriter output;

  private volatile @Nullable PolledSocket socket;
  private @Nullable TlsStream tls;
  private @Nullable TlsCredentials credentials;
  private boolean handshaking;
  private boolean full;
  private boolean readInterest;
  private boolean writeInterest;
  private long receivedBytes;
  private long sentBytes;

  SocketStream(ConnectionSettings settings) {
    input = new InputBuffer(settings.inputBuffers());
    output = new FrameWriter(settings.outputBuffers());
  }

  void start(
      PolledSocket connected, @Nullable SSLEngine engine, @Nullable HandshakeExecutor executor)
      throws SSLException {
    socket = connected;
    handshaking = engine != null;
    tls = engine == null ? null : new TlsStream(connected, engine, executor);
  }

  boolean isStarted() {
    return socket != null;
  }

  /** Sets the credentials that keep checking the remote certificate after the handshake. */
  void setCredentials(@Nullable TlsCredentials credentials) {
    this.credentials = credentials;
  }

  /**
   * Returns the role of the remote end, whose first bytes have arrived.
   *
   * @param onRejected receives the reason, on any thread, once its certificate is no longer valid
   */
  Role completeHandshake(Consumer<String> onRejected)
      throws SSLPeerUnverifiedException, CertificateException {
    handshaking = false;
    if (tls == null) {
      return Role.SERVER;
    }
    Objects.requireNonNull(credentials)
        .watchPeer(tls.getEngine(), Objects.requireNonNull(socket)::isOpen, onRejected);
    return CertificateRoles.getRemoteRole(tls.getEngine().getSession());
  }

  /** Returns the common name in the remote certificate, after {@link #completeHandshake}. */
  String getRemoteName() throws SSLPeerUnverifiedException, CertificateException {
    return tls == null ? "" : CertificateRoles.getRemoteName(tls.getEngine().getSession());
  }

  /** Returns the ID of the remote certificate's key, after {@link #completeHandshake}. */
  String getRemoteKeyId() throws SSLPeerUnverifiedException {
    return tls == null ? "" : Revocations.getRemoteKeyId(tls.getEngine().getSession());
  }

  /** Returns whether a read may have ended the TLS handshake, or may have produced output. */
  boolean needsWriteAfterRead() {
    return tls != null && (handshaking || tls.hasPendingOutput());
  }

  /** Returns whether the last write left bytes, and no readiness event has followed. */
  boolean isFull() {
    return full;
  }

  /** Notes a readiness event, which clears the interest. Returns whether the socket was full. */
  boolean recordReadiness() {
    boolean wasFull = full;
    readInterest = false;
    writeInterest = false;
    full = false;
    return wasFull;
  }

  /** Reads once into {@link #input}, and returns the byte count, or -1 at the end. */
  int read() throws IOException {
    int byteCount = input.readFrom(getChannel());
    receivedBytes += Math.max(0, byteCount);
    return byteCount;
  }

  /** Writes as much of {@link #output} as the socket accepts. */
  void write() throws IOException {
    if (tls != null) {
      sentBytes += output.drainTo(tls);
      full = tls.hasPendingOutput();
    } else if (output.getBufferedBytes() > 0) {
      sentBytes += output.drainTo(getChannel());
      full = output.getBufferedBytes() > 0;
    } else {
      output.discardFrames();
    }
  }

  void updateInterest(boolean reading) throws IOException {
    boolean readable = reading && (tls == null || !tls.hasPendingTask());
    PolledSocket current = socket;
    if (current != null && (readable != readInterest || full != writeInterest)) {
      readInterest = readable;
      writeInterest = full;
      current.setInterest(readInterest, writeInterest);
    }
  }

  /** See {@link PolledSocket#awaitReadable}. It needs no lock. */
  boolean awaitReadable(long timeoutNanos) {
    PolledSocket current = socket;
    return current != null && current.isOpen() && current.awaitReadable(timeoutNanos);
  }

  long getReceivedBytes() {
    return receivedBytes;
  }

  long getSentBytes() {
    return sentBytes;
  }

  long getHeldBytes() {
    long tlsBytes = tls == null ? 0 : tls.getHeldBytes() + (handshaking ? HANDSHAKE_BYTES : 0L);
    return tlsBytes + input.getBytes().capacity() + output.getHeldBytes();
  }

  /** Shrinks the buffers to their contents. */
  void trimBuffers() {
    input.trimBuffer();
    output.trimBuffer();
    if (tls != null) {
      tls.trimBuffers();
    }
  }

  void closeSocket() {
    try {
      if (socket != null) {
        getChannel().close();
      }
    } catch (IOException | RuntimeException _) {
      // Only the last alert of TLS is lost.
    }
  }

  void discardBuffers() {
    tls = null;
    input.discardBytes();
    output.discardFrames();
  }

  private ByteChannel getChannel() {
    return tls != null ? tls : Objects.requireNonNull(socket);
  }
}
