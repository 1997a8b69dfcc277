package dev.tern.input.balance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.input.balance.MemberHealth.Finding;
import dev.tern.input.health.SwitchFitness;
import dev.tern.model.ConfigRecord;
import dev.tern.model.LoadBalancer;
import dev.tern.model.LoadBalancer.End;
import dev.tern.model.LoadBalancer.Member;
import dev.tern.model.Port;
import dev.tern.universal.CheckResults;
import dev.tern.universal.MemberCheck;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each balancer has one member, whose port has the balancer's key. Time passes by reviews. */
class MemberHealthTest {
  private static final int HOST = 1;
  private static final int OTHER = 2;
  private static final int SIMULATED = 3;
  private static final LoadBalancer.HealthCheck CHECK = new LoadBalancer.HealthCheck(80, "");

  private final MemberHealth health = new MemberHealth();
  private final Map<Integer, SwitchFitness> contacts = new HashMap<>();
  private final Int2ObjectMap<IntSet> results = new Int2ObjectOpenHashMap<>();
  private final Set<Integer> down = new HashSet<>();

  private int round;

  private void put(int tenant, int key, boolean isDown, int... switches) {
    var end = new End(key, 0, 1, key, null, key);
    var seats = IntStream.of(switches).mapToObj(at -> new Port.Binding(at, at, key)).toList();
    var members = List.of(new Member(end, 0, seats, isDown, false, round));
    health.apply(
        new ConfigRecord.Put(
            new LoadBalancer(tenant, key, "", 1, end, List.of(), true, List.of(), members, CHECK)));
    var _ = isDown ? down.add(key) : down.remove(key);
  }

  private static int result(int key, boolean passes) {
    return CheckResults.of(MemberCheck.id(key, 0, key, key, 0, false), passes);
  }

  private static int arriving(int key, boolean passes) {
    return CheckResults.of(MemberCheck.id(key, 0, key, key, 0, true), passes);
  }

  private List<Finding> findings() {
    return health.review(key -> contacts.getOrDefault(key, SwitchFitness.FIT), results)
        ? health.take()
        : List.of();
  }

  /** Returns how many changes were saved. */
  private int review(int times) {
    int changes = 0;
    for (int i = 0; i < times; i++) {
      for (Finding finding : findings()) {
        LoadBalancer it = finding.balancer();
        int[] switches =
            it.members().getFirst().seats().stream().mapToInt(Port.Binding::switchKey).toArray();
        put(it.tenant(), it.key(), !finding.down().isEmpty(), switches);
        changes++;
      }
    }
    return changes;
  }

  @Test
  void aMemberFollowsItsCheckAndStaysAsItIsWithoutAResult() {
    put(1, 1, false, HOST);
    put(1, 2, true, HOST);
    results.put(HOST, IntSet.of());
    assertThat(review(20)).isZero();

    results.put(HOST, IntSet.of(result(1, false), result(2, true)));
    assertThat(findings()).as("which are not saved").hasSize(2);
    review(1);
    assertThat(down).containsExactly(1);

    results.clear();
    assertThat(review(20)).isZero();
    contacts.put(HOST, SwitchFitness.UNKNOWN);
    assertThat(review(20)).isZero();
  }

  @Test
  void aLostSwitchTakesItsMembersDownUnlessItIsSoonBack() {
    put(1, 1, false, SIMULATED);
    contacts.put(SIMULATED, SwitchFitness.LOST);
    review(SwitchFitness.REVIEWS - 1);
    assertThat(down).isEmpty();
    review(1);
    assertThat(down).containsExactly(1);

    contacts.clear();
    review(SwitchFitness.REVIEWS);
    assertThat(down).isEmpty();
  }

  @Test
  void aHypervisorWithoutChecksHoldsNobodyDown() {
    put(1, 1, true, HOST);
    results.put(HOST, IntSet.of(CheckResults.OFF));
    review(SwitchFitness.REVIEWS);
    assertThat(down).isEmpty();
  }

  @Test
  void aMigratingMemberNeedsToPassOnOneSwitch() {
    put(1, 1, false, HOST, OTHER);
    results.put(HOST, IntSet.of(result(1, false)));
    results.put(OTHER, IntSet.of(arriving(1, true)));
    assertThat(review(20)).isZero();

    results.put(OTHER, IntSet.of(arriving(1, false)));
    assertThat(review(20)).isEqualTo(1);

    put(1, 1, false, OTHER);
    assertThat(review(20)).as("by what failed before it came").isZero();
  }

  @Test
  void tenThousandFlappingMembersCostLittleAndHoldUpNoOtherTenant() {
    int quiet = 20_000;
    IntStream.rangeClosed(1, 10_000).forEach(key -> put(key % 10, key, true, HOST));
    results.put(HOST, IntSet.of());
    put(99, quiet, false, OTHER);
    review(SwitchFitness.REVIEWS);

    int changes = 0;
    for (int i = 0; i < 100; i++) {
      boolean passes = i % 2 == 1;
      results.put(
          HOST,
          IntOpenHashSet.toSet(IntStream.rangeClosed(1, 10_000).map(key -> result(key, passes))));
      results.put(OTHER, IntSet.of(result(quiet, passes)));
      changes += review(1);
      assertThat(down.contains(quiet)).isNotEqualTo(passes);
    }
    assertThat(changes)
        .isBetween(1000, 2 * MemberHealth.RETURNS * (100 + SwitchFitness.REVIEWS) + 1);
  }

  @Test
  void aWideTenantWaitsForItsOwnReturnsOnly() {
    put(1, 1, true, SIMULATED);
    review(SwitchFitness.REVIEWS - 1);
    health.charge(findings().getFirst(), 50_000);
    put(2, 2, true, SIMULATED);

    review(4);
    assertThat(down).containsExactly(1);
    review(1);
    assertThat(down).isEmpty();
  }

  @Test
  void aPassOfAnEarlierRoundBringsNoMemberBack() {
    results.put(HOST, IntSet.of(result(1, true)));
    round = 1;
    put(1, 1, true, HOST);
    assertThat(review(20)).isZero();
  }
}
