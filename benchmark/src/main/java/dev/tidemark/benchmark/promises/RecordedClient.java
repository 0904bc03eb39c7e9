package dev.tidemark.benchmark.promises;

import dev.tidemark.benchmark.promises.Event.Begin;
import dev.tidemark.benchmark.promises.Event.Source;
import dev.tidemark.benchmark.promises.Event.Version;
import dev.tidemark.client.Change;
import dev.tidemark.client.ClientStatistics;
import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.InvalidationListener;
import dev.tidemark.client.Isolation;
import dev.tidemark.client.ObjectVersion;
import dev.tidemark.client.ReadTransaction;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkException;
import dev.tidemark.client.Transaction;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Runs random transactions on one client and records them. Several threads may share it. */
final class RecordedClient {
  private static final long FAILURE_DELAY_NANOS = 10_000_000;

  private final TidemarkClient client;
  private final RecordFile record;
  private final Accounts accounts;
  private final SharedValues shared;

  /** The highest TID that this client has saved or that its listener has received. */
  private final AtomicLong knownTid = new AtomicLong();

  private @Nullable ClientStatistics previousStatistics;

  RecordedClient(
      TidemarkClient client,
      RecordFile record,
      Accounts accounts,
      SharedValues shared,
      boolean recordsListener) {
    this.client = client;
    this.record = record;
    this.accounts = accounts;
    this.shared = shared;
    recordStatistics();
    client.addListener(new Listener(recordsListener));
  }

  static void createAccounts(TidemarkClient client, RecordFile record, Accounts accounts) {
    try (Transaction transaction = client.beginLatest()) {
      RecordedWrites writes = new RecordedWrites(transaction, record);
      long firstOid = accounts.firstOid();
      LongStream.range(firstOid, firstOid + Accounts.OBJECT_COUNT).forEach(writes::createObject);
      writes.recordAttempt();
      writes.recordOutcome(transaction.commit(), "commit");
    }
  }

  void runRandomTransaction() {
    int percentile = ThreadLocalRandom.current().nextInt(100);
    runRecordingFailure(
        percentile < 60
            ? this::readGroups
            : percentile < 90 ? this::commitOnce : this::commitWithRetries);
  }

  /** Keeps one transaction open for 10 s, and keeps reading cached and other groups in it. */
  void runLongTransaction() {
    runRecordingFailure(
        () -> {
          long beginMicros = RecordFile.getTimeMicros();
          long minimumTid = getMinimumTid();
          try (ReadTransaction transaction = client.beginRead()) {
            Begin begin =
                new Begin(Source.BEGIN, beginMicros, minimumTid, transaction.getSnapshotTid());
            // A miss would block during an outage, so half of these transactions have only hits.
            boolean repeatsReads = ThreadLocalRandom.current().nextBoolean();
            long[] oids = chooseOids(1);
            while (RecordFile.getTimeMicros() - beginMicros < 10_000_000) {
              recordReads(transaction, begin, repeatsReads ? oids : chooseOids(1));
              LockSupport.parkNanos(20_000_000);
            }
          }
        });
  }

  synchronized void recordStatistics() {
    ClientStatistics now = client.getStatistics();
    ClientStatistics before = previousStatistics;
    record.append(
        before == null
            ? new Event.Statistics(
                now.cacheEntryCount(), 0, 0, 0, 0, now.cacheResetCount(), now.cacheFaultCount())
            : new Event.Statistics(
                0,
                now.hitCount() - before.hitCount(),
                now.missCount() - before.missCount(),
                now.crossedReplyCount() - before.crossedReplyCount(),
                now.reconnectionCount() - before.reconnectionCount(),
                now.cacheResetCount() - before.cacheResetCount(),
                now.cacheFaultCount() - before.cacheFaultCount()));
    previousStatistics = now;
  }

  private void runRecordingFailure(Runnable body) {
    try {
      body.run();
    } catch (RuntimeException e) {
      record.append(RecordedWrites.describeFailure(e));
      LockSupport.parkNanos(FAILURE_DELAY_NANOS);
    }
  }

  private void readGroups() {
    RandomGenerator random = ThreadLocalRandom.current();
    int percentile = random.nextInt(100);
    Source source =
        percentile < 85
            ? Source.BEGIN
            : percentile < 92 ? Source.LATEST : percentile < 97 ? Source.AT_LEAST : Source.AT;
    long beginMicros = RecordFile.getTimeMicros();
    long minimumTid =
        switch (source) {
          case AT_LEAST -> Math.max(getMinimumTid(), shared.getHighestTid());
          case AT -> shared.chooseRecentTid(client.getLastTid());
          default -> getMinimumTid();
        };
    try (ReadTransaction transaction =
        switch (source) {
          case LATEST -> client.beginLatest();
          case AT_LEAST -> client.beginAtLeast(minimumTid);
          case AT -> client.beginAt(minimumTid);
          default -> client.beginRead();
        }) {
      Begin begin = new Begin(source, beginMicros, minimumTid, transaction.getSnapshotTid());
      recordReads(
          transaction,
          begin,
          random.nextInt(10) == 0 ? shared.chooseRecentOids() : chooseOids(1 + random.nextInt(2)));
    }
  }

  private void commitOnce() {
    RandomGenerator random = ThreadLocalRandom.current();
    long beginMicros = RecordFile.getTimeMicros();
    long minimumTid = getMinimumTid();
    try (Transaction transaction = client.begin()) {
      RecordedWrites writes = transferBalances(transaction, beginMicros, minimumTid, chooseOids(1));
      if (random.nextInt(3) > 0) {
        noteSavedTid(writes.recordCommit(client, "commit", transaction::commit));
        return;
      }
      LongSupplier commitInTwoPhases =
          () -> {
            transaction.vote();
            if (random.nextInt(10) > 0) {
              return transaction.finish();
            }
            transaction.abort();
            return Event.NONE;
          };
      noteSavedTid(writes.recordCommit(client, "finish", commitInTwoPhases));
    }
  }

  /** One in 200 of these transactions writes about 150 objects, and so needs reservations. */
  private void commitWithRetries() {
    int groupCount = ThreadLocalRandom.current().nextInt(200) == 0 ? 50 : 2;
    long beginMicros = RecordFile.getTimeMicros();
    long minimumTid = getMinimumTid();
    AtomicReference<@Nullable RecordedWrites> pendingWrites = new AtomicReference<>();
    Runnable recordUnsaved =
        () ->
            Optional.ofNullable(pendingWrites.getAndSet(null))
                .ifPresent(writes -> writes.recordOutcome(Event.NONE, "run"));
    long seed = ThreadLocalRandom.current().nextLong();
    try {
      client.run(
          transaction -> {
            recordUnsaved.run();
            long[] oids = chooseOids(new SplittableRandom(seed), groupCount);
            RecordedWrites writes = transferBalances(transaction, beginMicros, minimumTid, oids);
            pendingWrites.set(writes);
            transaction.afterCommit(
                tid -> {
                  writes.recordOutcome(tid, "run");
                  noteSavedTid(tid);
                });
          });
    } catch (TidemarkException e) {
      RecordedWrites writes = pendingWrites.get();
      if (writes == null) {
        throw e;
      }
      writes.recordCommitFailure(e);
      if (!(e instanceof CommitOutcomeUnknownException)) {
        recordUnsaved.run();
      }
      LockSupport.parkNanos(FAILURE_DELAY_NANOS);
    }
  }

  private RecordedWrites transferBalances(
      Transaction transaction, long beginMicros, long minimumTid, long[] oids) {
    RandomGenerator random = ThreadLocalRandom.current();
    Begin begin = new Begin(Source.BEGIN, beginMicros, minimumTid, transaction.getSnapshotTid());
    List<Version> versions = recordReads(transaction, begin, oids);
    RecordedWrites writes = new RecordedWrites(transaction, record);
    int accountCount = Accounts.GROUP_SIZE - 1;
    for (int groupStart = 0; groupStart < versions.size(); groupStart += Accounts.GROUP_SIZE) {
      int payerIndex = random.nextInt(accountCount);
      Version payer = versions.get(groupStart + payerIndex);
      Version payee =
          versions.get(groupStart + (payerIndex + random.nextInt(1, accountCount)) % accountCount);
      long amount = random.nextLong(1, 100);
      writes.storeBalance(payer.oid(), payer.balance() - amount);
      writes.storeBalance(payee.oid(), payee.balance() + amount);
    }
    switch (random.nextInt(20)) {
      case 0 -> {
        long[] recentOids = shared.chooseRecentOids();
        recordReads(transaction, begin, recentOids).stream()
            .filter(version -> version.attemptId() != Event.NONE)
            .limit(1)
            .forEach(version -> writes.deleteObject(version.oid()));
      }
      case 1, 2, 3 -> {
        transaction.setIsolation(Isolation.SERIALIZABLE);
        versions.forEach(version -> writes.addCheckedOid(version.oid()));
      }
      case 4 -> {
        long unreadOid = chooseOids(1)[0];
        transaction.checkCurrent(unreadOid);
        writes.addCheckedOid(unreadOid);
      }
      case 5 -> {
        long unreadOid = chooseOids(1)[accountCount];
        writes.storeBalance(unreadOid, 0);
      }
      case 6 -> {
        long newOid = transaction.allocateOids(1);
        shared.addRecentOid(newOid);
        writes.createObject(newOid);
      }
      default -> {}
    }
    writes.recordAttempt();
    return writes;
  }

  private List<Version> recordReads(ReadTransaction transaction, Begin begin, long[] oids) {
    long readMicros = RecordFile.getTimeMicros();
    List<ObjectVersion> loaded =
        ThreadLocalRandom.current().nextBoolean()
            ? transaction.loadVersions(oids)
            : Arrays.stream(oids).mapToObj(transaction::loadVersion).toList();
    List<Version> versions = loaded.stream().map(Accounts::decodeVersion).toList();
    record.append(
        new Event.Reads(
            begin, readMicros, RecordFile.getTimeMicros(), client.getLastTid(), versions));
    return versions;
  }

  private long[] chooseOids(int groupCount) {
    return chooseOids(ThreadLocalRandom.current(), groupCount);
  }

  private long[] chooseOids(RandomGenerator random, int groupCount) {
    return IntStream.generate(() -> Accounts.chooseGroup(random))
        .distinct()
        .limit(groupCount)
        .boxed()
        .flatMapToLong(accounts::listOids)
        .toArray();
  }

  private long getMinimumTid() {
    return Math.max(knownTid.get(), client.getLastTid());
  }

  private void noteSavedTid(long tid) {
    knownTid.accumulateAndGet(tid, Math::max);
    shared.addSavedTid(tid);
  }

  /** Owned by the client's listener thread. */
  private final class Listener implements InvalidationListener {
    private final boolean recordsEvents;
    private long previousTid = Event.NONE;

    Listener(boolean recordsEvents) {
      this.recordsEvents = recordsEvents;
    }

    @Override
    public void onCommit(Change change) {
      knownTid.accumulateAndGet(change.tid(), Math::max);
      if (recordsEvents && previousTid != Event.NONE) {
        List<Long> oids = Arrays.stream(change.oids()).boxed().toList();
        record.append(new Event.Invalidation(previousTid, change.tid(), oids));
      }
      previousTid = change.tid();
    }

    @Override
    public void onGap(long gapStartTid, long lastTid) {
      previousTid = lastTid;
    }

    @Override
    public void onReset(long cacheGeneration, long lastTid) {
      previousTid = lastTid;
    }
  }
}
