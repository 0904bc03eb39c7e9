package dev.tidemark.client.core;

import dev.tidemark.client.cache.ObjectCache;
import java.lang.reflect.Proxy;

/** Runs {@code action} before each call of one method of a cache. */
record InterceptedCache(ObjectCache target, String methodName, Runnable action) {
  ObjectCache create() {
    return (ObjectCache)
        Proxy.newProxyInstance(
            ObjectCache.class.getClassLoader(),
            new Class<?>[] {ObjectCache.class},
            (_, method, arguments) -> {
              if (method.getName().equals(methodName)) {
                action.run();
              }
              return method.invoke(target, arguments);
            });
  }
}
