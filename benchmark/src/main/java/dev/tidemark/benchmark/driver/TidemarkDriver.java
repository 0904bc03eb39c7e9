package dev.tidemark.benchmark.driver;

import dev.tidemark.client.ClientStatistics;
import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.HistoryDivergedException;
import dev.tidemark.client.ObjectNotFoundException;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkClientBuilder;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.Transaction;
import dev.tidemark.protocol.Limits;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Drives Tidemark through its public client API, with a disk cache for each client. */
public final class TidemarkDriver implements Driver {
  private final Function<String, TidemarkClientBuilder> builders;
  private final Path cacheDirectory;
  private final Supplier<List<ProcessUsage>> serverUsage;

  /**
   * Creates a driver.
   *
   * @param builders returns, for a client's name, a builder whose servers are set
   */
  public TidemarkDriver(
      Function<String, TidemarkClientBuilder> builders,
      Path cacheDirectory,
      Supplier<List<ProcessUsage>> serverUsage) {
    this.builders = builders;
    this.cacheDirectory = cacheDirectory;
    this.serverUsage = serverUsage;
  }

  @Override
  public DriverClient connect(String name, long cacheBytes) {
    TidemarkClientBuilder builder =
        builders
            .apply(name)
            .name(name)
            .cacheDirectory(cacheDirectory.resolve(name))
            .cacheSizeBytes(cacheBytes);
    return new Client(builder.connect());
  }

  /** Returns the client under one that a driver of this class has connected. */
  public static TidemarkClient getClient(DriverClient client) {
    return ((Client) client).client();
  }

  public static DriverClient.CacheCounts readCounts(TidemarkClient client) {
    ClientStatistics statistics = client.getStatistics();
    return new DriverClient.CacheCounts(
        statistics.hitCount(),
        statistics.missCount(),
        statistics.cacheFaultCount(),
        statistics.readRequestCount() + statistics.commitCount() + statistics.conflictCount());
  }

  @Override
  public List<ProcessUsage> getServerUsage() {
    return serverUsage.get();
  }

  private record Client(TidemarkClient client) implements DriverClient {
    @Override
    public void read(Consumer<Snapshot> body) {
      try {
        client.read(
            transaction -> {
              body.accept(new Reads(transaction));
            });
      } catch (TidemarkException e) {
        throw translateException(e);
      }
    }

    @Override
    public void readLatest(Consumer<Snapshot> body) {
      try (Transaction transaction = client.beginLatest()) {
        body.accept(new Reads(transaction));
      } catch (TidemarkException e) {
        throw translateException(e);
      }
    }

    @Override
    public long write(Consumer<Snapshot.Writable> body) {
      long[] commitTid = new long[1];
      try {
        client.run(
            transaction -> {
              body.accept(new Writes(transaction.afterCommit(tid -> commitTid[0] = tid)));
            });
      } catch (TidemarkException e) {
        throw translateException(e);
      }
      return commitTid[0];
    }

    @Override
    public OptionalLong resolveOutcome(OutcomeUnknownException unknown) {
      var cause = (CommitOutcomeUnknownException) Objects.requireNonNull(unknown.getCause());
      return client.resolveCommit(cause.getCommitId());
    }

    @Override
    public long allocateOids(int count) {
      if (count <= Limits.MAX_COMMIT_OBJECTS) {
        return client.allocateOids(count);
      }
      long firstOid;
      do {
        firstOid = client.claimOids(0);
      } while (client.claimOids(firstOid + count - 1) != firstOid);
      return firstOid;
    }

    @Override
    public long getVisibleTid() {
      return client.getLastTid();
    }

    @Override
    public CacheCounts getCacheCounts() {
      return readCounts(client);
    }

    @Override
    public void close() {
      client.close();
    }

    private RuntimeException translateException(TidemarkException exception) {
      return switch (exception) {
        case CommitOutcomeUnknownException unknown -> new OutcomeUnknownException(unknown);
        case HistoryDivergedException diverged -> new DivergedException(diverged);
        default -> new NotSavedException(exception);
      };
    }
  }

  private static class Reads implements Snapshot {
    private final ReadTransaction transaction;

    Reads(ReadTransaction transaction) {
      this.transaction = transaction;
    }

    @Override
    public long getTid() {
      return transaction.getSnapshotTid();
    }

    @Override
    public long read(long oid, ToLongFunction<ByteBuffer> reader) {
      try {
        return transaction.read(oid, (_, data) -> reader.applyAsLong(data));
      } catch (ObjectNotFoundException _) {
        return 0;
      }
    }

    @Override
    public List<byte @Nullable []> loadAll(long[] oids) {
      List<byte @Nullable []> payloads = new ArrayList<>(oids.length);
      for (ObjectVersion version : transaction.loadVersions(oids)) {
        payloads.add(version.data());
      }
      return payloads;
    }
  }

  private static final class Writes extends Reads implements Snapshot.Writable {
    private final Transaction writer;

    Writes(Transaction transaction) {
      super(transaction);
      writer = transaction;
    }

    @Override
    public void create(long oid, byte[] payload) {
      writer.create(oid, payload);
    }

    @Override
    public void update(long oid, byte[] payload) {
      writer.store(oid, payload);
    }

    @Override
    public void delete(long oid) {
      writer.delete(oid);
    }
  }
}
