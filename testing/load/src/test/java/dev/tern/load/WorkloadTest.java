package dev.tern.load;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkloadTest {
  private final LoadOptions options = new LoadOptions();

  @Test
  void scaleOneHasTheStatedPopulation() {
    List<TenantShape> tenants = TenantShape.all(options, 4000);
    assertThat(tenants).hasSize(3000);
    assertThat(tenants.stream().mapToInt(TenantShape::ports).sum()).isBetween(60_000, 61_000);
    assertThat(tenants.getFirst().homes()).isGreaterThanOrEqualTo(800);
    assertThat(tenants.stream().mapToDouble(t -> t.homes() * t.activity()).sum())
        .isBetween(32.0, 45.0);
  }

  @Test
  void theRegionHasItsPopulationAndASitesFanOut() {
    options.shape = Shape.REGION;
    List<TenantShape> tenants = TenantShape.all(options, options.switches());
    assertThat(options.switches()).isEqualTo(15_000);
    assertThat(options.rate()).isEqualTo(5_000);
    assertThat(tenants.stream().mapToInt(TenantShape::ports).sum()).isBetween(500_000, 505_000);
    assertThat(tenants.stream().mapToDouble(t -> t.homes() * t.activity()).sum())
        .isBetween(32.0, 45.0);
  }

  @Test
  void theMixHasEveryKindAtTheRateAskedFor() {
    options.scale = 0.1;
    options.rate = 2000;
    options.surges = true;
    Map<ChangeKind, Long> kinds =
        play(0, 1, 30).stream().collect(groupingBy(Edit::kind, counting()));
    assertThat(kinds)
        .containsOnlyKeys(
            EnumSet.complementOf(
                EnumSet.of(ChangeKind.POPULATE, ChangeKind.GIANT, ChangeKind.BULLY)));
    assertThat(kinds)
        .containsEntry(ChangeKind.SUBNET_MOVE, 30L)
        .containsEntry(ChangeKind.SURGE, 15L);
    assertThat(kinds.values().stream().mapToLong(n -> n).sum()).isBetween(59_500L, 61_500L);
  }

  @Test
  void theSeedDecidesTheChanges() {
    options.scale = 0.01;
    List<Edit> first = play(0, 1, 20);
    assertThat(play(0, 1, 20)).isEqualTo(first);
    options.seed = 2;
    assertThat(play(0, 1, 20)).isNotEqualTo(first);
  }

  @Test
  void generatorsShareTheRateButNoTenant() {
    options.scale = 2;
    var tenants = new HashSet<String>();
    var all = new ArrayList<Edit>();
    for (int share = 0; share < 3; share++) {
      List<Edit> edits = play(share, 3, 4);
      List<String> own = edits.stream().map(Edit::tenant).distinct().toList();
      assertThat(own).noneMatch(tenants::contains);
      tenants.addAll(own);
      all.addAll(edits);
    }
    assertThat(all).hasSizeBetween(15_500, 16_700);
    assertThat(all).filteredOn(edit -> edit.kind() == ChangeKind.SUBNET_MOVE).hasSize(4);
  }

  @Test
  void aKeyTellsItsChangesKind() {
    var id = new ChangeId("run-3", 17, ChangeKind.SUBNET_MOVE, true);
    assertThat(ChangeId.parse(id.key())).contains(id);
    assertThat(ChangeId.parse("someone else's")).isEmpty();
  }

  @Test
  void anOptionOutOfRangeIsNamed() {
    options.part = 1;
    assertThatIllegalArgumentException()
        .isThrownBy(options::validate)
        .withMessageContaining("--part");
  }

  private List<Edit> play(int share, int shares, double seconds) {
    List<String> switches =
        IntStream.range(0, options.switches()).mapToObj(i -> "hv-" + i).toList();
    var workload = new Workload(options, switches, share, shares);
    workload.populate();
    var edits = new ArrayList<Edit>();
    for (var due = workload.next(seconds); !due.edits().isEmpty(); due = workload.next(seconds)) {
      edits.addAll(due.edits());
    }
    return edits;
  }
}
