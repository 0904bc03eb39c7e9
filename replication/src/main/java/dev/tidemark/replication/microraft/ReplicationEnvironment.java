package dev.tidemark.replication.microraft;

import dev.tidemark.base.concurrent.Scheduler;
import dev.tidemark.replication.LogSettings;
import dev.tidemark.replication.microraft.peer.NettyPeerTransport;
import dev.tidemark.replication.microraft.peer.PeerTransport;
import dev.tidemark.replication.microraft.store.LogEnvironment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Everything outside a {@link MicroRaftLog} that it uses, so that a simulation can supply it.
 *
 * @param raftScheduler runs the protocol and the events of {@code transport}
 * @param applyExecutor runs the state machine, one task at a time
 * @param fileExecutor reads old entries and prepares files
 * @param callbackExecutor reports failures and results; its tasks may wait for any other thread
 * @param shutdown closes the connections, and waits for {@code raftScheduler} and {@code
 *     fileExecutor}
 */
public record ReplicationEnvironment(
    LogEnvironment log,
    PeerTransport transport,
    Scheduler raftScheduler,
    Executor applyExecutor,
    Executor fileExecutor,
    Executor callbackExecutor,
    Runnable shutdown) {
  /** Spare files, and the reads of as many lagging followers as are likely. */
  private static final int FILE_THREAD_COUNT = 3;

  /** Returns real files, sockets and threads. */
  static ReplicationEnvironment createSystem(LogSettings settings, Path markerDirectory)
      throws IOException {
    NettyPeerTransport transport = new NettyPeerTransport(settings);
    ThreadPoolExecutor apply = startThreads("tidemark-apply-" + settings.memberId(), 1);
    ThreadPoolExecutor files =
        startThreads("tidemark-log-files-" + settings.memberId(), FILE_THREAD_COUNT);
    return new ReplicationEnvironment(
        LogEnvironment.createSystem(markerDirectory, settings),
        transport,
        transport,
        apply,
        files,
        Thread::startVirtualThread,
        () -> {
          transport.close();
          apply.shutdown();
          files.close();
        });
  }

  /** Starts the threads now, so that a later shortage of threads cannot stop the log. */
  private static ThreadPoolExecutor startThreads(String name, int threadCount) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedTransferQueue<>(),
            Thread.ofPlatform().name(name).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    pool.prestartAllCoreThreads();
    return pool;
  }
}
