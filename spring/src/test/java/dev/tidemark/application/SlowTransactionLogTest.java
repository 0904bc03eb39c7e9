package dev.tidemark.application;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.objects.ObjectDatabase;
import dev.tidemark.spring.TidemarkAutoConfiguration;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.springframework.boot.autoconfigure.ImportAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Import;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.support.TransactionTemplate;

/** Its package is not the starter's, since the log omits the frames of that package. */
class SlowTransactionLogTest {
  record Note(int number) {}

  static class Pages {
    @Transactional
    public void renderPage(Runnable body) {
      body.run();
    }
  }

  @ImportAutoConfiguration(TidemarkAutoConfiguration.class)
  @Import(Pages.class)
  static class Application {}

  private final EmbeddedServer server = EmbeddedServer.start();
  private final ConfigurableApplicationContext context =
      new SpringApplicationBuilder(Application.class)
          .run(
              "--tidemark.servers=" + server.getAddress(),
              "--tidemark.types=" + Note.class.getName(),
              "--tidemark.cache-size=16MB",
              "--tidemark.slow-transaction-threshold=1ns");

  @AfterEach
  void stopApplication() {
    context.close();
    server.close();
  }

  @Test
  void namesTheAnnotatedMethod() {
    assertThat(captureLines(() -> context.getBean(Pages.class).renderPage(() -> {})))
        .singleElement()
        .asString()
        .contains(" at " + Pages.class.getName() + ".renderPage took");
  }

  @Test
  void namesTheLineThatCallsATemplate() {
    TransactionTemplate template = context.getBean(TransactionTemplate.class);

    assertThat(captureLines(() -> template.executeWithoutResult(_ -> {})))
        .singleElement()
        .asString()
        .contains("SlowTransactionLogTest.java:");
  }

  @Test
  void namesTheLineOfATransactionWithinAnAnnotatedMethod() {
    ObjectDatabase database = context.getBean(ObjectDatabase.class);
    Pages pages = context.getBean(Pages.class);

    assertThat(
            captureLines(
                () -> pages.renderPage(() -> database.getClient().runIndependently(_ -> true))))
        .satisfiesExactly(
            inner -> assertThat(inner).contains("SlowTransactionLogTest.java:"),
            outer -> assertThat(outer).contains(".renderPage took"));
  }

  private static List<String> captureLines(Runnable action) {
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    PrintStream standardError = System.err;
    System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
    try {
      action.run();
    } finally {
      System.setErr(standardError);
    }
    return log.toString(StandardCharsets.UTF_8)
        .lines()
        .filter(line -> line.contains("Slow transaction"))
        .toList();
  }
}
