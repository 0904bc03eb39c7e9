package dev.tidemark.spring;

import dev.tidemark.client.ClientStatistics;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.objects.Subscription;
import java.util.Map;
import java.util.TreeMap;
import org.springframework.beans.factory.ObjectProvider;

/** The health of a client, for the API of either version of Spring Boot. It takes no round trip. */
record ClientHealth(String status, Map<String, Object> details) {
  /** A failing subscription is only a detail, because the process can still serve requests. */
  static ClientHealth check(TidemarkClient client, ObjectProvider<Subscription> subscriptions) {
    ClientStatistics statistics = client.getStatistics();
    Map<String, String> states = new TreeMap<>();
    for (Subscription subscription : subscriptions) {
      states.put(
          subscription.getName(),
          subscription
              .getFailure()
              .map(failure -> "failing: " + failure)
              .orElse(subscription.isDelivering() ? "delivering" : "standby"));
    }
    return new ClientHealth(
        statistics.serving() ? "UP" : "DOWN",
        Map.of(
            "server", statistics.serverAddress(),
            "lastTid", statistics.lastTid(),
            "subscriptions", states));
  }
}
