package dev.tidemark.spring;

import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Method;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.aopalliance.intercept.MethodInterceptor;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.ProxyMethodInvocation;
import org.springframework.aop.support.AbstractBeanFactoryPointcutAdvisor;
import org.springframework.aop.support.AbstractGenericPointcutAdvisor;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.core.PriorityOrdered;
import org.springframework.dao.ConcurrencyFailureException;
import org.springframework.transaction.interceptor.TransactionAspectSupport;
import org.springframework.transaction.interceptor.TransactionInterceptor;

/**
 * Lets Spring's transaction interceptor run a method more than once. By itself, a second attempt
 * would skip the advice inside the transaction's, such as validation, and would end with a checked
 * exception that only an earlier attempt threw. Under AspectJ weaving, which has only the second
 * fault, {@link ObservedRules} refuses that outcome.
 */
final class RepeatableInvocations implements BeanPostProcessor, PriorityOrdered {
  private static final class Invocation implements MethodInvocation {
    private final ProxyMethodInvocation original;

    /** The exceptions of all attempts. The interceptor keeps the last that allowed a commit. */
    private final Set<Throwable> failures = Collections.newSetFromMap(new IdentityHashMap<>(0));

    private boolean hasLastAttemptReturned;
    private @Nullable Object result;

    Invocation(ProxyMethodInvocation original) {
      this.original = original;
    }

    @Nullable Object runThrough(MethodInterceptor interceptor) throws Throwable {
      try {
        return interceptor.invoke(this);
      } catch (Throwable thrown) {
        if (hasLastAttemptReturned && failures.contains(thrown)) {
          return result;
        }
        throw thrown;
      }
    }

    @Override
    public @Nullable Object proceed() throws Throwable {
      hasLastAttemptReturned = false;
      try {
        result = original.invocableClone().proceed();
      } catch (Throwable thrown) {
        failures.add(thrown);
        throw thrown;
      }
      hasLastAttemptReturned = true;
      return result;
    }

    @Override
    public Method getMethod() {
      return original.getMethod();
    }

    @Override
    public @Nullable Object[] getArguments() {
      return original.getArguments();
    }

    @Override
    public @Nullable Object getThis() {
      return original.getThis();
    }

    @Override
    public AccessibleObject getStaticPart() {
      return original.getStaticPart();
    }
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    if (bean instanceof AbstractBeanFactoryPointcutAdvisor advisor
        && advisor.getAdvice() instanceof TransactionInterceptor interceptor) {
      advisor.setAdvice(wrapInterceptor(interceptor));
    } else if (bean instanceof AbstractGenericPointcutAdvisor advisor
        && advisor.getAdvice() instanceof TransactionInterceptor interceptor) {
      advisor.setAdvice(wrapInterceptor(interceptor));
    } else if (bean instanceof TransactionAspectSupport aspect
        && !(bean instanceof TransactionInterceptor)) {
      ObservedRules.observeRules(aspect);
    }
    return bean;
  }

  /**
   * Throws if the innermost transactional method on this stack was called through an interceptor
   * that is not wrapped. Only the stack shows that, since Spring passes the manager a lambda.
   */
  static void checkRepeatable() {
    List<Class<?>> callers =
        StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
            .walk(
                frames ->
                    frames
                        .<Class<?>>map(StackWalker.StackFrame::getDeclaringClass)
                        .dropWhile(type -> type != TransactionAspectSupport.class)
                        .takeWhile(
                            type ->
                                type == Invocation.class
                                    || TransactionAspectSupport.class.isAssignableFrom(type))
                        .toList());
    if (callers.contains(TransactionInterceptor.class) && !callers.contains(Invocation.class)) {
      throw new ConcurrencyFailureException(
          "Nothing was saved. The first attempt failed, and a proxy that is frozen, opaque or outside the context cannot repeat its advice. Repeat the call, or make the proxy a bean that can be modified");
    }
  }

  static MethodInterceptor wrapInterceptor(MethodInterceptor interceptor) {
    return invocation -> new Invocation((ProxyMethodInvocation) invocation).runThrough(interceptor);
  }

  @Override
  public int getOrder() {
    return HIGHEST_PRECEDENCE;
  }
}
