package dev.tern.agent.map;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ExactFlowsTest {
  @Test
  void onlyReleasesThatAreKnownToBeMendedKeepTheirWideFlows() {
    assertThat(List.of("3.0.5", "3.1.3", "3.2.1", "3.3.0", "3.10.0", "4.0.0"))
        .allMatch(ExactFlowsTest::mended);
    assertThat(List.of("2.17.0", "3.0.4", "3.1.0", "3.1.2", "3.1.90", "3.2.0", "unknown"))
        .noneMatch(ExactFlowsTest::mended);
  }

  private static boolean mended(String release) {
    return ExactFlows.mended("ovs-vswitchd (Open vSwitch) " + release + "\nDPDK 22.11.1");
  }
}
