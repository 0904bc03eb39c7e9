package dev.tidemark.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.Ref;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.aopalliance.intercept.MethodInterceptor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.aop.framework.ProxyFactoryBean;
import org.springframework.aop.framework.autoproxy.BeanNameAutoProxyCreator;
import org.springframework.boot.autoconfigure.ImportAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.support.GenericApplicationContext;
import org.springframework.dao.ConcurrencyFailureException;
import org.springframework.transaction.interceptor.MatchAlwaysTransactionAttributeSource;
import org.springframework.transaction.interceptor.TransactionAttributeSourceAdvisor;
import org.springframework.transaction.interceptor.TransactionInterceptor;
import org.springframework.transaction.interceptor.TransactionProxyFactoryBean;

/** However a proxy is configured, a retry saves all of its last attempt, or nothing. */
class ProxyRetryTest {
  record Count(int value) {}

  interface Service {
    void sellItem() throws IOException;
  }

  enum ProxySource {
    BEAN_NAME_CREATOR,
    PROXY_FACTORY_BEAN,
    TRANSACTION_FACTORY_BEAN,
    SOURCE_ADVISOR,
    NESTED_PROXY
  }

  @ImportAutoConfiguration(TidemarkAutoConfiguration.class)
  static class Application {}

  private final EmbeddedServer server = EmbeddedServer.start();
  private final AtomicInteger attemptCount = new AtomicInteger();
  private ConfigurableApplicationContext context;
  private int failingAttemptCount = 1;
  private Ref<Count> sales;
  private Ref<Count> auditEntries;

  private final Service target =
      () -> {
        incrementCount(sales);
        if (attemptCount.incrementAndGet() <= failingAttemptCount) {
          throw new IOException("sold out");
        }
      };

  private final MethodInterceptor auditAdvice =
      invocation -> {
        incrementCount(auditEntries);
        return invocation.proceed();
      };

  @AfterEach
  void stopApplication() {
    context.close();
    server.close();
  }

  @ParameterizedTest
  @EnumSource
  void aProxyOfTheContextRepeatsItsInnerAdviceAndReportsTheLastAttempt(ProxySource source)
      throws IOException {
    startApplication(source);
    server.injectConflict();

    context.getBean("service", Service.class).sellItem();

    assertThat(attemptCount).hasValue(2);
    assertCounts(1);

    server.injectConflict();
    context.getBean("service", Service.class).sellItem();
    assertCounts(2);

    failingAttemptCount = Integer.MAX_VALUE;
    server.injectConflict();
    assertThatThrownBy(context.getBean("service", Service.class)::sellItem)
        .isInstanceOf(IOException.class);
    assertThat(attemptCount).hasValue(6);
    assertCounts(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aProxyThatCannotBeAdaptedGetsNoSecondAttempt(boolean isFrozenBean) {
    startApplication(ProxySource.SOURCE_ADVISOR);
    ProxyFactory factory = createProxyFactory();
    factory.setFrozen(isFrozenBean);
    Service service = (Service) factory.getProxy();
    if (isFrozenBean) {
      context.getAutowireCapableBeanFactory().initializeBean(service, "frozen");
    }
    server.injectConflict();

    assertThatThrownBy(service::sellItem).isInstanceOf(ConcurrencyFailureException.class);

    assertThat(attemptCount).hasValue(1);
    assertCounts(0);
  }

  @Test
  void initializeBeanAdaptsAProxyFromOutsideTheContext() throws IOException {
    startApplication(ProxySource.SOURCE_ADVISOR);
    Service service = (Service) createProxyFactory().getProxy();
    context.getAutowireCapableBeanFactory().initializeBean(service, "outside");
    server.injectConflict();

    service.sellItem();

    assertCounts(1);
  }

  private void startApplication(ProxySource source) {
    context =
        new SpringApplicationBuilder(Application.class)
            .initializers(
                (ConfigurableApplicationContext starting) -> {
                  context = starting;
                  registerService((GenericApplicationContext) starting, source);
                })
            .run(
                "--tidemark.servers=" + server.getAddress(),
                "--tidemark.types=" + Count.class.getName(),
                "--tidemark.cache-size=16MB");
    ObjectDatabase database = context.getBean(ObjectDatabase.class);
    sales = database.run(tx -> tx.create(new Count(0)));
    auditEntries = database.run(tx -> tx.create(new Count(0)));
  }

  private void registerService(GenericApplicationContext beans, ProxySource source) {
    String[] adviceNames = {"ownInterceptor", "audit"};
    beans.registerBean(adviceNames[0], TransactionInterceptor.class, this::createInterceptor);
    beans.registerBean(adviceNames[1], MethodInterceptor.class, () -> auditAdvice);
    switch (source) {
      case BEAN_NAME_CREATOR -> {
        BeanNameAutoProxyCreator creator = new BeanNameAutoProxyCreator();
        creator.setBeanNames("service");
        creator.setInterceptorNames(adviceNames);
        beans.registerBean(BeanNameAutoProxyCreator.class, () -> creator);
        beans.registerBean("service", Service.class, () -> target);
      }
      case PROXY_FACTORY_BEAN -> {
        ProxyFactoryBean factory = new ProxyFactoryBean();
        factory.setTarget(target);
        factory.setInterceptorNames(adviceNames);
        beans.registerBean("service", ProxyFactoryBean.class, () -> factory);
      }
      case TRANSACTION_FACTORY_BEAN -> {
        TransactionProxyFactoryBean factory = new TransactionProxyFactoryBean();
        factory.setTarget(target);
        factory.setTransactionAttributeSource(new MatchAlwaysTransactionAttributeSource());
        factory.setPostInterceptors(new Object[] {auditAdvice});
        beans.registerBean("service", TransactionProxyFactoryBean.class, () -> factory);
      }
      case NESTED_PROXY ->
          beans.registerBean(
              "service",
              Service.class,
              () -> (Service) new ProxyFactory(createProxyFactory().getProxy()).getProxy());
      case SOURCE_ADVISOR ->
          beans.registerBean(
              "service", Service.class, () -> (Service) createProxyFactory().getProxy());
    }
  }

  private ProxyFactory createProxyFactory() {
    ProxyFactory factory = new ProxyFactory(target);
    factory.addAdvisor(new TransactionAttributeSourceAdvisor(createInterceptor()));
    factory.addAdvice(auditAdvice);
    return factory;
  }

  private TransactionInterceptor createInterceptor() {
    TransactionInterceptor interceptor = new TransactionInterceptor();
    interceptor.setBeanFactory(context.getBeanFactory());
    interceptor.setTransactionAttributeSource(new MatchAlwaysTransactionAttributeSource());
    return interceptor;
  }

  private void incrementCount(Ref<Count> count) {
    var transaction = context.getBean(TidemarkTransactions.class).getTransaction();
    transaction.set(count, new Count(transaction.get(count).value() + 1));
  }

  private void assertCounts(int expected) {
    context
        .getBean(ObjectDatabase.class)
        .read(
            tx -> {
              assertThat(tx.get(sales).value()).as("sales").isEqualTo(expected);
              assertThat(tx.get(auditEntries).value()).as("audit entries").isEqualTo(expected);
            });
  }
}
