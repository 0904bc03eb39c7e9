package dev.tidemark.spring;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.boot.context.properties.bind.BindResult;
import org.springframework.boot.context.properties.bind.Bindable;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.boot.context.properties.bind.PropertySourcesPlaceholdersResolver;
import org.springframework.boot.context.properties.source.ConfigurationPropertySource;
import org.springframework.boot.context.properties.source.ConfigurationPropertySources;
import org.springframework.core.env.ConfigurableEnvironment;
import org.springframework.core.env.SystemEnvironmentPropertySource;

/**
 * The environment variables of the {@code tidemark} command. Spring's relaxed binding maps them to
 * {@link TidemarkProperties}, so an application that starts in an operator's shell would get the
 * operator's cluster and certificate in place of its own.
 */
final class CommandVariables {
  private static final Logger LOG = LoggerFactory.getLogger(CommandVariables.class);
  private static final List<String> VARIABLES =
      List.of("TIDEMARK_SERVERS", "TIDEMARK_CERTIFICATES", "TIDEMARK_SITE");
  private static final Bindable<List<String>> VALUES = Bindable.listOf(String.class);

  private CommandVariables() {}

  /** Throws if a variable replaces a different value of the application's configuration. */
  static void checkOverrides(ConfigurableEnvironment environment) {
    List<ConfigurationPropertySource> applicationSources = new ArrayList<>();
    for (ConfigurationPropertySource source : ConfigurationPropertySources.get(environment)) {
      if (!(source.getUnderlyingSource() instanceof SystemEnvironmentPropertySource)) {
        applicationSources.add(source);
      }
    }
    Binder applicationBinder =
        new Binder(applicationSources, new PropertySourcesPlaceholdersResolver(environment));
    for (String variable : VARIABLES) {
      if (!environment.containsProperty(variable)) {
        continue;
      }
      String property = variable.toLowerCase(Locale.ROOT).replace('_', '.');
      List<String> effective = Binder.get(environment).bind(property, VALUES).orElseGet(List::of);
      BindResult<List<String>> configured = applicationBinder.bind(property, VALUES);
      if (!configured.isBound()) {
        LOG.warn("{} is {}, from the environment variable {}", property, effective, variable);
      } else if (!configured.get().equals(effective)) {
        throw new IllegalStateException(
            ("%1$s is %2$s, but the environment variable %3$s, which the tidemark command also"
                    + " uses, would replace it with %4$s. Unset the variable, or accept it with"
                    + " %1$s=${%3$s}")
                .formatted(property, configured.get(), variable, effective));
      }
    }
  }
}
