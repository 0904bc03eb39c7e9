package dev.tidemark.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BlockedPortsTest {
  /** Any change of the messages may move this seed off the bug's timing. */
  @Test
  void everyClientGetsALeaseAlthoughTwoOfFiveClientPortsAreBlocked() {
    assertThat(Simulation.run(8040913, null).violation()).isNull();
  }
}
