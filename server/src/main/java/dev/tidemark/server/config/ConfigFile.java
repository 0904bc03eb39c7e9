package dev.tidemark.server.config;

import dev.tidemark.base.Units;
import dev.tidemark.replication.Member;
import dev.tidemark.server.command.Json;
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
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.toml.TomlMapper;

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

  public static ConfigFile read(Path file) {
    Map<String, String> settings = new LinkedHashMap<>();
    List<Map<String, String>> members = new ArrayList<>();
    for (Map.Entry<String, JsonNode> property : parseToml(file).properties()) {
      if (property.getKey().equals(MEMBERS_KEY) && property.getValue().isArray()) {
        for (JsonNode member : property.getValue()) {
          members.add(flatten("", member, new LinkedHashMap<>(), file));
        }
      } else {
        flatten(property.getKey(), property.getValue(), settings, file);
      }
    }
    return new ConfigFile(settings, members);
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
    // A JSON string is also a TOML basic string.
    table.forEach(
        (name, value) ->
            text.append(name)
                .append(" = ")
                .append(value.matches("0|[1-9]\\d{0,8}|true|false") ? value : Json.format(value))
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

  private static JsonNode parseToml(Path file) {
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
      return new TomlMapper().readTree(Files.readString(file).replaceFirst("^\uFEFF", ""));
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

  private static Map<String, String> flatten(
      String name, JsonNode node, Map<String, String> values, Path file) {
    if (node.isArray()) {
      throw SettingValues.createError(file, name + ": expected a single value, not an array");
    } else if (node.isObject()) {
      String prefix = name.isEmpty() ? "" : name + ".";
      node.properties()
          .forEach(child -> flatten(prefix + child.getKey(), child.getValue(), values, file));
    } else {
      values.put(name, node.asString());
    }
    return values;
  }
}
