package dev.tern.launcher;

import dev.tern.node.Pause;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * A seeded schedule that stays within what Tern promises to survive. Each round hits at most one
 * controller in each layer and a few switches, and the next begins only when they are ready again.
 * A seed fixes the faults, times and targets; which node is the leader is up to the cluster.
 *
 * @param faults those to draw from
 * @param gap the mean length of a fault, and of the calm after it
 */
public record RandomFaults(long seed, List<Fault> faults, Duration gap) {
  /** The usual faults to draw from. The mild ones are drawn only on request. */
  public static List<Fault> allowedIn(ClusterSpec spec) {
    return Stream.of(Fault.values())
        .filter(f -> !f.mild() && (spec.partitionable() || !f.cuts()))
        .toList();
  }

  public void run(LocalCluster cluster, Chaos chaos, Duration total) {
    var random = new Random(seed);
    var targets = new Targets(cluster, random);
    for (long end = System.nanoTime() + total.toNanos(); System.nanoTime() - end < 0; ) {
      Fault fault = faults.get(random.nextInt(faults.size()));
      var chosen = new ArrayList<String>();
      int layers = 1 + random.nextInt(7);
      if ((layers & 1) != 0) {
        chosen.add(random.nextBoolean() ? "leader" : "follower");
      }
      if ((layers & 2) != 0) {
        chosen.add("logical");
      }
      if ((layers & 4) != 0) {
        chosen.add("chassis");
      }
      if (!fault.onLink() && random.nextInt(3) == 0) {
        chosen.add("switch:" + Math.min(3, cluster.nodes(Role.SWITCH).size()));
      }
      chaos.inflict(fault, targets.select(chosen), aboutOneGap(random));
      cluster.awaitReady(cluster.controllers());
      Pause.sleep(aboutOneGap(random));
    }
  }

  private Duration aboutOneGap(Random random) {
    return Duration.ofMillis(Math.round(gap.toMillis() * (0.2 + 1.6 * random.nextDouble())));
  }
}
