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
  /** ICU4J gets {@code replacement} for {@code resource}. The first case changes nothing. */
  @ParameterizedTest
  @CsvSource({
    "thaidict.dict, thaidict.dict",
    "thaidict.dict, laodict.dict",
    "burmesedict.dict, khmerdict.dict",
    "cjdict.dict, absent.dict"
  })
  void icuWithAnotherDictionaryHasAnotherVersionOrFails(String resource, String replacement)
      throws Exception {
    URL[] classPath =
        Stream.of(Words.class, BreakIterator.class)
            .map(type -> type.getProtectionDomain().getCodeSource().getLocation())
            .toArray(URL[]::new);
    try (URLClassLoader loader =
        new URLClassLoader(classPath, ClassLoader.getPlatformClassLoader()) {
          @Override
          public URL findResource(String name) {
            return super.findResource(name.replace(resource, replacement));
          }
        }) {
      Object version;
      try {
        version = loader.loadClass(Words.class.getName()).getField("VERSION").get(null);
      } catch (ExceptionInInitializerError e) {
        version = e.getCause();
      }
      assertThat(Words.VERSION.equals(version))
          .as("%s", version)
          .isEqualTo(resource.equals(replacement));
    }
  }
}
