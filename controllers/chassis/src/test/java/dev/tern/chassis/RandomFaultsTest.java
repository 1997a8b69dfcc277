package dev.tern.chassis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.chassis.model.ModelSwitch;
import dev.tern.confirm.log.AwaitedChange;
import dev.tern.confirm.tier.Pending;
import dev.tern.node.map.Rollout;
import dev.tern.node.sim.Seeds;
import dev.tern.node.sim.SimHost;
import dev.tern.openflow.EncodedRule;
import dev.tern.openflow.Match;
import dev.tern.openflow.Rule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Random changes under random faults, judged by the {@link Bed}. */
class RandomFaultsTest {
  private static final int TENANTS = 4;

  @Test
  void promisesHoldAndEveryChangeIsInstalledOnceFaultsStop() {
    Seeds.play(60, seed -> new Story(seed, 5, Twist.NONE).run());
  }

  /** Bundles go in chunks, and grow bulky while they wait in line. */
  @Test
  void theSameHoldsForBulkyBundles() {
    Seeds.play(12, seed -> new Story(seed, 400, Twist.NONE).run());
  }

  @Test
  void theSameHoldsWhileANewerReleaseTakesOver() {
    Seeds.play(30, seed -> new Story(seed, 5, Twist.UPGRADE).run());
  }

  /** Orders come at random, far faster than switches can follow them. */
  @Test
  void theSameHoldsWhileNewRulesGoForwardAndBack() {
    Seeds.play(60, seed -> new Story(seed, 5, Twist.ROLLOUT).run());
  }

  /** With no routine audits, only monitors and the checks after their gaps can find these. */
  @Test
  void everyEditByHandIsRepairedOnceFaultsStop() {
    Seeds.play(40, seed -> new Story(seed, 5, Twist.EDITS).run());
  }

  /** The same, and no fill takes a flushed switch back to an older group. */
  @Test
  void everyFlushIsRepairedOnceFaultsStop() {
    Seeds.play(40, seed -> new Story(seed, 5, Twist.FLUSHES).run());
  }

  /** Tenants grow past the size for pages and masks, shrink, leave switches and come back. */
  @Test
  void theSameHoldsForLargeTenants() {
    Seeds.play(4, seed -> new Story(seed, 5, Twist.LARGE_TENANTS).run());
  }

  private enum Twist {
    NONE,
    LARGE_TENANTS,
    UPGRADE,
    ROLLOUT,
    EDITS,
    FLUSHES;

    boolean byHand() {
      return this == EDITS || this == FLUSHES;
    }
  }

  private static final class Story {
    private final Bed bed;
    private final Random random;
    private final int mostPolicies;
    private final List<CompletableFuture<Pending>> waits = new ArrayList<>();
    private final Twist twist;
    private boolean secondTier;
    private Rollout rollout = Rollout.begin(null, 0, Bed.RULES, Bed.NEXT_RULES);

    Story(long seed, int mostPolicies, Twist twist) {
      this.twist = twist;
      this.mostPolicies = mostPolicies;
      long places = seed % 4 == 0 ? 1 : 32; // With one, switches wait in line.
      bed =
          new Bed(
              seed,
              5,
              Map.of(
                  "chassis_audit_period_ms",
                  twist.byHand() || twist == Twist.ROLLOUT ? 86_400_000L : 500L,
                  "chassis_bundles",
                  places));
      random = bed.world.random();
      if (twist == Twist.EDITS) {
        bed.machines.forEach(
            machine -> machine.afterCommit(_ -> {})); // An edited table is no prefix.
      }
      bed.world.maxDelay(Duration.ofNanos(100_000L << random.nextInt(8)));
      bed.machines.forEach(machine -> machine.bundleIdleLimit(Duration.ofMillis(60)));
    }

    void run() {
      if (twist == Twist.ROLLOUT) {
        secondTier = true;
        bed.order(rollout);
        bed.startNewerTierInWaves("upgraded", 2 + random.nextInt(2));
      }
      for (int step = 0; step < 150; step++) {
        if (random.nextInt(4) == 0) {
          fault();
        } else if (twist == Twist.ROLLOUT && random.nextInt(6) == 0) {
          roll();
        } else if (twist == Twist.EDITS && random.nextInt(8) == 0) {
          edit(pick(bed.cloud.liveSwitches()));
        } else if (twist == Twist.FLUSHES && random.nextInt(8) == 0) {
          bed.machine(pick(bed.cloud.liveSwitches())).replaceByHand(List.of());
        } else {
          change();
        }
        bed.world.run(Duration.ofNanos(random.nextLong(100_000L << random.nextInt(12))));
      }
      mend();
      if (twist == Twist.UPGRADE && secondTier) {
        bed.hosts.get("chassis-0").kill();
        bed.hosts.get("chassis-1").kill();
      }
      bed.converge();
      bed.until(() -> waits.stream().allMatch(CompletableFuture::isDone));
      assertThat(waits).allMatch(wait -> wait.join().installed());
    }

    private void roll() {
      rollout =
          switch (rollout.phase()) {
            case BACK -> Rollout.begin(rollout, bed.group(), Bed.RULES, Bed.NEXT_RULES);
            case DONE, HALTED -> rollout.stop("");
            case FORWARD ->
                switch (random.nextInt(5)) {
                  case 0 -> rollout.stop("");
                  case 1 -> rollout.done();
                  default -> Bed.wave(rollout, Set.of(pick(bed.cloud.liveSwitches())));
                };
          };
      bed.order(rollout);
    }

    private void change() {
      Cloud cloud = bed.cloud;
      int[] written = {};
      int edits = 1 + random.nextInt(3);
      if (random.nextInt(20) == 0) {
        int key = cloud.register(pick(bed.machines), bed.group() + 1, 0);
        written = new int[] {key};
      } else if (random.nextInt(30) == 0 && cloud.liveSwitches().size() > 2) {
        written = new int[] {pick(cloud.liveSwitches())};
        cloud.delete(written[0]);
      }
      while (edits-- > 0) {
        var slot = new Cloud.Slot(pick(cloud.liveSwitches()), 1 + random.nextInt(2));
        switch (random.nextInt(4)) {
          case 0 -> cloud.ports.remove(slot);
          case 1 -> cloud.policies.put(1 + random.nextInt(TENANTS), random.nextInt(mostPolicies));
          default -> cloud.ports.put(slot, 1 + random.nextInt(TENANTS));
        }
      }
      if (twist == Twist.LARGE_TENANTS && random.nextBoolean()) {
        cloud.setEntries(
            1 + random.nextInt(2),
            random.nextInt(400),
            pick(List.of(2, 2, 300, 2100)),
            random.nextInt(6));
      }
      long group = bed.commit();
      int[] tenant = {1 + random.nextInt(TENANTS)};
      if (!twist.byHand()) {
        waits.add(bed.await(new AwaitedChange(group, tenant, written), Duration.ofMinutes(5)));
      }
    }

    private void edit(int switchKey) {
      ModelSwitch machine = bed.machine(switchKey);
      List<EncodedRule> held = machine.saveByHand();
      if (held.isEmpty() || random.nextBoolean()) {
        machine.addByHand(Rule.of(pick(List.of(0, 250)), random.nextInt(9), Match.ANY).encode());
      } else {
        machine.deleteByHand(pick(held));
      }
    }

    private void fault() {
      String node = pick(List.copyOf(bed.hosts.keySet()));
      SimHost host = bed.hosts.get(node);
      ModelSwitch machine = pick(bed.machines);
      switch (random.nextInt(14)) {
        case 0, 1 -> host.pause();
        case 2 -> {
          if (!node.startsWith("logical")) {
            bed.start(node);
          }
        }
        case 3 -> bed.world.cutOneWay(node, pick(List.copyOf(bed.hosts.keySet())));
        case 4 -> bed.world.cutOneWay(node, machine.address().host());
        case 5 -> bed.world.cutOneWay(machine.address().host(), node);
        case 6 -> machine.restart();
        case 7 -> machine.host().pause();
        case 8 -> bed.world.resetAnyLink();
        case 9 -> machine.reject(rule -> rule.table() == 2);
        case 10 -> {
          if (!secondTier && random.nextInt(3) == 0) {
            secondTier = true;
            if (twist == Twist.UPGRADE) {
              bed.startNewerTier("upgraded", 2 + random.nextInt(2));
            } else {
              bed.startTier("resized", 3);
            }
          }
        }
        case 11 -> host.resume();
        default -> mend();
      }
    }

    private void mend() {
      bed.world.heal();
      bed.hosts.values().forEach(SimHost::resume);
      for (ModelSwitch machine : bed.machines) {
        machine.host().resume();
        machine.reject(_ -> false);
      }
    }

    private <T> T pick(List<T> items) {
      return items.get(random.nextInt(items.size()));
    }
  }
}
