package dev.tidemark.transport;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The servers that a client or a command was given, as {@code [ID@]host:port,...}.
 *
 * @param databaseId the only database that the addresses may lead to, or null for any
 */
public record ServerList(@Nullable UUID databaseId, List<String> addresses) {
  private static final String ID_PATTERN = "\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";

  /** Parses and validates {@code text}, without a name lookup. */
  public static ServerList parseText(String text) {
    int separatorIndex = text.indexOf('@');
    List<String> addresses = Addresses.parseList(text.substring(separatorIndex + 1));
    if (separatorIndex < 0) {
      return new ServerList(null, addresses);
    }
    String id = text.substring(0, separatorIndex).strip();
    if (!id.matches(ID_PATTERN)) {
      throw new IllegalArgumentException(
          "Invalid database ID '%s': expected ID@host:port,..., with the UUID that 'tidemark init' printed"
              .formatted(id));
    }
    return new ServerList(UUID.fromString(id), addresses);
  }

  public String formatText() {
    return (databaseId == null ? "" : databaseId + "@") + String.join(",", addresses);
  }
}
