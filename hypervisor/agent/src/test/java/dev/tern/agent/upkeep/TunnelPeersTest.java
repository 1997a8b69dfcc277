package dev.tern.agent.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TunnelPeersTest {
  private static final int FIRST = 0xc6_12_00_00;

  private final TunnelPeers peers = new TunnelPeers();

  private void rounds(int count, int dead) {
    for (int i = 0; i < count; i++) {
      peers.nextRound().stream().filter(peer -> peer != dead).forEach(peers::answered);
    }
  }

  @Test
  void oneSilentPeerAmongManyIsFoundAndThenForgiven() {
    peers.keepOnly(IntStream.range(FIRST, FIRST + 80).boxed().collect(Collectors.toSet()));
    rounds(13, FIRST + 79);
    assertThat(peers.silent()).containsExactly("198.18.0.79");
    rounds(1, 0);
    assertThat(peers.silent()).isEmpty();
  }

  @Test
  void twoLostProbesAreNoComplaintAndAFormerPeerIsNone() {
    peers.keepOnly(Set.of(FIRST));
    rounds(2, FIRST);
    assertThat(peers.silent()).isEmpty();
    rounds(1, FIRST);
    assertThat(peers.silent()).hasSize(1);
    peers.keepOnly(Set.of());
    assertThat(peers.silent()).isEmpty();
  }
}
