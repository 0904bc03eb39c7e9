package dev.tidemark.testing;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reloads some packages, with static initializers that can throw an {@link OutOfMemoryError}. */
public final class FailingInitializers extends ClassLoader {
  /** Whether initializers fail in this thread. Other threads would make a test a race. */
  private static final ThreadLocal<Boolean> IS_FAILING = ThreadLocal.withInitial(() -> false);

  private final List<String> packagePrefixes;

  public FailingInitializers(String... packagePrefixes) {
    this.packagePrefixes = List.of(packagePrefixes);
  }

  /** Runs {@code action}, in which every static initializer fails, and returns its failure. */
  public static @Nullable Throwable runWithoutHeap(Callable<?> action) {
    IS_FAILING.set(true);
    try {
      var _ = action.call();
      return null;
    } catch (Exception | Error failure) {
      return failure;
    } finally {
      IS_FAILING.remove();
    }
  }

  /** Returns those of the named classes of {@code loader} that still have to be initialized. */
  public static List<String> listUninitialized(ClassLoader loader, List<String> classNames) {
    return classNames.stream()
        .filter(name -> runWithoutHeap(() -> Class.forName(name, true, loader)) != null)
        .toList();
  }

  /** Lists the classes in the jar or directory that contains {@code member}. */
  public static List<String> listModuleClasses(Class<?> member)
      throws IOException, URISyntaxException {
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

  /** Each instrumented initializer calls it first. */
  public static void checkHeap() {
    if (IS_FAILING.get()) {
      throw new OutOfMemoryError("injected");
    }
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (packagePrefixes.stream().noneMatch(name::startsWith) || name.equals(getClass().getName())) {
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
                ClassDesc.of(FailingInitializers.class.getName()),
                "checkHeap",
                ConstantDescs.MTD_void);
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
