package dev.tidemark.transport;

import dev.tidemark.protocol.Message;
import dev.tidemark.protocol.stream.TransferSink;

/** Passes every event to another handler. A decorator overrides the events that it changes. */
public abstract class ForwardingHandler implements ConnectionHandler {
  protected abstract ConnectionHandler getDelegate();

  @Override
  public void onMessage(long requestId, Message message) {
    getDelegate().onMessage(requestId, message);
  }

  @Override
  public void onChunk(long requestId) {
    getDelegate().onChunk(requestId);
  }

  @Override
  public TransferSink openSink(long requestId, Class<? extends Message> type, int totalBytes) {
    return getDelegate().openSink(requestId, type, totalBytes);
  }

  @Override
  public void onReadComplete() {
    getDelegate().onReadComplete();
  }

  @Override
  public void onWritable() {
    getDelegate().onWritable();
  }

  @Override
  public void onClosed(String reason) {
    getDelegate().onClosed(reason);
  }
}
