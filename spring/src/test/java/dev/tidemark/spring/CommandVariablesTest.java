package dev.tidemark.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.spring.TidemarkAutoConfigurationTest.Application;
import dev.tidemark.testkit.EmbeddedServer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.core.env.StandardEnvironment;
import org.springframework.core.env.SystemEnvironmentPropertySource;

class CommandVariablesTest {
  @AutoClose private final EmbeddedServer server = EmbeddedServer.start();
  private final String address = server.getAddress();

  @Test
  void aVariableThatReplacesAConfiguredValueFailsTheStart() {
    Map<String, Object> properties =
        Map.of("tidemark.servers", address, "tidemark.certificates", "web", "tidemark.site", "a");
    for (String variable : List.of("TIDEMARK_SERVERS", "TIDEMARK_CERTIFICATES", "TIDEMARK_SITE")) {
      assertThatThrownBy(
              () -> startApplication(Map.of(variable, address + "," + address), properties))
          .hasMessageContaining("environment variable " + variable);
    }
  }

  @Test
  void aVariableAppliesIfTheConfigurationAgrees() {
    Map<String, Object> variables = Map.of("TIDEMARK_SERVERS", address);
    startApplication(variables, Map.of());
    startApplication(variables, Map.of("tidemark.servers[0]", address));
    startApplication(variables, Map.of("tidemark.servers", "${TIDEMARK_SERVERS:invalid}"));
    startApplication(
        Map.of("TIDEMARK_SERVERS", "invalid"), Map.of(), "--tidemark.servers=" + address);
  }

  private static void startApplication(
      Map<String, Object> variables, Map<String, Object> properties, String... arguments) {
    StandardEnvironment environment = new StandardEnvironment();
    String name = StandardEnvironment.SYSTEM_ENVIRONMENT_PROPERTY_SOURCE_NAME;
    environment
        .getPropertySources()
        .replace(name, new SystemEnvironmentPropertySource(name, variables));
    try (var context =
        new SpringApplicationBuilder(Application.class)
            .environment(environment)
            .properties(properties)
            .run(arguments)) {
      assertThat(context.getBean(TidemarkClient.class).getDatabaseId()).isNotNull();
    }
  }
}
