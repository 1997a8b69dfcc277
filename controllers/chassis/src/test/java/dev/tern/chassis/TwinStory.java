package dev.tern.chassis;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.model.ModelSwitch;
import dev.tern.confirm.log.AwaitedChange;
import dev.tern.node.sim.SimHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Two chassis nodes whose switches all carry a tenant, and changes to play on them. Nothing is
 * audited.
 */
final class TwinStory {
  final Bed bed;
  final SimHost slow;
  final SimHost other;
  private final int tenants;
  private final int dumpsBefore;
  private int overtakenBefore;

  TwinStory(long seed, int switches, int tenants) {
    this.tenants = tenants;
    bed = new Bed(seed, switches, Map.of("chassis_audit_rules_per_second", 0L));
    slow = bed.hosts.get("chassis-0");
    other = bed.hosts.get("chassis-1");
    for (int key = 1; key <= switches; key++) {
      bed.cloud.ports.put(new Cloud.Slot(key, 1), 1 + key / 2 % tenants);
    }
    bed.commit();
    bed.converge();
    bed.world.run(ofSeconds(3));
    dumpsBefore = bed.machines.stream().mapToInt(ModelSwitch::fullDumps).sum();
    overtakenBefore = overtaken();
  }

  int dumps() {
    return bed.machines.stream().mapToInt(ModelSwitch::fullDumps).sum() - dumpsBefore;
  }

  int overtaken() {
    return bed.machines.stream().mapToInt(ModelSwitch::failedCommits).sum() - overtakenBefore;
  }

  /** Changes a few tenants in each group, and returns the install times in order of length. */
  List<Duration> play(Duration time, Duration gap) {
    var times = new ArrayList<Duration>();
    long groups = time.dividedBy(gap);
    for (int sent = 0; sent < groups; sent++) {
      int[] changed = bed.world.random().ints(tenants / 4, 1, tenants + 1).distinct().toArray();
      for (int tenant : changed) {
        bed.cloud.policies.merge(tenant, 1, (was, _) -> was % 3 + 1);
      }
      long began = bed.world.nanoTime();
      var _ =
          bed.await(new AwaitedChange(bed.commit(), changed, new int[0]), ofSeconds(10))
              .thenRun(() -> times.add(ofNanos(bed.world.nanoTime() - began)));
      bed.world.run(gap);
    }
    bed.until(() -> times.size() == groups);
    return times.stream().sorted().toList();
  }

  void expectReliefWithin(Duration time) {
    play(time, ofMillis(20));
    overtakenBefore += overtaken();
    assertThat(play(ofSeconds(5), ofMillis(20)).getLast()).isLessThan(ofMillis(25));
    assertThat(overtaken()).isZero();
  }

  void expectHandBack() {
    play(ofSeconds(3), ofMillis(20));
    expectEachToServeItsOwn();
    assertThat(dumps()).isZero();
  }

  void expectEachToServeItsOwn() {
    assertThat(bed.served("chassis-0", false) + bed.served("chassis-1", false)).isZero();
  }
}
