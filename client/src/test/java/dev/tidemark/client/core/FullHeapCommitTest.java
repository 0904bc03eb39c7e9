package dev.tidemark.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.client.CommitOutcomeUnknownException;
import dev.tidemark.client.Transaction;
import dev.tidemark.client.blocking.BlockingTransactions;
import dev.tidemark.protocol.Message.Vote;
import dev.tidemark.testing.FullHeap;
import dev.tidemark.testing.StartsProcesses;
import org.junit.jupiter.api.Test;

/** The application fills its heap once a commit is sent, and frees it only after the call. */
@StartsProcesses
class FullHeapCommitTest {
  @Test
  void commitThatWasSentReportsAnUnknownOutcome() throws Exception {
    String output = FullHeap.runApplication(Application.class);

    assertThat(output).containsPattern("Result: .*Exception: The outcome of .* is unknown");
  }

  static final class Application extends ScriptedSession {
    private Application() {}

    static void main() {
      // As connect() does.
      BlockingTransactions.linkUnknownOutcome();
      Application application = new Application();
      application.connectClient();
      Transaction transaction =
          BlockingTransactions.wrapSnapshot(application.core, application.begin())
              .store(X, new byte[1]);
      OutOfMemoryError error = new OutOfMemoryError("the heap is full");
      application.scheduler.onPoll =
          () -> {
            application.server.expect(Vote.class);
            FullHeap.fillHeap();
            throw error;
          };
      Object result;
      try {
        result = transaction.commit();
      } catch (CommitOutcomeUnknownException | OutOfMemoryError failure) {
        result = failure;
      }
      FullHeap.releaseHeap();
      System.out.println("Result: " + result);
      Runtime.getRuntime().halt(0);
    }
  }
}
