package dev.tidemark.objects.text;

import static org.assertj.core.api.Assertions.assertThat;

import com.ibm.icu.text.BreakIterator;
import dev.tidemark.objects.Words;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokenizerVersionTest {
  /** The first case lacks no resource. */
  @ParameterizedTest
  @CsvSource({
    "none.dict, true",
    "thaidict.dict, false",
    "burmesedict.dict, false",
    "cjdict.dict, false"
  })
  void icuWithoutADictionaryHasAnotherVersionOrFails(String absentResource, boolean isEqual)
      throws Exception {
    URL[] classPath =
        Stream.of(Words.class, BreakIterator.class)
            .map(type -> type.getProtectionDomain().getCodeSource().getLocation())
            .toArray(URL[]::new);
    try (URLClassLoader loader =
        new URLClassLoader(classPath, ClassLoader.getPlatformClassLoader()) {
          @Override
          public URL findResource(String name) {
            return name.endsWith(absentResource) ? null : super.findResource(name);
          }
        }) {
      Object version;
      try {
        version = loader.loadClass(Words.class.getName()).getField("VERSION").get(null);
      } catch (ExceptionInInitializerError e) {
        version = e.getCause();
      }
      assertThat(Words.VERSION.equals(version)).as("%s", version).isEqualTo(isEqual);
    }
  }
}
