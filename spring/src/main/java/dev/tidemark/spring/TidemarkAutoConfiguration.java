package dev.tidemark.spring;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.client.TidemarkClientBuilder;
import dev.tidemark.client.metrics.ClientMetrics;
import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.objects.Subscription;
import io.micrometer.core.instrument.binder.MeterBinder;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.AutoConfigureOrder;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.boot.health.contributor.Health;
import org.springframework.boot.health.contributor.HealthIndicator;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Fallback;
import org.springframework.core.Ordered;
import org.springframework.core.env.ConfigurableEnvironment;
import org.springframework.transaction.annotation.AbstractTransactionManagementConfiguration;
import org.springframework.transaction.annotation.EnableTransactionManagement;
import org.springframework.transaction.support.TransactionOperations;
import org.springframework.transaction.support.TransactionTemplate;

/**
 * Defines the beans that the application has not. It runs last, and its transaction manager is a
 * fallback, so that adding it takes {@code @Transactional} away from no other database.
 */
@AutoConfiguration
@AutoConfigureOrder(Ordered.LOWEST_PRECEDENCE)
@EnableConfigurationProperties(TidemarkProperties.class)
public final class TidemarkAutoConfiguration {
  private static final String HEALTH_PROPERTY = "management.health.tidemark.enabled";

  @Bean
  @ConditionalOnMissingBean
  TidemarkClient tidemarkClient(
      TidemarkProperties properties,
      ConfigurableEnvironment environment,
      ObjectProvider<TidemarkClientCustomizer> customizers) {
    CommandVariables.checkOverrides(environment);
    TidemarkClientBuilder builder = properties.createBuilder();
    customizers.orderedStream().forEach(customizer -> customizer.customize(builder));
    return builder.connect();
  }

  @Bean
  @ConditionalOnMissingBean
  ObjectDatabase tidemarkDatabase(TidemarkClient client, TidemarkProperties properties) {
    return ObjectDatabase.open(client, properties.types().toArray(Class<?>[]::new));
  }

  @Bean
  @ConditionalOnMissingBean
  TidemarkTransactions tidemarkTransactions(ObjectDatabase database) {
    return new TidemarkTransactions(database);
  }

  @Bean
  @Fallback
  @ConditionalOnMissingBean
  TidemarkTransactionManager tidemarkTransactionManager(ObjectDatabase database) {
    return new TidemarkTransactionManager(database);
  }

  @Bean
  @ConditionalOnMissingBean(TransactionOperations.class)
  TransactionTemplate tidemarkTransactionTemplate(TidemarkTransactionManager manager) {
    return new TransactionTemplate(manager);
  }

  @Bean
  static RepeatableInvocations tidemarkRepeatableInvocations() {
    return new RepeatableInvocations();
  }

  @Bean
  static RepeatableProxies tidemarkRepeatableProxies() {
    return new RepeatableProxies();
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnMissingBean(AbstractTransactionManagementConfiguration.class)
  @EnableTransactionManagement
  static final class TransactionManagement {}

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(MeterBinder.class)
  static final class Metrics {
    @Bean
    @ConditionalOnMissingBean
    ClientMetrics tidemarkMetrics(TidemarkClient client) {
      return new ClientMetrics(client);
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(HealthIndicator.class)
  @ConditionalOnProperty(name = HEALTH_PROPERTY, matchIfMissing = true)
  static final class SpringBoot4Health {
    @Bean
    @ConditionalOnMissingBean(name = "tidemarkHealthIndicator")
    HealthIndicator tidemarkHealthIndicator(
        TidemarkClient client, ObjectProvider<Subscription> subscriptions) {
      return () -> {
        ClientHealth health = ClientHealth.check(client, subscriptions);
        return Health.status(health.status()).withDetails(health.details()).build();
      };
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(org.springframework.boot.actuate.health.HealthIndicator.class)
  @ConditionalOnMissingClass("org.springframework.boot.health.contributor.HealthIndicator")
  @ConditionalOnProperty(name = HEALTH_PROPERTY, matchIfMissing = true)
  static final class SpringBoot3Health {
    @Bean
    @ConditionalOnMissingBean(name = "tidemarkHealthIndicator")
    org.springframework.boot.actuate.health.HealthIndicator tidemarkHealthIndicator(
        TidemarkClient client, ObjectProvider<Subscription> subscriptions) {
      return () -> {
        ClientHealth health = ClientHealth.check(client, subscriptions);
        return org.springframework.boot.actuate.health.Health.status(health.status())
            .withDetails(health.details())
            .build();
      };
    }
  }
}
