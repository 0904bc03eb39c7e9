package dev.tidemark.objects.evolution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.ObjectDatabase;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import javax.tools.ToolProvider;

/**
 * One compiled version of an application.
 *
 * @param objectType {@code Root(T value)}
 * @param collectionType {@code Holder} of a sorted map with values of T, or a sorted set of T
 */
record CodeVersion(
    ObjectDatabase database, Class<?> objectType, Class<?> collectionType, String source) {
  private static final String IMPORTS =
      "import dev.tidemark.objects.*; import java.math.*; import java.time.*; import java.util.*;\n";

  /** Compiles one version per type T, in the order of {@code types}. */
  static List<CodeVersion> compileVersions(
      List<TypeModel> types, boolean areKeys, Path outputDirectory, TidemarkClient client)
      throws IOException, ClassNotFoundException {
    List<String> sources = new ArrayList<>();
    for (TypeModel type : types) {
      Map<String, String> declarations = new LinkedHashMap<>();
      String argument = type.generateBoxedSource(declarations);
      sources.add(
          """
          class Version%s {
            @StoredType(name = "Root") record Root(%s value) {}
            @StoredType(name = "Holder") record Holder(PersistentSorted%s%s> collection) {}
            %s
          }
          """
              .formatted(
                  sources.size(),
                  type.generateSource(declarations),
                  areKeys ? "Set<" : "Map<Integer, ",
                  argument,
                  String.join("\n  ", declarations.values())));
    }
    ClassLoader loader = compileSources(sources, outputDirectory);
    List<CodeVersion> versions = new ArrayList<>();
    for (String source : sources) {
      Class<?> root = loader.loadClass("Version" + versions.size() + "$Root");
      Class<?> holder = loader.loadClass("Version" + versions.size() + "$Holder");
      versions.add(
          new CodeVersion(ObjectDatabase.open(client, root, holder), root, holder, source));
    }
    return versions;
  }

  /** Compiles {@code sources} as one file, and returns the loader of its classes. */
  static ClassLoader compileSources(List<String> sources, Path outputDirectory) throws IOException {
    Path file = outputDirectory.resolve("Versions.java");
    Files.writeString(file, IMPORTS + String.join("", sources));
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int exitCode =
        ToolProvider.getSystemJavaCompiler().run(null, null, errors, "-proc:none", file.toString());
    assertThat(exitCode).as(errors.toString(StandardCharsets.UTF_8)).isZero();
    return new URLClassLoader(
        new URL[] {outputDirectory.toUri().toURL()}, CodeVersion.class.getClassLoader());
  }

  /** Returns T, boxed. */
  Type getElementType() {
    Type[] arguments =
        ((ParameterizedType) collectionType.getRecordComponents()[0].getGenericType())
            .getActualTypeArguments();
    return arguments[arguments.length - 1];
  }
}
