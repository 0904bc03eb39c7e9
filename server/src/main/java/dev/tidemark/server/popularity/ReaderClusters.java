package dev.tidemark.server.popularity;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the sets of clients that read the same objects, by label propagation that maximizes
 * modularity. A client has an edge to the previous reader of each rarely read object that it reads.
 */
final class ReaderClusters {
  /** Sets stay apart if their edges are below this fraction of what random reads would give. */
  private static final double RESOLUTION = 0.5;

  private static final int MIN_EDGE_COUNT = 32;
  private static final int MAX_PASS_COUNT = 8;

  /** Many small clusters of equal size would take turns in the few groups. */
  private static final int MAX_READERS_PER_MEMBER = 32;

  private static final Comparator<List<Reader>> LARGEST_FIRST =
      Comparator.comparingInt(cluster -> -cluster.size());

  private final int[][] edges;
  private final int[] inDegrees;
  private final int[] labels;

  /** For each label, the edges to its clients: of all clients, and of the one being moved. */
  private final long[] labelDegrees;

  private final int[] labelEdgeCounts;
  private final long totalDegree;

  private ReaderClusters(List<Reader> readers) {
    int readerCount = readers.size();
    Int2IntMap indexesById = new Int2IntOpenHashMap(readerCount);
    indexesById.defaultReturnValue(-1);
    for (int index = 0; index < readerCount; index++) {
      indexesById.put(readers.get(index).id, index);
    }
    edges = new int[readerCount][];
    inDegrees = new int[readerCount];
    for (int index = 0; index < readerCount; index++) {
      edges[index] =
          Arrays.stream(readers.get(index).getNeighborIds())
              .map(indexesById::get)
              .filter(target -> target >= 0)
              .toArray();
      for (int target : edges[index]) {
        inDegrees[target]++;
      }
    }
    labels = new int[readerCount];
    Arrays.setAll(labels, index -> index);
    labelDegrees = Arrays.stream(inDegrees).asLongStream().toArray();
    labelEdgeCounts = new int[readerCount];
    totalDegree = Arrays.stream(labelDegrees).sum();
  }

  /**
   * Returns up to {@code maxCount} clusters, the largest first. The small ones are merged into one,
   * and a client with too few edges is in none.
   */
  static List<List<Reader>> findClusters(List<Reader> readers, int maxCount) {
    ReaderClusters graph = new ReaderClusters(readers);
    boolean moved = true;
    for (int pass = 0; pass < MAX_PASS_COUNT && moved; pass++) {
      moved = false;
      for (int index = 0; index < readers.size(); index++) {
        moved |= graph.moveToBestLabel(index);
      }
    }
    Map<Integer, List<Reader>> clustersByLabel = new LinkedHashMap<>();
    for (int index = 0; index < readers.size(); index++) {
      if (graph.edges[index].length >= MIN_EDGE_COUNT) {
        clustersByLabel
            .computeIfAbsent(graph.labels[index], _ -> new ArrayList<>())
            .add(readers.get(index));
      }
    }
    List<List<Reader>> clusters = new ArrayList<>();
    List<Reader> remainder = new ArrayList<>();
    int minSize = Math.max(2, readers.size() / MAX_READERS_PER_MEMBER);
    for (List<Reader> cluster : clustersByLabel.values().stream().sorted(LARGEST_FIRST).toList()) {
      if (cluster.size() >= minSize && clusters.size() < maxCount - 1) {
        clusters.add(cluster);
      } else {
        remainder.addAll(cluster);
      }
    }
    if (remainder.size() > 1) {
      clusters.add(remainder);
    }
    clusters.sort(LARGEST_FIRST);
    return clusters;
  }

  /** Returns whether the client's label has changed. */
  private boolean moveToBestLabel(int index) {
    int previousLabel = labels[index];
    labelDegrees[previousLabel] -= inDegrees[index];
    for (int target : edges[index]) {
      labelEdgeCounts[labels[target]]++;
    }
    double costPerDegree =
        RESOLUTION * edges[index].length / Math.max(1, totalDegree - inDegrees[index]);
    double bestGain = labelEdgeCounts[previousLabel] - costPerDegree * labelDegrees[previousLabel];
    for (int target : edges[index]) {
      int label = labels[target];
      double gain = labelEdgeCounts[label] - costPerDegree * labelDegrees[label];
      if (labelEdgeCounts[label] > 0 && gain > bestGain) {
        bestGain = gain;
        labels[index] = label;
      }
      labelEdgeCounts[label] = 0;
    }
    labelDegrees[labels[index]] += inDegrees[index];
    return labels[index] != previousLabel;
  }
}
