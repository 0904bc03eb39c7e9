package dev.tidemark.transport;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.stream.OutgoingTransfer;
import dev.tidemark.protocol.stream.WindowPool;
import dev.tidemark.protocol.wire.Lane;
import dev.tidemark.transport.tls.Role;
import java.nio.ByteBuffer;

/** Passes every call to another connection. A decorator overrides the calls that it changes. */
public abstract class ForwardingConnection implements Connection {
  protected abstract Connection getDelegate();

  @Override
  public Scheduler getScheduler() {
    return getDelegate().getScheduler();
  }

  @Override
  public String getRemoteAddress() {
    return getDelegate().getRemoteAddress();
  }

  @Override
  public Role getRemoteRole() {
    return getDelegate().getRemoteRole();
  }

  @Override
  public String getRemoteName() {
    return getDelegate().getRemoteName();
  }

  @Override
  public String getRemoteKeyId() {
    return getDelegate().getRemoteKeyId();
  }

  @Override
  public void send(long requestId, Message message) {
    getDelegate().send(requestId, message);
  }

  @Override
  public void sendEncoded(long requestId, ByteBuffer encoding, Runnable onReleased) {
    getDelegate().sendEncoded(requestId, encoding, onReleased);
  }

  @Override
  public OutgoingTransfer openTransfer(long requestId, Message header, int arrayBytes) {
    return getDelegate().openTransfer(requestId, header, arrayBytes);
  }

  @Override
  public boolean cancelTransfer(long requestId) {
    return getDelegate().cancelTransfer(requestId);
  }

  @Override
  public void flush() {
    getDelegate().flush();
  }

  @Override
  public boolean isWritable(Lane lane) {
    return getDelegate().isWritable(lane);
  }

  @Override
  public int getCredit(Lane lane) {
    return getDelegate().getCredit(lane);
  }

  @Override
  public int getFrameBytes() {
    return getDelegate().getFrameBytes();
  }

  @Override
  public WindowPool getWindowPool() {
    return getDelegate().getWindowPool();
  }

  @Override
  public void setHandlerBytes(long byteCount) {
    getDelegate().setHandlerBytes(byteCount);
  }

  @Override
  public boolean isReceivingOrderedTransfer() {
    return getDelegate().isReceivingOrderedTransfer();
  }

  @Override
  public long getUnsentBytes() {
    return getDelegate().getUnsentBytes();
  }

  @Override
  public long getUnsentBytesThrough(long requestId) {
    return getDelegate().getUnsentBytesThrough(requestId);
  }

  @Override
  public void requestAcknowledgement() {
    getDelegate().requestAcknowledgement();
  }

  @Override
  public long getAcknowledgementCount() {
    return getDelegate().getAcknowledgementCount();
  }

  @Override
  public long getReceivedBytes() {
    return getDelegate().getReceivedBytes();
  }

  @Override
  public long getSentBytes() {
    return getDelegate().getSentBytes();
  }

  @Override
  public void setReading(boolean reading) {
    getDelegate().setReading(reading);
  }

  @Override
  public void close() {
    getDelegate().close();
  }
}
