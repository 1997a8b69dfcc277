package dev.tern.input.admission;

import dev.tern.input.admission.ModelCluster.Job;
import dev.tern.input.admission.ModelCluster.Sent;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;

/** Prints how admission behaves in the model. Compile it beside {@code ModelCluster}. */
public final class Figures {
  private static int calmRate;

  public static void main(String[] args) {
    retries();
    if (args.length > 0 && args[0].equals("retries")) {
      return;
    } else if (args.length > 0) {
      phases();
      return;
    }
    for (int step : new int[] {1, 300, 500, 1000}) {
      open("slowdown 3900 -> 1000, steps " + step, 3900, false, step, ms -> ms < 6000 ? 99_000 : 1000);
    }
    open("slowdown 3900 -> 400", 3900, false, 1, ms -> ms < 6000 ? 99_000 : 400);
    open("log slowdown 3900 -> 1000", 3900, true, 1, ms -> ms < 6000 ? 99_000 : 1000);
    open("log slowdown 3900 -> 400", 3900, true, 1, ms -> ms < 6000 ? 99_000 : 400);
    for (int rate : new int[] {4400, 6000, 12_000}) {
      open(rate + " on 4000", rate, false, 1, ms -> ms < 6000 ? 99_000 : 4000);
      open(rate + " on a log of 4000", rate, true, 1, ms -> ms < 6000 ? 99_000 : 4000);
    }
    for (int capacity : new int[] {2000, 8000}) {
      for (int step : new int[] {1, 300}) {
        for (int rate : new int[] {capacity * 3 / 2, capacity * 3}) {
          calmRate = capacity / 4;
          open("flood " + rate + " on " + capacity + ", steps " + step, rate, false, step, _ -> capacity);
          if (step == 1) {
            open("flood " + rate + " on a log of " + capacity, rate, true, 1, _ -> capacity);
          }
        }
      }
    }
    calmRate = 0;
    for (int speed : new int[] {1000, 2000, 5000}) {
      open("slowdown 20000 -> " + speed, 20_000, false, 100, ms -> ms < 6000 ? 99_000 : speed);
    }
    for (int stall : new int[] {1500, 3000}) {
      for (int after : new int[] {2600, 4000, 20_000}) {
        open("2000, log stalls " + stall + " then " + after, 2000, true, 1, ms -> ms < 6000 ? 99_000 : ms == 6000 ? -stall : after);
      }
    }
  }

  private static void retries() {
    retries("2000 on 1000 for 6 s, then 2500", 2, ms -> ms < 6000 ? 1000 : 2500);
    retries("10000 on 2500 + 1500 a second, to 14000", 10, ms -> Math.min(14_000, 2500 + ms * 3 / 2));
  }

  /** Other loads, speeds and steps than those of the tests. */
  private static void phases() {
    var random = new Random(7);
    for (int i = 0; i < 12; i++) {
      int rate = 2000 + random.nextInt(4000);
      int speed = (int) (rate / (1.5 + 2.5 * random.nextDouble()));
      int step = 50 + random.nextInt(700);
      int from = 6000 + random.nextInt(700);
      open(rate + " -> " + speed + ", steps " + step, rate, false, step, ms -> ms < from ? 99_000 : speed);
    }
  }

  private static ModelCluster cluster() {
    var cluster = new ModelCluster(3);
    for (int i = 0; i < 3; i++) {
      cluster.node(i).switches(4000);
    }
    return cluster;
  }

  private static Job job(Random random) {
    return Job.small("/t" + (int) Math.pow(300, random.nextDouble()), random.nextInt(50));
  }

  /** Six calm seconds, and twelve that count. A negative speed is a stall of that many ms. */
  private static void open(String name, int rate, boolean log, int step, IntUnaryOperator speed) {
    var cluster = cluster();
    long[] told = {0};
    cluster.reported = it -> told[0] = cluster.ms < 6000 || cluster.ms % step == 0 ? it : told[0];
    var random = new Random(1);
    List<Sent> load = new ArrayList<>();
    double due = 0;
    for (int ms = 0; ms < 18_000; ms++) {
      int now = speed.applyAsInt(ms);
      if (now < 0) {
        cluster.stallLog(-now);
      } else if (log) {
        cluster.changesSavedASecond = now;
      } else {
        cluster.changesWrittenASecond = now;
      }
      due += (ms < 6000 && calmRate > 0 ? calmRate : rate) / 1000.0;
      while (load.size() < due) {
        load.add(cluster.send(load.size() % 3, job(random)));
      }
      cluster.run(1);
    }
    cluster.run(12_000);
    var refused = load.stream().filter(Sent::refused).mapToLong(it -> it.endMs - it.startMs).toArray();
    System.out.printf(
        "%-38s refused %6d, late %5d, slowest %4d ms; accepted: slowest %5d ms; installed %d%n",
        name,
        refused.length,
        java.util.Arrays.stream(refused).filter(it -> it >= 1000).count(),
        java.util.Arrays.stream(refused).max().orElse(0),
        load.stream().filter(Sent::installed).mapToLong(it -> it.endMs - it.startMs).max().orElse(0),
        load.stream().filter(it -> it.installed() && it.endMs >= 6000 && it.endMs < 18_000).count());
  }

  private static void retries(String name, int eachMs, IntUnaryOperator speed) {
    var cluster = cluster();
    var random = new Random(1);
    cluster.nextNode = _ -> random.nextInt(3);
    List<CompletableFuture<Long>> load = new ArrayList<>();
    for (int ms = 0; ms < 20_000; ms++) {
      cluster.changesSavedASecond = speed.applyAsInt(ms);
      for (int i = 0; i < eachMs; i++) {
        load.add(cluster.insist(random.nextInt(3), job(random), "key-" + load.size()));
      }
      cluster.run(1);
    }
    cluster.run(15_000);
    long[] took = load.stream().mapToLong(it -> it.getNow(99_999L)).sorted().toArray();
    System.out.printf(
        "%-38s from the first sending: p99 %d ms, slowest %d ms%n",
        name, took[took.length * 99 / 100], took[took.length - 1]);
  }
}
