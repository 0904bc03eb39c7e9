package dev.tidemark.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.base.Units;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.protocol.Message;
import dev.tidemark.testing.ExpectedFailure;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.transport.Connection;
import dev.tidemark.tree.TreeNode;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The heap is exhausted while a connected client initializes one of its classes. */
class ClassInitializationTest {
  /** Classes of servers and tools, and those that only {@code connect()} itself may need. */
  private static final Pattern EXEMPT_CLASSES =
      Pattern.compile(
          "base\\.(io\\.|HeapShare)|transport\\.(tls\\.(Pem|TlsCredentials)"
              + "|socket\\.(Server|SocketListener|ExcessHandler|FreePorts|Libc|Epoll))");

  @Test
  void clientCommitsAfterAnOutOfMemoryErrorInAStaticInitializer() throws Exception {
    runCommits(new InstrumentingClassLoader("dev.tidemark."));
  }

  @Test
  @ExpectedFailure(bug = 42, message = "Could not initialize class it.unimi.")
  void clientCommitsAfterAnOutOfMemoryErrorInALibraryInitializer() throws Exception {
    runCommits(new InstrumentingClassLoader("dev.tidemark.", "it.unimi."));
  }

  @Test
  void connectRunsEveryStaticInitializerOfTheClient() throws Exception {
    List<String> classNames = new ArrayList<>();
    for (Class<?> member :
        List.of(
            TidemarkClient.class, Units.class, Message.class, Connection.class, TreeNode.class)) {
      classNames.addAll(listModuleClasses(member));
      assertThat(classNames).contains(member.getName());
    }
    classNames.removeIf(EXEMPT_CLASSES.asPredicate());

    try (EmbeddedServer server = EmbeddedServer.start()) {
      new InstrumentingClassLoader("dev.tidemark.")
          .loadClass(Application.class.getName())
          .getMethod("checkInitialized", String.class, List.class)
          .invoke(null, server.getAddress(), classNames);
    }
  }

  private static void runCommits(ClassLoader loader) throws Exception {
    try (EmbeddedServer server = EmbeddedServer.start()) {
      loader
          .loadClass(Application.class.getName())
          .getMethod("runCommits", String.class)
          .invoke(null, server.getAddress());
    }
  }

  /** Lists the classes in the jar or directory that contains {@code member}. */
  private static List<String> listModuleClasses(Class<?> member) throws Exception {
    Path location = Path.of(member.getProtectionDomain().getCodeSource().getLocation().toURI());
    try (FileSystem jar =
        Files.isDirectory(location) ? null : FileSystems.newFileSystem(location)) {
      Path root = jar == null ? location : jar.getPath("/");
      try (Stream<Path> files = Files.walk(root)) {
        return files
            .map(file -> root.relativize(file).toString().replace('/', '.'))
            .filter(name -> name.endsWith(".class") && !name.equals("module-info.class"))
            .map(name -> name.substring(0, name.lastIndexOf('.')))
            .toList();
      }
    }
  }

  /** Public, because the test and the instrumented classes call it across packages and loaders. */
  public static final class Application {
    /** The thread in which static initializers fail. Others would make the test a race. */
    private static volatile @Nullable Thread failingThread;

    private Application() {}

    public static void runCommits(String address) {
      try (TidemarkClient client = connectClient(address)) {
        failingThread = Thread.currentThread();
        var _ = catchThrowable(() -> commitAndListChanges(client));
        failingThread = null;

        assertThatCode(() -> commitAndListChanges(client)).doesNotThrowAnyException();
      }
    }

    public static void checkInitialized(String address, List<String> classNames) {
      try (var _ = connectClient(address)) {
        failingThread = Thread.currentThread();
        List<String> uninitializedNames =
            classNames.stream()
                .filter(name -> catchThrowable(() -> Class.forName(name)) != null)
                .toList();
        failingThread = null;

        assertThat(uninitializedNames).as("classes missing from StaticInitializers").isEmpty();
      }
    }

    private static void commitAndListChanges(TidemarkClient client) {
      long oid = Texts.createText(client, "created");
      long firstTid = Texts.storeText(client, oid, "first update");
      Texts.storeText(client, oid, "second update");
      assertThat(client.changesSince(firstTid).toList()).hasSize(1);
    }

    private static TidemarkClient connectClient(String address) {
      return TidemarkClient.builder()
          .servers(address)
          .inMemoryCache()
          .cacheSizeBytes(16 << 20)
          .connect();
    }

    public static void checkHeap() {
      if (Thread.currentThread().equals(failingThread)) {
        throw new OutOfMemoryError("injected");
      }
    }
  }

  /** Reloads some packages, with {@link Application#checkHeap} in each static initializer. */
  private static final class InstrumentingClassLoader extends ClassLoader {
    private final List<String> packagePrefixes;

    InstrumentingClassLoader(String... packagePrefixes) {
      this.packagePrefixes = List.of(packagePrefixes);
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve)
        throws ClassNotFoundException {
      if (packagePrefixes.stream().noneMatch(name::startsWith)) {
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
