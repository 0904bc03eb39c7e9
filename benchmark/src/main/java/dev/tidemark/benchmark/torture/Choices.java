package dev.tidemark.benchmark.torture;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The random decisions of one fault, and the log in which it reports them. */
public record Choices(RandomGenerator random, Consumer<String> log) {
  <T> T pickOne(List<T> candidates) {
    return candidates.get(random.nextInt(candidates.size()));
  }

  <T> List<T> shuffle(List<T> candidates) {
    List<T> shuffled = new ArrayList<>(candidates);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }

  void sleepMillis(int minimum, int maximum) throws InterruptedException {
    Thread.sleep(random.nextInt(minimum, maximum));
  }
}
