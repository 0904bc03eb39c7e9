package dev.tidemark.testkit.client;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.testing.ExpectedFailure;
import dev.tidemark.testkit.EmbeddedServer;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The heap is exhausted while a connected client initializes one of its classes. */
class ClassInitializationTest {
  @Test
  @ExpectedFailure(bug = 42, message = "Could not initialize class dev.tidemark.")
  void clientCommitsAfterAnOutOfMemoryErrorInAStaticInitializer() throws Exception {
    try (EmbeddedServer server = EmbeddedServer.start()) {
      new InstrumentingClassLoader()
          .loadClass(Application.class.getName())
          .getMethod("runCommits", String.class)
          .invoke(null, server.getAddress());
    }
  }

  /** Public, because the test and the instrumented classes call it across packages and loaders. */
  public static final class Application {
    /** The thread in which static initializers fail. Others would make the test a race. */
    private static volatile @Nullable Thread failingThread;

    private Application() {}

    public static void runCommits(String address) {
      try (TidemarkClient client =
          TidemarkClient.builder()
              .servers(address)
              .inMemoryCache()
              .cacheSizeBytes(16 << 20)
              .connect()) {
        failingThread = Thread.currentThread();
        var _ = catchThrowable(() -> Texts.createText(client, "during the shortage"));
        failingThread = null;

        assertThatCode(() -> Texts.createText(client, "after the shortage"))
            .doesNotThrowAnyException();
      }
    }

    public static void checkHeap() {
      if (Thread.currentThread().equals(failingThread)) {
        throw new OutOfMemoryError("injected");
      }
    }
  }

  /** Reloads Tidemark's classes, with {@link Application#checkHeap} in each static initializer. */
  private static final class InstrumentingClassLoader extends ClassLoader {
    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve)
        throws ClassNotFoundException {
      if (!name.startsWith("dev.tidemark.")) {
        return super.loadClass(name, resolve);
      }
      Class<?> loadedClass = findLoadedClass(name);
      return loadedClass != null ? loadedClass : findClass(name);
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
      try (InputStream input = getResourceAsStream(name.replace('.', '/') + ".class")) {
        byte[] bytes = instrumentClass(Objects.requireNonNull(input, name).readAllBytes());
        return defineClass(name, bytes, 0, bytes.length);
      } catch (IOException e) {
        throw new ClassNotFoundException(name, e);
      }
    }

    private static byte[] instrumentClass(byte[] bytes) {
      CodeTransform insertHeapCheck =
          new CodeTransform() {
            @Override
            public void atStart(CodeBuilder code) {
              code.invokestatic(
                  ClassDesc.of(Application.class.getName()), "checkHeap", ConstantDescs.MTD_void);
            }

            @Override
            public void accept(CodeBuilder code, CodeElement element) {
              code.with(element);
            }
          };
      return ClassFile.of()
          .transformClass(
              ClassFile.of().parse(bytes),
              ClassTransform.transformingMethodBodies(
                  method -> method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME),
                  insertHeapCheck));
    }
  }
}
