package dev.tidemark.spring;

import org.springframework.aop.Advisor;
import org.springframework.aop.PointcutAdvisor;
import org.springframework.aop.framework.Advised;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.aop.support.DefaultPointcutAdvisor;
import org.springframework.beans.factory.config.SmartInstantiationAwareBeanPostProcessor;
import org.springframework.transaction.interceptor.TransactionInterceptor;

/**
 * Wraps the transaction interceptors that {@link RepeatableInvocations} did not meet in an advisor
 * bean. It has no order, so it runs after Spring's creators of proxies.
 */
final class RepeatableProxies implements SmartInstantiationAwareBeanPostProcessor {
  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    for (Object layer = bean;
        layer instanceof Advised proxy;
        layer = AopProxyUtils.getSingletonTarget(proxy)) {
      for (Advisor advisor : proxy.getAdvisors()) {
        if (!proxy.isFrozen()
            && advisor instanceof PointcutAdvisor original
            && original.getAdvice() instanceof TransactionInterceptor interceptor) {
          proxy.replaceAdvisor(
              original,
              new DefaultPointcutAdvisor(
                  original.getPointcut(), RepeatableInvocations.wrapInterceptor(interceptor)));
        }
      }
    }
    return bean;
  }

  /** The proxy of a bean in a circular reference is created here instead. */
  @Override
  public Object getEarlyBeanReference(Object bean, String beanName) {
    return postProcessAfterInitialization(bean, beanName);
  }
}
