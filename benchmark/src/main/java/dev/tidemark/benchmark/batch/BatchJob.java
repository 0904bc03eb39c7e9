package dev.tidemark.benchmark.batch;

/**
 * An unthrottled job on data of its own. Its threads run concurrently, and each calls {@link
 * #runTransaction} sequentially. A wrong answer is reported as a {@link WrongAnswerException}.
 */
interface BatchJob {
  /** A read disagrees with the job's saved commits. */
  final class WrongAnswerException extends RuntimeException {
    WrongAnswerException(String message) {
      super(message);
    }
  }

  /** Resets the data whose growth would make a later period slower than an earlier one. */
  default void startPeriod() {}

  /** Returns the number of keys, objects or articles that the transaction processed. */
  long runTransaction(int threadIndex);

  /** Compares the database with the saved commits. No transaction is running. */
  void verifyData();

  static void checkAnswer(boolean correct, String description) {
    if (!correct) {
      throw new WrongAnswerException(description);
    }
  }
}
