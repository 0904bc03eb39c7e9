package dev.tidemark.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ProductVersionTest {
  @Test
  void equalsTheVersionInThePom() {
    assertThat(Path.of("pom.xml"))
        .content(UTF_8)
        .contains("<version>" + ProductVersion.CURRENT + "</version>");
  }
}
