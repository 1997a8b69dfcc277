package dev.tern.input.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.input.admission.ModelCluster.Job;
import dev.tern.input.admission.ModelCluster.Sent;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** A model cluster, and the loads that the tests of admission share. */
abstract class AdmissionStory {
  static final long SECOND = SECONDS.toNanos(1);

  ModelCluster cluster = new ModelCluster(3);
  private int sentInAll;

  static Job uneven(Random random) {
    return Job.small("/t" + (int) Math.pow(300, random.nextDouble()), random.nextInt(50));
  }

  /** To a cluster of 4,000 switches. */
  List<Sent> sendUnevenly(int perSecond, int millis) {
    IntStream.range(0, 3).forEach(node -> cluster.node(node).switches(4000));
    var random = new Random(1);
    List<Sent> load = new ArrayList<>();
    for (long ms = 1; ms <= millis; ms++) {
      while (load.size() < perSecond * ms / 1000) {
        load.add(cluster.send(load.size() % 3, uneven(random)));
      }
      cluster.run(1);
    }
    return load;
  }

  /** Operators' changes for many tenants, at each controller in turn. */
  List<Sent> sendEachMs(int changes, int millis) {
    List<Sent> load = new ArrayList<>();
    for (int ms = 0; ms < millis; ms++) {
      for (int i = 0; i < changes; i++, sentInAll++) {
        load.add(cluster.send(sentInAll % 3, Job.small("/t" + sentInAll % 400, sentInAll % 50)));
      }
      cluster.run(1);
    }
    return load;
  }

  long worst(List<Sent> sent) {
    return sent.stream()
        .mapToLong(
            each -> MILLISECONDS.toNanos((each.endMs < 0 ? cluster.ms : each.endMs) - each.startMs))
        .max()
        .orElseThrow();
  }
}
