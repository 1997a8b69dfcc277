package dev.tern.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 7, 8, 160})
  void aNodesKeysGoInEqualSharesToUpToSixOthers(int nodes) {
    var placement = Placement.spread(IntStream.range(0, nodes).mapToObj(i -> "h" + i).toList());
    int heirs = Math.min(nodes - 1, 6);
    var inherited = new int[nodes][nodes];
    for (int key = 0; key < 10 * nodes * heirs; key++) {
      int[] pair = placement.nodesOf(key);
      assertThat(pair).hasSize(2).doesNotHaveDuplicates().startsWith(key % nodes);
      inherited[pair[0]][pair[1]]++;
    }
    for (int[] shares : inherited) {
      assertThat(IntStream.of(shares).filter(share -> share > 0)).hasSize(heirs).containsOnly(10);
    }
  }

  @Test
  void twinsNeverShareAHostIfThereIsAnother() {
    var hosts = List.of("a", "b", "a", "b", "a", "a");
    var placement = Placement.spread(hosts);
    for (int shard = 0; shard < placement.shards(); shard++) {
      int[] pair = placement.nodesOf(shard);
      assertThat(hosts.get(pair[0])).isNotEqualTo(hosts.get(pair[1]));
    }
    assertThat(placement.fingerprint())
        .isEqualTo(Placement.spread(List.of("x", "y", "x", "y", "x", "x")).fingerprint())
        .isNotEqualTo(Placement.spread(Collections.nCopies(6, "a")).fingerprint());
  }

  @Test
  void aLoneNodeHasOneShard() {
    for (Placement placement : List.of(Placement.ring(1), Placement.spread(List.of("a")))) {
      assertThat(placement.shards()).isOne();
      assertThat(placement.nodesOf(5)).containsExactly(0);
    }
  }
}
