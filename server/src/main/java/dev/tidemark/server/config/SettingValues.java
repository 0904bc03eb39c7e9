package dev.tidemark.server.config;

import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Validated values for a set of keys. Errors name their source, the key and what is allowed. */
final class SettingValues {
  private final List<Setting<?>> allowedSettings;
  private final String source;
  private final Map<String, Object> values = new HashMap<>();

  SettingValues(List<Setting<?>> allowedSettings, String source) {
    this.allowedSettings = allowedSettings;
    this.source = source;
  }

  /** Parses values that come from {@code valueSource}; they replace earlier ones. */
  SettingValues putAll(Map<String, String> texts, String valueSource) {
    texts.forEach(
        (name, text) -> {
          Setting<?> setting = findSetting(name.strip(), valueSource);
          try {
            values.put(setting.name(), setting.parser().apply(text.strip()));
          } catch (IllegalArgumentException invalid) {
            throw createError(valueSource, setting.name() + ": " + invalid.getMessage());
          }
        });
    return this;
  }

  <T> Optional<T> find(Setting<T> setting) {
    Object value = values.get(setting.name());
    return Optional.ofNullable(value == null ? setting.defaultValue() : setting.type().cast(value));
  }

  boolean isSet(Setting<?> setting) {
    return values.containsKey(setting.name());
  }

  <T> T get(Setting<T> setting) {
    return find(setting)
        .orElseThrow(() -> createError(source, "the key " + setting.name() + " is missing"));
  }

  static CommandException createError(Object source, String message) {
    return new CommandException(ExitCode.USAGE, source + ": " + message);
  }

  private Setting<?> findSetting(String name, String valueSource) {
    for (Setting<?> setting : allowedSettings) {
      if (setting.name().equals(name)) {
        return setting;
      }
    }
    String table = name.substring(0, name.indexOf('.') + 1);
    List<String> names = allowedSettings.stream().<String>map(Setting::name).toList();
    List<String> siblings = names.stream().filter(allowed -> allowed.startsWith(table)).toList();
    throw createError(
        valueSource,
        "unknown key '"
            + name
            + "'; expected one of "
            + String.join(", ", siblings.isEmpty() ? names : siblings));
  }
}
