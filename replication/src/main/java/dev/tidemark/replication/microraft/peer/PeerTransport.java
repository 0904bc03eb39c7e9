package dev.tidemark.replication.microraft.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.function.Supplier;

/** Ordered, reliable connections that carry frames between servers, all on the Raft thread. */
public interface PeerTransport {
  /** One open connection. */
  interface FrameChannel {
    ByteBufAllocator getAllocator();

    String getRemoteAddress();

    /** Returns false while more is unsent than flow control can explain. */
    boolean isWritable();

    /**
     * Returns how many packets this end has had to send again, or 0 if the system does not tell.
     */
    long countRetransmissions();

    /** Queues and releases {@code frame}, which starts with its length. */
    void writeFrame(ByteBuf frame);

    void flush();

    /** Closes the connection, and discards what the system has not yet transmitted. */
    void resetConnection();

    void close();
  }

  /** Receives the events of one connection, never within a call of the transport's user. */
  interface FrameHandler {
    void onOpen(FrameChannel channel);

    /** Reports that bytes have arrived, before the frames that they complete, if any. */
    void onInput();

    /** Takes a frame without its length, which is valid during the call. */
    void onFrame(ByteBuf frame);

    /** Ends a burst of input. */
    void onReadComplete();

    /** Reports a failure that an operator must know about, such as a malformed frame. */
    void onRefusal(Object address, Throwable cause);

    /** Reports the end of the connection, or that it could not be opened. */
    void onClosed();
  }

  /** Binds this server's peer port. Not for the Raft thread, since it may wait for that. */
  void listen(Supplier<FrameHandler> handlerFactory) throws IOException;

  void connect(String address, FrameHandler handler);
}
