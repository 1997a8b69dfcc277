package dev.tern.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 7, 8, 160})
  void aNodesKeysGoInEqualSharesToUpToSixOthers(int nodes) {
    var placement = Layers.chassis(nodes);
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

  /** Every way to fill up to four zones with up to six nodes each, in order and shuffled. */
  private static List<String> shapes() {
    var shapes = new ArrayList<String>();
    var random = new Random(1);
    for (int code = 0; code < 7 * 7 * 7 * 7; code++) {
      var zones = new ArrayList<String>();
      for (int zone = 0, rest = code; zone < 4; zone++, rest /= 7) {
        zones.addAll(Collections.nCopies(rest % 7, "abcd".substring(zone, zone + 1)));
      }
      if (zones.stream().distinct().count() > 1) {
        shapes.add(String.join("", zones));
        Collections.shuffle(zones, random);
        shapes.add(String.join("", zones));
      }
    }
    return shapes;
  }

  private static List<Placement> bothLayers(String zones) {
    List<Member> layer = Layers.inZones("n", zones);
    return List.of(Placement.logical(layer), Placement.chassis(layer));
  }

  private static Stream<int[]> pairs(Placement placement) {
    return IntStream.range(0, placement.shards()).mapToObj(placement::nodesOf);
  }

  private static int size(String zones, int zone) {
    return (int) zones.chars().filter(each -> each == zone).count();
  }

  @Test
  void twinsNeverShareAZone() {
    for (String zones : shapes()) {
      assertThat(bothLayers(zones).stream().flatMap(PlacementTest::pairs))
          .as(zones)
          .noneMatch(pair -> zones.charAt(pair[0]) == zones.charAt(pair[1]));
    }
  }

  /** A zone with over half of the nodes can hold only one replica of each shard, and does. */
  @Test
  void nodesHaveEquallyManyReplicasAsFarAsTheZonesAllow() {
    for (String zones : shapes()) {
      IntPredicate crowded = node -> 2 * size(zones, zones.charAt(node)) > zones.length();
      for (Placement placement : bothLayers(zones)) {
        var replicas = new int[zones.length()];
        pairs(placement).flatMapToInt(IntStream::of).forEach(node -> replicas[node]++);
        int[] inCrowd = select(replicas, crowded);
        if (inCrowd.length == 0) {
          assertThat(spread(replicas)).as(zones).isZero();
        } else {
          assertThat(IntStream.of(inCrowd).sum()).as(zones).isEqualTo(placement.shards());
          assertThat(spread(inCrowd)).as(zones).isLessThanOrEqualTo(1);
          assertThat(spread(select(replicas, crowded.negate()))).as(zones).isLessThanOrEqualTo(1);
        }
      }
    }
  }

  private static int[] select(int[] byNode, IntPredicate wanted) {
    return IntStream.range(0, byNode.length).filter(wanted).map(node -> byNode[node]).toArray();
  }

  private static int spread(int[] values) {
    var figures = IntStream.of(values).summaryStatistics();
    return figures.getMax() - figures.getMin();
  }

  /** How many shards each node that is left drives, once the zone is lost. */
  private static int[] drivenWithout(String zones, int lost) {
    var driven = new int[zones.length()];
    pairs(Placement.chassis(Layers.inZones("n", zones)))
        .forEach(pair -> driven[zones.charAt(pair[0]) == lost ? pair[1] : pair[0]]++);
    return select(driven, node -> zones.charAt(node) != lost);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"abc", "abcabcabc", "aaabbbccc", "aabb", "aaaabbbbccccdddd", "aaaaabbbbbccccc"})
  void theOthersOfEqualZonesShareALostZonesSwitchesEqually(String zones) {
    zones.chars().forEach(lost -> assertThat(spread(drivenWithout(zones, lost))).isZero());
  }

  /** Equal numbers of replicas come first, and leave some nodes more to inherit from one zone. */
  @Test
  void noNodeOfUnevenZonesDrivesFarMoreThanItsShareAfterALoss() {
    for (String zones : shapes()) {
      for (int lost : zones.chars().distinct().toArray()) {
        var driven = IntStream.of(drivenWithout(zones, lost)).summaryStatistics();
        assertThat(driven.getMax() / driven.getAverage()).as(zones).isLessThan(1.35);
      }
    }
  }

  private static List<Member> onHosts(@Nullable String zone, String... hosts) {
    return IntStream.range(0, hosts.length)
        .mapToObj(node -> new Member("n" + node, hosts[node], 1, zone))
        .toList();
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "the-only-zone")
  void twinsNeverShareAHostIfThereIsAnother(@Nullable String zone) {
    List<Member> layer = onHosts(zone, "a", "b", "a", "b", "a", "a");
    assertThat(
            Stream.of(Placement.logical(layer), Placement.chassis(layer))
                .flatMap(PlacementTest::pairs))
        .noneMatch(pair -> layer.get(pair[0]).host().equals(layer.get(pair[1]).host()));
  }

  @Test
  void aLoneNodeHasOneShard() {
    for (Placement placement : bothLayers("a")) {
      assertThat(placement.shards()).isOne();
      assertThat(placement.nodesOf(5)).containsExactly(0);
    }
  }
}
