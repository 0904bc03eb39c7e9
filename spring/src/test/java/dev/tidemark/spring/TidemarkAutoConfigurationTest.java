package dev.tidemark.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.StaleVersionException;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.UnavailableException;
import dev.tidemark.client.metrics.ClientMetrics;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.Ref;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.springframework.aop.Advisor;
import org.springframework.aop.framework.Advised;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.aop.support.DefaultPointcutAdvisor;
import org.springframework.boot.autoconfigure.ImportAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.boot.health.contributor.HealthIndicator;
import org.springframework.boot.health.contributor.Status;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.dao.ConcurrencyFailureException;
import org.springframework.transaction.IllegalTransactionStateException;
import org.springframework.transaction.NestedTransactionNotSupportedException;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.TransactionManager;
import org.springframework.transaction.TransactionStatus;
import org.springframework.transaction.TransactionTimedOutException;
import org.springframework.transaction.UnexpectedRollbackException;
import org.springframework.transaction.annotation.Isolation;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.interceptor.MatchAlwaysTransactionAttributeSource;
import org.springframework.transaction.interceptor.TransactionAspectSupport;
import org.springframework.transaction.interceptor.TransactionInterceptor;
import org.springframework.transaction.support.SimpleTransactionStatus;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;

class TidemarkAutoConfigurationTest {
  record Count(int value) {}

  interface Body {
    void run() throws Exception;
  }

  /** Runs a body under each kind of annotation. */
  static class Scopes {
    @Transactional(label = "edit")
    public void runRequired(Body body) throws Exception {
      body.run();
    }

    @Transactional
    public <T> T callRequired(Supplier<T> body) {
      return body.get();
    }

    @Transactional("tidemarkTransactionManager")
    public void runQualified(Body body) throws Exception {
      body.run();
    }

    @Transactional(noRollbackFor = IllegalStateException.class)
    public void runWithoutRollback(Body body) throws Exception {
      body.run();
    }

    @Transactional(readOnly = true)
    public void runReadOnly(Body body) throws Exception {
      body.run();
    }

    @Transactional(isolation = Isolation.SERIALIZABLE)
    public void runSerializable(Body body) throws Exception {
      body.run();
    }

    @Transactional(propagation = Propagation.REQUIRES_NEW)
    public void runNew(Body body) throws Exception {
      body.run();
    }
  }

  @ImportAutoConfiguration(TidemarkAutoConfiguration.class)
  @Import(Scopes.class)
  static class Application {}

  static class OtherDatabase {
    @Bean
    PlatformTransactionManager transactionManager() {
      return new PlatformTransactionManager() {
        @Override
        public TransactionStatus getTransaction(TransactionDefinition definition) {
          return new SimpleTransactionStatus();
        }

        @Override
        public void commit(TransactionStatus status) {}

        @Override
        public void rollback(TransactionStatus status) {}
      };
    }
  }

  private static EmbeddedServer server;
  private static ConfigurableApplicationContext context;

  private final ObjectDatabase database = context.getBean(ObjectDatabase.class);
  private final TidemarkTransactions transactions = context.getBean(TidemarkTransactions.class);
  private final Scopes scopes = context.getBean(Scopes.class);
  private final Ref<Count> count = database.run(tx -> tx.create(new Count(0)));
  private final List<Integer> outcomes = new ArrayList<>();

  @BeforeAll
  static void startApplication() {
    server = EmbeddedServer.start();
    context = startContext(Application.class);
  }

  @AfterAll
  static void stopApplication() {
    context.close();
    server.close();
  }

  @Test
  void aConflictRepeatsTheOutermostMethodWithItsInnerAdvice() throws Exception {
    AtomicInteger adviceCount = new AtomicInteger();
    MethodInterceptor advice =
        invocation -> {
          adviceCount.incrementAndGet();
          return invocation.proceed();
        };
    ((Advised) scopes).addAdvice(advice);
    server.injectConflict();
    scopes.runRequired(
        () -> {
          recordOutcome();
          scopes.runRequired(this::increment);
          assertThat(readCount()).isEqualTo(1);
        });
    ((Advised) scopes).removeAdvice(advice);

    assertThat(readCount()).isEqualTo(1);
    assertThat(adviceCount).hasValue(4);
    assertThat(outcomes)
        .containsExactly(
            TransactionSynchronization.STATUS_ROLLED_BACK,
            TransactionSynchronization.STATUS_COMMITTED);
    assertThat(database.listRevisions(count, 1).getFirst().label()).isEqualTo("edit");
  }

  @Test
  void concurrentTemplatesLoseNoUpdate() {
    TransactionTemplate template = context.getBean(TransactionTemplate.class);
    Stream.generate(() -> 0).limit(200).toList().parallelStream()
        .forEach(_ -> template.executeWithoutResult(_ -> increment()));
    assertThat(readCount()).isEqualTo(200);
  }

  @Test
  void theRollbackRulesApplyToTheLastAttempt() throws Exception {
    assertThatThrownBy(() -> scopes.runRequired(() -> incrementAndThrow(new ArithmeticException())))
        .isInstanceOf(ArithmeticException.class);
    assertThat(readCount()).isZero();
    assertThatThrownBy(() -> scopes.runRequired(() -> incrementAndThrow(new IOException())))
        .isInstanceOf(IOException.class);
    assertThat(readCount()).isEqualTo(1);

    server.injectConflict();
    scopes.runRequired(
        () -> {
          recordOutcome();
          increment();
          if (outcomes.isEmpty()) {
            throw new IOException();
          }
        });
    assertThat(readCount()).isEqualTo(2);
  }

  @Test
  void aSavedAttemptThrowsNoExceptionOfAnyEarlierAttempt() throws Exception {
    server.injectConflict();
    scopes.runRequired(
        () -> {
          recordOutcome();
          increment();
          if (outcomes.size() < 2) {
            throw outcomes.isEmpty() ? new IOException() : new UnavailableException("injected");
          }
        });
    assertThat(outcomes).hasSize(3);
    assertThat(readCount()).isEqualTo(1);
  }

  @Test
  void anApplicationsOwnAdvisorThrowsNoExceptionOfAnEarlierAttempt() throws Exception {
    TransactionManager manager = context.getBean(TidemarkTransactionManager.class);
    Advisor advisor =
        new DefaultPointcutAdvisor(
            new TransactionInterceptor(manager, new MatchAlwaysTransactionAttributeSource()));
    ProxyFactory factory = new ProxyFactory(new Scopes());
    factory.addAdvisor(
        (Advisor) context.getAutowireCapableBeanFactory().initializeBean(advisor, "advisor"));
    server.injectConflict();
    ((Scopes) factory.getProxy())
        .runRequired(
            () -> {
              recordOutcome();
              increment();
              if (outcomes.isEmpty()) {
                throw new IOException();
              }
            });
    assertThat(readCount()).isEqualTo(1);
  }

  @Test
  void aWovenAspectThrowsOnlyTheExceptionOfTheSavedAttempt() throws Exception {
    Scopes proxy = createProxyWithWovenAspect();
    server.injectConflict();
    assertThatThrownBy(
            () ->
                proxy.runRequired(
                    () -> {
                      recordOutcome();
                      increment();
                      if (outcomes.isEmpty()) {
                        throw new IOException();
                      }
                    }))
        .isInstanceOf(ConcurrencyFailureException.class);
    assertThat(readCount()).isZero();

    server.injectConflict();
    assertThatThrownBy(() -> proxy.runRequired(() -> incrementAndThrow(new IOException())))
        .isInstanceOf(IOException.class);
    assertThat(readCount()).isEqualTo(1);

    server.injectConflict();
    proxy.runRequired(this::increment);
    assertThat(readCount()).isEqualTo(2);
  }

  /** Calls Spring as the aspect of {@code spring-aspects} does. */
  private static final class WovenAspect extends TransactionAspectSupport {
    Object invoke(MethodInvocation invocation) throws Throwable {
      return invokeWithinTransaction(invocation.getMethod(), Scopes.class, invocation::proceed);
    }
  }

  private Scopes createProxyWithWovenAspect() {
    WovenAspect aspect = new WovenAspect();
    aspect.setTransactionManager(context.getBean(TidemarkTransactionManager.class));
    aspect.setTransactionAttributeSource(new MatchAlwaysTransactionAttributeSource());
    ProxyFactory factory = new ProxyFactory(new Scopes());
    factory.addAdvice((MethodInterceptor) aspect::invoke);
    context.getAutowireCapableBeanFactory().initializeBean(aspect, "transactions");
    return (Scopes) factory.getProxy();
  }

  @Test
  void theRollbackRulesApplyToAReturnedFuture() {
    incrementAndReturn(CompletableFuture.failedFuture(new ArithmeticException()));
    incrementAndReturn(CompletableFuture.failedStage(new ArithmeticException()));
    incrementAndReturn(CompletableFuture.failedFuture(new CancellationException()));
    assertThat(readCount()).isZero();

    incrementAndReturn(CompletableFuture.failedFuture(new IOException()));
    incrementAndReturn(CompletableFuture.completedStage(1));
    incrementAndReturn(new CompletableFuture<>());
    assertThat(readCount()).isEqualTo(3);
  }

  @Test
  void aFailedParticipantRollsBackItsCaller() {
    assertThatThrownBy(
            () ->
                scopes.runRequired(
                    () ->
                        assertThatThrownBy(
                                () ->
                                    scopes.runRequired(
                                        () -> incrementAndThrow(new ArithmeticException())))
                            .isInstanceOf(ArithmeticException.class)))
        .isInstanceOf(UnexpectedRollbackException.class);
    assertThat(readCount()).isZero();
  }

  @Test
  void staleVersionsAndUnknownOutcomesAreNotRetried() {
    assertThatThrownBy(
            () ->
                scopes.runRequired(
                    () -> {
                      recordOutcome();
                      transactions.getTransaction().setIfCurrent(count, 1, new Count(7));
                    }))
        .isInstanceOf(StaleVersionException.class);
    server.injectUnknownOutcome(false);
    assertThatThrownBy(
            () ->
                scopes.runRequired(
                    () -> {
                      recordOutcome();
                      increment();
                    }))
        .isInstanceOf(CommitOutcomeUnknownException.class);
    assertThat(outcomes)
        .containsExactly(
            TransactionSynchronization.STATUS_ROLLED_BACK,
            TransactionSynchronization.STATUS_UNKNOWN);
  }

  @Test
  void aNewTransactionOutlivesItsCaller() {
    assertThatThrownBy(
            () ->
                scopes.runRequired(
                    () -> {
                      scopes.runNew(this::increment);
                      assertThat(transactions.getSnapshot().get(count).value()).isZero();
                      throw new ArithmeticException();
                    }))
        .isInstanceOf(ArithmeticException.class);
    assertThat(readCount()).isEqualTo(1);
  }

  @Test
  void aSerializableParticipantChecksItsReads() throws Exception {
    Ref<Count> copy = database.run(tx -> tx.create(new Count(0)));
    scopes.runRequired(
        () -> {
          recordOutcome();
          scopes.runSerializable(
              () -> transactions.getTransaction().set(copy, new Count(readCount())));
          if (outcomes.isEmpty()) {
            scopes.runNew(this::increment);
          }
        });
    assertThat(database.<Count>read(tx -> tx.get(copy))).isEqualTo(new Count(1));
  }

  @Test
  void whatCannotBeHonouredIsRefused() {
    assertThatThrownBy(this::increment).hasMessageContaining("no Tidemark transaction");
    assertThatThrownBy(() -> scopes.runReadOnly(this::increment)).hasMessageContaining("readOnly");
    assertThatThrownBy(() -> runTemplate(Propagation.MANDATORY))
        .isInstanceOf(IllegalTransactionStateException.class);
    assertThatThrownBy(() -> scopes.runRequired(() -> runTemplate(Propagation.NESTED)))
        .isInstanceOf(NestedTransactionNotSupportedException.class);
    assertThatThrownBy(() -> scopes.runRequired(() -> runTemplate(Propagation.NOT_SUPPORTED)))
        .hasMessageContaining("NOT_SUPPORTED");
    assertThatThrownBy(() -> scopes.runRequired(() -> runTemplate(Propagation.NEVER)))
        .hasMessageContaining("never");
    assertThatThrownBy(() -> database.execute(_ -> runTemplate(Propagation.REQUIRED)))
        .hasMessageContaining("inside another run");
    TransactionTemplate expired = createTemplate();
    expired.setTimeout(0);
    assertThatThrownBy(() -> expired.executeWithoutResult(_ -> {}))
        .isInstanceOf(TransactionTimedOutException.class);
    assertThat(readCount()).isZero();
  }

  @Test
  void anExplicitTransactionRollsBack() {
    PlatformTransactionManager manager = context.getBean(PlatformTransactionManager.class);
    TransactionStatus status = manager.getTransaction(null);
    runTemplate(Propagation.MANDATORY);
    assertThat(transactions.getSnapshot().get(count).value()).isEqualTo(1);
    manager.rollback(status);
    assertThat(readCount()).isZero();
  }

  @Test
  void methodsThatJoinAnExplicitTransactionReadItsWrites() throws Exception {
    PlatformTransactionManager manager = context.getBean(PlatformTransactionManager.class);
    TransactionStatus status = manager.getTransaction(null);
    try {
      for (int index = 0; index < 2; index++) {
        scopes.runRequired(
            () -> transactions.getTransaction().set(count, new Count(readCount() + 1)));
      }
      scopes.runRequired(
          () ->
              assertThatThrownBy(() -> database.run(_ -> true))
                  .hasMessageContaining("inside another run"));
    } finally {
      manager.commit(status);
    }
    assertThat(readCount()).isEqualTo(2);
  }

  @Test
  void aLaggingSnapshotRepeatsTheMethodWhateverItsRollbackRules() throws Exception {
    List<Long> tids = new ArrayList<>();
    scopes.runWithoutRollback(
        () -> {
          increment();
          if (tids.isEmpty()) {
            try (var other = database.begin()) {
              var _ = other.create(new Count(0));
              tids.add(other.commit());
            }
          }
          assertThat(database.<Long>readAtLeast(tids.getFirst(), tx -> tx.getSnapshotTid()))
              .isGreaterThanOrEqualTo(tids.getFirst());
          increment();
        });
    assertThat(readCount()).isEqualTo(2);
  }

  @Test
  void anotherDatabaseKeepsTheUnqualifiedAnnotation() throws Exception {
    try (var both = startContext(Application.class, OtherDatabase.class)) {
      Scopes bothScopes = both.getBean(Scopes.class);
      TidemarkTransactions bothTransactions = both.getBean(TidemarkTransactions.class);
      assertThatThrownBy(() -> bothScopes.runRequired(bothTransactions::getSnapshot))
          .hasMessageContaining("tidemarkTransactionManager");
      bothScopes.runQualified(bothTransactions::getSnapshot);
    }
  }

  @Test
  void healthFollowsTheConnection() {
    HealthIndicator indicator = context.getBean(HealthIndicator.class);
    assertThat(context.getBeansOfType(ClientMetrics.class)).hasSize(1);
    assertThat(context.getBean(TidemarkClient.class).getCacheSizeBytes()).isEqualTo(16 << 20);
    for (boolean reachable : new boolean[] {false, true}) {
      server.setReachable(reachable);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> indicator.health().getStatus().equals(reachable ? Status.UP : Status.DOWN));
    }
  }

  @Test
  void missingAndMisspelledPropertiesAreNamed() {
    assertThatThrownBy(() -> new SpringApplicationBuilder(Application.class).run())
        .hasMessageContaining("tidemark.servers");
    assertThatThrownBy(
            () -> new SpringApplicationBuilder(Application.class).run("--tidemark.cache-dir=cache"))
        .hasStackTraceContaining("tidemark.cache-dir");
  }

  private static ConfigurableApplicationContext startContext(Class<?>... sources) {
    return new SpringApplicationBuilder(sources)
        .run(
            "--tidemark.servers=" + server.getAddress(),
            "--tidemark.types=" + Count.class.getName(),
            "--tidemark.cache-size=16MB");
  }

  private static TransactionTemplate createTemplate() {
    return new TransactionTemplate(context.getBean(TidemarkTransactionManager.class));
  }

  private void runTemplate(Propagation propagation) {
    TransactionTemplate template = createTemplate();
    template.setPropagationBehavior(propagation.value());
    template.executeWithoutResult(_ -> increment());
  }

  private void increment() {
    transactions.getTransaction().update(count, old -> new Count(old.value() + 1));
  }

  private void incrementAndThrow(Exception failure) throws Exception {
    increment();
    throw failure;
  }

  private void incrementAndReturn(Object result) {
    Object returned =
        scopes.callRequired(
            () -> {
              increment();
              return result;
            });
    assertThat(returned).isSameAs(result);
  }

  private int readCount() {
    return database.read(tx -> tx.get(count).value());
  }

  private void recordOutcome() {
    TransactionSynchronizationManager.registerSynchronization(
        new TransactionSynchronization() {
          @Override
          public void afterCompletion(int status) {
            outcomes.add(status);
          }
        });
  }
}
