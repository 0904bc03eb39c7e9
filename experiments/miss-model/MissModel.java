import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Counts the dependent misses of `vandel` renders for a client whose cache holds the objects with
 * the most reads per byte. Run it with {@code java MissModel.java}; see journal/fewer-misses.md.
 */
public final class MissModel {
  private static final int LEAF_COUNT = 1_386_000;
  private static final int FIRST_PARENT = LEAF_COUNT;
  private static final int FIRST_ROOT = FIRST_PARENT + LEAF_COUNT / 100;
  private static final int FIRST_ARTICLE = FIRST_ROOT + 139;
  private static final int ARTICLE_COUNT = 600_000;
  private static final int OBJECT_COUNT = FIRST_ARTICLE + ARTICLE_COUNT;
  private static final int CLIENT_COUNT = 400;
  private static final double WALKS_PER_SECOND = 72_000 / 4.0 / CLIENT_COUNT;
  private static final int NO_PREDICTION = 4;

  private final Random random = new Random(1);
  private final int[] leavesByRank = shuffleIndexes(LEAF_COUNT);
  private final double[] cumulativeWeights = new double[LEAF_COUNT];
  private final double[] readRates = new double[OBJECT_COUNT];
  private final double[] writeRates = new double[OBJECT_COUNT];
  private final int[] sizes = new int[OBJECT_COUNT];
  private final boolean[] cached = new boolean[OBJECT_COUNT];

  public static void main(String[] arguments) {
    MissModel model = new MissModel();
    model.computeRates();
    model.fillCache();
    for (boolean refreshed : new boolean[] {false, true}) {
      for (int minConfidence : new int[] {NO_PREDICTION, 3, 2}) {
        model.runRenders(refreshed, minConfidence);
      }
    }
  }

  private void computeRates() {
    Arrays.setAll(cumulativeWeights, rank -> Math.pow(rank + 1, -1.1));
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    for (int rank = 0; rank < LEAF_COUNT; rank++) {
      for (int oid : listWalk(rank)) {
        readRates[oid] +=
            WALKS_PER_SECOND * Math.pow(rank + 1, -1.1) / cumulativeWeights[LEAF_COUNT - 1];
      }
    }
    setWriteRates(0, FIRST_ARTICLE, 7780);
    setWriteRates(FIRST_ARTICLE, ARTICLE_COUNT, 865);
    for (int oid = 0; oid < OBJECT_COUNT; oid++) {
      double mean = oid < FIRST_ARTICLE ? 1500 : random.nextInt(300) == 0 ? 600_000 : 11_000;
      sizes[oid] = (int) sampleLognormal(mean, oid < FIRST_ARTICLE ? 0.5 : 0.8);
    }
  }

  private void setWriteRates(int firstOid, int count, double totalRate) {
    int[] ranks = shuffleIndexes(count);
    for (int index = 0; index < count; index++) {
      writeRates[firstOid + index] =
          totalRate * Math.pow(ranks[index] + 1, -0.6) * 0.4 / Math.pow(count, 0.4);
    }
  }

  private void fillCache() {
    double freeBytes = 0.003 * IntStream.of(sizes).asLongStream().sum();
    double refreshRate = 0;
    double refreshBytes = 0;
    Comparator<Integer> byValue = Comparator.comparingDouble(oid -> -readRates[oid] / sizes[oid]);
    for (int oid : IntStream.range(0, OBJECT_COUNT).boxed().sorted(byValue).toList()) {
      freeBytes -= sizes[oid];
      if (freeBytes < 0) {
        break;
      }
      cached[oid] = true;
      refreshRate += CLIENT_COUNT * writeRates[oid];
      refreshBytes += CLIENT_COUNT * writeRates[oid] * sizes[oid];
    }
    System.out.printf("Refreshes: %.0f objects/s, %.0f MB/s%n", refreshRate, refreshBytes / 1e6);
  }

  private void runRenders(boolean refreshed, int minConfidence) {
    Predictor predictor = new Predictor(minConfidence);
    for (int renderCount : new int[] {300_000, 700_000, 2_000_000}) {
      predictor.sentCount = 0;
      int[] misses = new int[renderCount];
      Arrays.setAll(misses, _ -> countMisses(refreshed, predictor));
      Arrays.sort(misses);
      System.out.printf(
          "refreshed %s, confidence %s, next %,d renders: mean %.2f, p99 %s, predicted %.2f%n",
          refreshed,
          minConfidence == NO_PREDICTION ? "none" : minConfidence,
          renderCount,
          IntStream.of(misses).average().orElseThrow(),
          misses[renderCount / 100 * 99],
          (double) predictor.sentCount / renderCount);
    }
  }

  /** The first load is the hot node's, which always misses. */
  private int countMisses(boolean refreshed, Predictor predictor) {
    long remainingLoads = Math.round(sampleLognormal(20, 0.702)) - 1;
    Set<Integer> sentOids = new HashSet<>();
    int missCount = 1;
    int lastOid = -1;
    while (remainingLoads > 0) {
      double weight = random.nextDouble() * cumulativeWeights[LEAF_COUNT - 1];
      for (int oid : listWalk(Math.abs(Arrays.binarySearch(cumulativeWeights, weight) + 1))) {
        double currentShare = refreshed ? 1 : readRates[oid] / (readRates[oid] + writeRates[oid]);
        boolean hit = sentOids.contains(oid) || (cached[oid] && random.nextDouble() < currentShare);
        if (remainingLoads-- > 0 && !hit) {
          missCount++;
          lastOid = predictor.handleLoad(lastOid, oid, sentOids);
        }
      }
    }
    return missCount;
  }

  private int[] listWalk(int rank) {
    int leaf = leavesByRank[rank];
    return new int[] {
      FIRST_ROOT + leaf / 10_000, FIRST_PARENT + leaf / 100, leaf, FIRST_ARTICLE + leaf % ARTICLE_COUNT
    };
  }

  private double sampleLognormal(double mean, double sigma) {
    return mean * Math.exp(sigma * random.nextGaussian() - sigma * sigma / 2);
  }

  private int[] shuffleIndexes(int count) {
    int[] indexes = new int[count];
    for (int index = 0; index < count; index++) {
      int other = random.nextInt(index + 1);
      indexes[index] = indexes[other];
      indexes[other] = index;
    }
    return indexes;
  }

  /** The rules of the server's LoadPredictor and SuccessorTable. */
  private final class Predictor {
    private final int minConfidence;
    private final int[] successors = new int[OBJECT_COUNT];
    private final int[] confidences = new int[OBJECT_COUNT];
    private long predictionCount;
    long sentCount;

    Predictor(int minConfidence) {
      this.minConfidence = minConfidence;
    }

    /** Returns the last object that it sent. */
    int handleLoad(int previousOid, int oid, Set<Integer> sentOids) {
      if (previousOid >= 0) {
        recordSuccessor(previousOid, oid);
      }
      int lastOid = oid;
      for (int count = 0;
          count < 8
              && confidences[lastOid] >= minConfidence
              && ++predictionCount % 16 != 0
              && sizes[successors[lastOid]] < 96_000;
          count++) {
        lastOid = successors[lastOid];
        sentOids.add(lastOid);
        sentCount++;
      }
      return lastOid;
    }

    private void recordSuccessor(int oid, int successorOid) {
      if (successors[oid] == successorOid) {
        confidences[oid] = Math.min(3, confidences[oid] + 1);
      } else if (confidences[oid] > 1) {
        confidences[oid]--;
      } else {
        successors[oid] = successorOid;
        confidences[oid] = 1;
      }
    }
  }
}
