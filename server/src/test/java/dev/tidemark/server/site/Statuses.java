package dev.tidemark.server.site;

import dev.tidemark.replication.Member;
import dev.tidemark.server.command.Json;
import dev.tidemark.server.status.ServerStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** Creates the statuses of a cluster whose servers 0 to 2 vote. */
final class Statuses {
  private Statuses() {}

  /** Returns the status of a healthy server, with {@code fields} in place of the defaults. */
  static ServerStatus createStatus(int memberId, String site, Map<String, ?> fields) {
    Map<String, Object> values = new HashMap<>();
    values.put("memberId", memberId);
    values.put("site", site);
    values.put("primary", memberId == 0);
    values.put("serving", true);
    values.put("verified", true);
    values.put("freeDiskBytes", Long.MAX_VALUE);
    values.put("clientCountsBySite", Map.of());
    values.put(
        "members",
        IntStream.range(0, 4)
            .mapToObj(id -> new Member(id, id + ":1", id + ":2", id < 3))
            .toList());
    values.putAll(fields);
    return Json.decode(Json.encode(values), ServerStatus.class);
  }
}
