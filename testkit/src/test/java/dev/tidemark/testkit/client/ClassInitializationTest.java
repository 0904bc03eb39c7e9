package dev.tidemark.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidemark.base.Units;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.protocol.Message;
import dev.tidemark.testing.FailingInitializers;
import dev.tidemark.testkit.EmbeddedServer;
import dev.tidemark.transport.Connection;
import dev.tidemark.tree.TreeNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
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
    runCommits(new FailingInitializers("dev.tidemark."));
  }

  @Test
  void clientCommitsAfterAnOutOfMemoryErrorInALibraryInitializer() throws Exception {
    runCommits(new FailingInitializers("dev.tidemark.", "it.unimi.", "org.roaringbitmap."));
  }

  @Test
  void connectRunsEveryStaticInitializerOfTheClient() throws Exception {
    List<String> classNames = new ArrayList<>();
    for (Class<?> member :
        List.of(
            TidemarkClient.class, Units.class, Message.class, Connection.class, TreeNode.class)) {
      classNames.addAll(FailingInitializers.listModuleClasses(member));
      assertThat(classNames).contains(member.getName());
    }
    classNames.removeIf(EXEMPT_CLASSES.asPredicate());

    try (EmbeddedServer server = EmbeddedServer.start()) {
      new FailingInitializers("dev.tidemark.")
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

  /** Public, because the test calls it across class loaders. */
  public static final class Application {
    private Application() {}

    public static void runCommits(String address) {
      try (TidemarkClient client = connectClient(address)) {
        var _ =
            FailingInitializers.runWithoutHeap(
                Executors.callable(() -> commitAndListChanges(client)));

        assertThatCode(() -> commitAndListChanges(client)).doesNotThrowAnyException();
      }
    }

    public static void checkInitialized(String address, List<String> classNames) {
      try (var _ = connectClient(address)) {
        List<String> uninitializedNames =
            FailingInitializers.listUninitialized(Application.class.getClassLoader(), classNames);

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
  }
}
