package dev.tidemark.peers;

import dev.tidemark.benchmark.publishing.Corpus;
import dev.tidemark.benchmark.publishing.PublishingDriver;
import dev.tidemark.benchmark.workload.TransactionType;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * The {@code publishing} workload on PostgreSQL. The clients share a connection pool for each kind
 * of transaction, so that no render queues behind a commit. A transaction runs from its start on a
 * platform thread of its pool, and so pays for no further handover.
 */
final class PostgresqlPublishingDriver implements PublishingDriver {
  /** The connections of each pool. */
  record PoolSizes(int renders, int searches, int edits, int publications) {}

  private interface Operation<T> {
    T run(PublishingConnection connection) throws SQLException;
  }

  private final PostgresqlCluster cluster;
  private final int standbyCount;
  private final int clientCount;
  private final Pool renders;
  private final Pool searches;
  private final Pool edits;
  private final Pool publications;
  private final Pool checks = new Pool(1);

  PostgresqlPublishingDriver(
      PostgresqlCluster cluster, int standbyCount, int clientCount, PoolSizes sizes) {
    this.cluster = cluster;
    this.standbyCount = standbyCount;
    this.clientCount = clientCount;
    renders = new Pool(sizes.renders);
    searches = new Pool(sizes.searches);
    edits = new Pool(sizes.edits);
    publications = new Pool(sizes.publications);
  }

  @Override
  public void populate(Corpus corpus, Consumer<String> log) {
    try {
      log.accept("starting PostgreSQL");
      int port = cluster.startPrimary();
      try (PublishingConnection connection = new PublishingConnection(port)) {
        log.accept("storing " + corpus.getInitialArticleCount() + " articles");
        connection.populate(corpus);
        log.accept("allocating the WAL, and starting " + standbyCount + " standbys");
        cluster.allocateWal(connection);
        cluster.startStandbys(connection, standbyCount);
      }
      for (Pool pool : listPools()) {
        while (pool.connections.remainingCapacity() > 0) {
          pool.connections.add(new PublishingConnection(port));
        }
      }
    } catch (IOException | SQLException | InterruptedException e) {
      throw new IllegalStateException("Cannot set up PostgreSQL: " + e.getMessage(), e);
    }
  }

  @Override
  public int getClientCount() {
    return clientCount;
  }

  @Override
  public void startTransaction(TransactionType type, Runnable task) {
    Pool pool =
        switch (type) {
          case RENDER -> renders;
          case SEARCH -> searches;
          case PUBLISH -> publications;
          case EDIT, REINDEX, HOT_UPDATE -> edits;
        };
    pool.executor.execute(task);
  }

  @Override
  public Reading<Optional<Page>> renderPage(int slot, String slug) {
    return new Reading<>(0, 1, renders.runOperation(connection -> connection.renderPage(slug)));
  }

  @Override
  public Reading<List<String>> searchTitles(int slot, List<String> words) {
    return new Reading<>(0, 1, searches.runOperation(connection -> connection.searchTitles(words)));
  }

  @Override
  public Commit publishArticle(int slot, Corpus.Draft draft) {
    return publications.runOperation(connection -> connection.publishArticle(draft));
  }

  @Override
  public Commit editArticle(int slot, String slug, UnaryOperator<String> change) {
    return edits.runOperation(connection -> connection.editArticle(slug, change));
  }

  @Override
  public List<String> checkArticle(int slot, String slug) {
    return checks.runOperation(connection -> connection.checkArticle(slug));
  }

  @Override
  public IndexCheck checkIndexes() {
    return checks.runOperation(PublishingConnection::checkIndexes);
  }

  /** The connections end with the servers. */
  @Override
  public void close() {
    listPools().forEach(pool -> pool.executor.shutdownNow());
  }

  private List<Pool> listPools() {
    return List.of(renders, searches, edits, publications, checks);
  }

  /** As many threads as connections. The generator's limit on transactions bounds the queue. */
  private static final class Pool {
    private final BlockingDeque<PublishingConnection> connections;
    private final ExecutorService executor;

    Pool(int size) {
      connections = new LinkedBlockingDeque<>(size);
      executor =
          Executors.newFixedThreadPool(
              size, Thread.ofPlatform().name("postgresql-", 0).daemon().factory());
    }

    /** Uses the most recently used connection, whose server process has the warmest CPU caches. */
    <T> T runOperation(Operation<T> operation) {
      try {
        PublishingConnection connection = connections.takeFirst();
        try {
          return operation.run(connection);
        } finally {
          connections.addFirst(connection);
        }
      } catch (SQLException | InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }
  }
}
