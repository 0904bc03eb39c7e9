package dev.tidemark.server.config;

import dev.tidemark.base.Units;
import dev.tidemark.replication.Member;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.dataformat.toml.TomlFactory;

/**
 * The text of a configuration file, before validation.
 *
 * @param settings the values by dotted key
 * @param members the keys of each {@code [[members]]} table
 */
public record ConfigFile(Map<String, String> settings, List<Map<String, String>> members) {
  private static final String MEMBERS_KEY = "members";
  private static final int MAX_FILE_BYTES = 1 << 20;

  /** Describes a server with these settings in a cluster of {@code members}. */
  public static ConfigFile create(Map<String, String> settings, List<Member> members) {
    return new ConfigFile(settings, members.stream().map(ConfigFile::describeMember).toList());
  }

  public String formatToml() {
    Map<String, Map<String, String>> tables = new TreeMap<>();
    settings.forEach(
        (name, value) -> {
          int dotIndex = name.indexOf('.');
          String header = dotIndex < 0 ? "" : "[" + name.substring(0, dotIndex) + "]\n";
          tables
              .computeIfAbsent(header, _ -> new TreeMap<>())
              .put(name.substring(dotIndex + 1), value);
        });
    return Stream.concat(
            tables.entrySet().stream().map(table -> table.getKey() + formatTable(table.getValue())),
            members.stream().map(member -> "[[" + MEMBERS_KEY + "]]\n" + formatTable(member)))
        .collect(Collectors.joining("\n"));
  }

  private static String formatTable(Map<String, String> table) {
    StringBuilder text = new StringBuilder();
    table.forEach(
        (name, value) ->
            text.append(name)
                .append(" = ")
                .append(value.matches("0|[1-9]\\d{0,8}|true|false") ? value : quoteString(value))
                .append('\n'));
    return text.toString();
  }

  private static Map<String, String> describeMember(Member member) {
    Map<String, String> table = new LinkedHashMap<>();
    table.put(Settings.ID.name(), Integer.toString(member.id()));
    table.put(Settings.CLIENT_ADDRESS.name(), member.clientAddress());
    table.put(Settings.PEER_ADDRESS.name(), member.peerAddress());
    table.put(Settings.VOTER.name(), Boolean.toString(member.voter()));
    return table;
  }

  /**
   * Uses no Jackson mapper. One needs recent annotations, which the test of an application that
   * embeds a server may lack: Spring Boot 3.5 imposes older ones.
   */
  public static ConfigFile read(Path file) {
    try {
      if (!Files.isRegularFile(file)) {
        throw SettingValues.createError(
            file, "no such file; 'tidemark init' creates the configuration");
      }
      if (Files.size(file) > MAX_FILE_BYTES) {
        throw SettingValues.createError(
            file, "the file exceeds the limit of " + Units.formatBytes(MAX_FILE_BYTES));
      }
      // Some editors start a UTF-8 file with a byte order mark.
      String text = Files.readString(file).replaceFirst("^\uFEFF", "");
      try (JsonParser parser = new TomlFactory().createParser(ObjectReadContext.empty(), text)) {
        return readDocument(parser, file);
      }
    } catch (CharacterCodingException _) {
      throw SettingValues.createError(file, "the file is not UTF-8 text");
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } catch (JacksonException invalid) {
      String line =
          invalid.getLocation() == null ? "" : " near line " + invalid.getLocation().getLineNr();
      throw SettingValues.createError(
          file, "invalid TOML" + line + ": " + invalid.getOriginalMessage());
    }
  }

  private static ConfigFile readDocument(JsonParser parser, Path file) {
    Map<String, String> settings = new LinkedHashMap<>();
    List<Map<String, String>> members = new ArrayList<>();
    parser.nextToken();
    for (String name; (name = parser.nextName()) != null; ) {
      if (parser.nextToken() == JsonToken.START_ARRAY && name.equals(MEMBERS_KEY)) {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          members.add(flatten("", parser, new LinkedHashMap<>(), file));
        }
      } else {
        flatten(name, parser, settings, file);
      }
    }
    return new ConfigFile(settings, members);
  }

  /** Adds the value at the parser's current token to {@code values}, and returns those. */
  private static Map<String, String> flatten(
      String name, JsonParser parser, Map<String, String> values, Path file) {
    if (parser.currentToken() == JsonToken.START_ARRAY) {
      throw SettingValues.createError(file, name + ": expected a single value, not an array");
    } else if (parser.currentToken() == JsonToken.START_OBJECT) {
      String prefix = name.isEmpty() ? "" : name + ".";
      for (String childName; (childName = parser.nextName()) != null; ) {
        parser.nextToken();
        flatten(prefix + childName, parser, values, file);
      }
    } else {
      values.put(name, parser.getString());
    }
    return values;
  }

  /** A JSON string is also a TOML basic string. */
  private static String quoteString(String value) {
    StringBuilder quoted = new StringBuilder("\"");
    JsonStringEncoder.getInstance().quoteAsString(value, quoted);
    return quoted.append('"').toString();
  }
}
