package dev.tidemark.transport.discovery;

import dev.tidemark.protocol.ClusterIdentity;
import dev.tidemark.protocol.ClusterLineage;
import dev.tidemark.protocol.Message.Identity;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What answers at the addresses that a client or a command was given, and the rule that chooses one
 * cluster from that. Any address may be stale, and lead to a restored copy or another database.
 * Several addresses of one server count as one. Not thread-safe.
 */
public final class ClusterTally {
  /** The result of {@link #chooseCluster}. */
  public sealed interface Choice {}

  public record Chosen(ClusterIdentity cluster) implements Choice {}

  /** Servers answered, but none may be used. */
  public record Rejected(String reason) implements Choice {}

  public record Unanswered(String reason) implements Choice {}

  private final List<String> addresses;
  private final @Nullable ClusterLineage ownCluster;
  private final Map<String, Identity> answers = new LinkedHashMap<>();
  private final Map<String, String> memberAddressByAddress = new LinkedHashMap<>();
  private final Map<String, String> failures = new LinkedHashMap<>();

  /** {@code ownCluster} is the cluster that the caller's cache belongs to, if it has one. */
  public ClusterTally(List<String> addresses, @Nullable ClusterLineage ownCluster) {
    this.ownCluster = ownCluster;
    this.addresses = addresses.stream().distinct().toList();
  }

  public List<String> getAddresses() {
    return addresses;
  }

  public Map<String, Identity> getAnswers() {
    return Collections.unmodifiableMap(answers);
  }

  public void recordAnswer(String address, Identity identity) {
    answers.put(address, identity);
  }

  /** Notes the address under which the server that answered at {@code address} is a member. */
  void recordMemberAddress(String address, String memberAddress) {
    memberAddressByAddress.put(address, memberAddress);
  }

  /** Has no effect after an answer or a failure of {@code address}. */
  public void recordFailure(String address, String reason) {
    if (!answers.containsKey(address)) {
      failures.putIfAbsent(address, reason);
    }
  }

  /** Returns whether no further answer can change the choice. */
  public boolean isDecided() {
    return answers.size() + failures.size() == addresses.size() || findMajority() != null;
  }

  /** Returns the usable cluster that answered at more than half of the addresses, or null. */
  public @Nullable ClusterIdentity findMajority() {
    return listUsableClusters().stream()
        .filter(cluster -> 2 * listAnswering(cluster).size() > listDistinctAddresses().size())
        .findFirst()
        .orElse(null);
  }

  /**
   * Chooses the cluster for a caller that is bound to none. A cluster needs a majority of the
   * addresses. The only one that answered may instead have all of its members among them, and at
   * least two, because some addresses may have been reused. Even then it needs half of the
   * addresses if there is evidence of another cluster that is down: it is a copy. Failing that, the
   * cache's own cluster needs only one address, as does a cluster that has retired it.
   */
  public Choice chooseCluster() {
    if (answers.isEmpty()) {
      return new Unanswered(describeAddresses());
    }
    List<ClusterIdentity> successors = listRecoveredSuccessors();
    if (successors.size() == 1) {
      return new Chosen(successors.getFirst());
    }
    int addressCount = listDistinctAddresses().size();
    for (ClusterIdentity cluster : listUsableClusters()) {
      long supportCount = countSupport(cluster);
      boolean suspect = !cluster.ancestors().isEmpty();
      boolean allMembersListed = supportCount >= Math.max(2, countMembers(cluster));
      if (2 * supportCount > addressCount
          || (listClusters().size() == 1
              && allMembersListed
              && (!suspect || 2 * supportCount == addressCount))) {
        return new Chosen(cluster);
      }
    }
    return listUsableClusters().stream()
        .filter(this::isOwnCluster)
        .findFirst()
        .<Choice>map(Chosen::new)
        .orElseGet(this::createRejection);
  }

  private @Nullable String findRefusal(ClusterIdentity cluster) {
    return ownCluster == null ? null : ownCluster.findRefusal(cluster);
  }

  private Rejected createRejection() {
    for (ClusterIdentity cluster : listClusters()) {
      String refusal = findRefusal(cluster);
      if (refusal != null) {
        return new Rejected(
            "%s answers (%s), but %s"
                .formatted(cluster.formatName(), describeAddresses(), refusal));
      }
    }
    return new Rejected(
        (answers.values().stream().allMatch(Identity::standalone)
                ? "A standalone server cannot be one of several addresses"
                : "No replicated cluster has a majority of the addresses")
            + " ("
            + describeAddresses()
            + "). List only the current servers of one cluster");
  }

  private List<ClusterIdentity> listRecoveredSuccessors() {
    return listUsableAnswers().stream()
        .filter(answer -> ownCluster != null && answer.hasRetired(ownCluster.clusterId()))
        .map(Identity::cluster)
        .distinct()
        .toList();
  }

  private boolean isOwnCluster(ClusterIdentity cluster) {
    return ownCluster != null && ownCluster.clusterId().equals(cluster.clusterId());
  }

  /**
   * Counts the addresses at which a cluster answered, and those that only it lists, as members or
   * as retired servers, if they are silent or lead to a retired cluster.
   */
  private long countSupport(ClusterIdentity cluster) {
    return listAnswering(cluster).size()
        + listDistinctAddresses().stream()
            .filter(address -> !answers.containsKey(address) || isRetired(answers.get(address)))
            .filter(address -> listClustersWithMember(address).equals(List.of(cluster)))
            .count();
  }

  /** Its servers disagree during a membership change; this returns the lowest count. */
  private int countMembers(ClusterIdentity cluster) {
    return answers.values().stream()
        .filter(answer -> answer.cluster().equals(cluster))
        .mapToInt(answer -> answer.serverAddresses().size())
        .min()
        .orElseThrow();
  }

  private List<ClusterIdentity> listClustersWithMember(String address) {
    return answers.values().stream()
        .filter(answer -> !isRetired(answer))
        .filter(
            answer ->
                answer.serverAddresses().contains(address)
                    || answer.retiredServers().stream()
                        .anyMatch(server -> server.clientAddress().equals(address)))
        .map(Identity::cluster)
        .distinct()
        .toList();
  }

  private List<ClusterIdentity> listClusters() {
    return answers.values().stream().map(Identity::cluster).distinct().toList();
  }

  /**
   * Several addresses describe a replicated cluster, so they exclude a standalone server, unless it
   * was recovered from one.
   */
  public static boolean isUsableAmongSeveral(Identity server) {
    return !server.standalone() || !server.retiredServers().isEmpty();
  }

  private List<Identity> listUsableAnswers() {
    return answers.values().stream()
        .filter(answer -> addresses.size() == 1 || isUsableAmongSeveral(answer))
        .filter(answer -> findRefusal(answer.cluster()) == null)
        .filter(answer -> !isRetired(answer))
        .toList();
  }

  private List<ClusterIdentity> listUsableClusters() {
    return listUsableAnswers().stream().map(Identity::cluster).distinct().toList();
  }

  private boolean isRetired(Identity server) {
    return answers.values().stream()
        .anyMatch(other -> other.hasRetired(server.cluster().clusterId()));
  }

  private List<String> listAnswering(ClusterIdentity cluster) {
    return answers.entrySet().stream()
        .filter(entry -> entry.getValue().cluster().equals(cluster))
        .map(Map.Entry::getKey)
        .filter(address -> !isDuplicate(address))
        .toList();
  }

  private List<String> listDistinctAddresses() {
    return addresses.stream().filter(address -> !isDuplicate(address)).toList();
  }

  private boolean isDuplicate(String address) {
    return !findCountedAddress(address).equals(address);
  }

  /** Returns the first address at which the server of {@code address} answered, or itself. */
  private String findCountedAddress(String address) {
    Identity answer = answers.get(address);
    String memberAddress = memberAddressByAddress.getOrDefault(address, address);
    return answers.entrySet().stream()
        .filter(entry -> memberAddress.equals(memberAddressByAddress.get(entry.getKey())))
        .filter(entry -> answer == null || answer.cluster().equals(entry.getValue().cluster()))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(address);
  }

  private String describeAddresses() {
    return addresses.stream()
        .map(address -> address + ": " + describeAddress(address))
        .collect(Collectors.joining("; "));
  }

  private String describeAddress(String address) {
    Identity answer = answers.get(address);
    if (answer == null) {
      return failures.getOrDefault(address, "no answer");
    }
    if (isDuplicate(address)) {
      return "the same server as " + findCountedAddress(address);
    }
    return (answer.standalone() ? "standalone " : "") + answer.cluster().formatName();
  }
}
