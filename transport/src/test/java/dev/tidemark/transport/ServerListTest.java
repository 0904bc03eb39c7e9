package dev.tidemark.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ServerListTest {
  private static final String ID = "5d506c5f-a270-4415-9ca9-d47c8962ded6";

  @Test
  void databaseIdIsOptionalAndIgnoresCaseAndSpaces() {
    ServerList list =
        ServerList.parseText(" 5D506C5F-A270-4415-9CA9-D47C8962DED6 @ a:1, [::1]:2\n");

    assertThat(list).isEqualTo(new ServerList(UUID.fromString(ID), List.of("a:1", "[::1]:2")));
    assertThat(list.formatText()).isEqualTo(ID + "@a:1,[::1]:2");
    assertThat(ServerList.parseText("a:1")).isEqualTo(new ServerList(null, List.of("a:1")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "@a:1",
        "1-1-1-1-1@a:1",
        "a:1," + ID + "@b:1",
        ID + "@",
        ID + "@a:1," + ID + "@b:1"
      })
  void malformedListIsRefused(String text) {
    assertThatThrownBy(() -> ServerList.parseText(text))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("host:port");
  }
}
