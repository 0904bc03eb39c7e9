package dev.tidemark.spring;

import java.lang.reflect.Method;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.dao.ConcurrencyFailureException;
import org.springframework.transaction.interceptor.DelegatingTransactionAttribute;
import org.springframework.transaction.interceptor.TransactionAspectSupport;
import org.springframework.transaction.interceptor.TransactionAttribute;
import org.springframework.transaction.interceptor.TransactionAttributeSource;

/**
 * The rollback rules of one call of a method that AspectJ has woven. Spring keeps an exception that
 * allows a commit, and throws it after the last attempt, whichever attempt threw it. The manager
 * learns of that exception only here. One thread uses it.
 */
final class ObservedRules extends DelegatingTransactionAttribute {
  private record Source(TransactionAttributeSource delegate) implements TransactionAttributeSource {
    @Override
    public boolean isCandidateClass(Class<?> targetClass) {
      return delegate.isCandidateClass(targetClass);
    }

    @Override
    public @Nullable TransactionAttribute getTransactionAttribute(
        Method method, @Nullable Class<?> targetClass) {
      TransactionAttribute attribute = delegate.getTransactionAttribute(method, targetClass);
      return attribute == null ? null : new ObservedRules(attribute);
    }
  }

  private @Nullable Throwable keptFailure;
  private @Nullable Throwable attemptFailure;

  private ObservedRules(TransactionAttribute attribute) {
    super(attribute);
  }

  /** AspectJ's aspect is a singleton of the JVM, so several contexts may pass the same one. */
  static void observeRules(TransactionAspectSupport aspect) {
    TransactionAttributeSource source = aspect.getTransactionAttributeSource();
    if (source != null && !(source instanceof Source)) {
      aspect.setTransactionAttributeSource(new Source(source));
    }
  }

  @Override
  public boolean rollbackOn(Throwable failure) {
    boolean rollsBack = super.rollbackOn(failure);
    if (!rollsBack) {
      attemptFailure = failure;
    }
    return rollsBack;
  }

  /** Throws if {@code attempt} returns, but Spring would throw an earlier one's exception. */
  <T extends @Nullable Object> T runAttempt(Supplier<T> attempt) {
    attemptFailure = null;
    T result = attempt.get();
    if (attemptFailure != null) {
      keptFailure = attemptFailure;
    } else if (keptFailure != null) {
      ConcurrencyFailureException refusal =
          new ConcurrencyFailureException(
              "Nothing was saved. The commit of an attempt that threw %s failed, and Spring would throw that exception although the next attempt returned. Repeat the call"
                  .formatted(keptFailure.getClass().getName()));
      refusal.addSuppressed(keptFailure);
      throw refusal;
    }
    return result;
  }
}
