package dev.tern.load;

import dev.tern.client.ApiAccess;
import dev.tern.client.TernClient;
import dev.tern.node.Pause;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import tools.jackson.databind.node.ObjectNode;

/**
 * Large jobs that users have every right to, one after another: ten tenants each move a subnet at
 * once, an operator drains a rack of their ports, and an operator imports tenants. The jobs keep to
 * half of the switches, so that bystanders can be timed on those and on others. They have their
 * full size from scale 0.2 up.
 */
public final class HeavyWork implements AutoCloseable {
  private static final int MOVERS = 10;
  private static final int DRAINED_AT_ONCE = 16;
  private static final int IMPORT_FILES = 4;
  private static final int IMPORTED_PORTS = 20;
  private static final int IMPORTED_HOMES = 4;
  private static final Duration BETWEEN_JOBS = Duration.ofSeconds(1);

  private record Change(TernClient client, List<ObjectNode> ops) {}

  private record Job(String name, int atOnce, List<Change> changes) {}

  private final HonestTenants tenants;
  private final List<String> crowded;
  private final double size;
  private final List<Job> jobs = new ArrayList<>();

  /** Creates the tenants that the jobs begin with. */
  public HeavyWork(ApiAccess access, LoadOptions options, List<String> switches) {
    if (switches.size() < 4) {
      throw new IllegalArgumentException("the heavy work needs at least 4 switches");
    }
    size = Math.min(1, options.scale / 0.2);
    crowded = switches.subList(0, Math.min(400, switches.size() / 2));
    tenants = new HonestTenants(access, switches, crowded.size());
    planMovesAndDrain();
    planImport();
  }

  /** The movers have 500 to 2,000 ports, each on the rack's 40 switches and on 60 more. */
  private void planMovesAndDrain() {
    int rack = Math.min(scaled(40), crowded.size() / 2);
    List<String> rest = crowded.subList(rack, crowded.size());
    var moves = new ArrayList<Change>();
    var drains = new ArrayList<Change>();
    for (int i = 0; i < rack; i++) {
      drains.add(new Change(tenants.operator(), new ArrayList<>()));
    }
    int drained = 0;
    for (int t = 0; t < MOVERS; t++) {
      var ops = new Ops("heavy-" + t);
      List<ObjectNode> owns = ops.founding(2);
      for (int port = 0; port < Math.max(rack, scaled(500 + t * 1500 / (MOVERS - 1))); port++) {
        int home = port % (rack + scaled(60));
        if (home < rack) {
          owns.add(ops.port(port, crowded.get(home)));
          drains
              .get(home)
              .ops
              .add(ops.patchPort(port).put("switch", rest.get(drained++ % rest.size())));
        } else {
          owns.add(ops.port(port, rest.get((t * rest.size() / MOVERS + home) % rest.size())));
        }
      }
      moves.add(new Change(tenants.found(ops.tenant(), owns), List.of(ops.moveSubnet(1))));
    }
    jobs.add(new Job("moves", MOVERS, moves));
    jobs.add(new Job("drain", DRAINED_AT_ONCE, drains));
  }

  private void planImport() {
    var files = new ArrayList<Change>();
    int perFile = scaled(3000 / IMPORT_FILES);
    for (int file = 0; file < IMPORT_FILES; file++) {
      var all = new ArrayList<ObjectNode>();
      for (int t = file * perFile; t < (file + 1) * perFile; t++) {
        var ops = new Ops("imported-" + t);
        all.addAll(ops.founding(1));
        for (int port = 0; port < IMPORTED_PORTS; port++) {
          all.add(ops.port(port, crowded.get((t + port % IMPORTED_HOMES) % crowded.size())));
        }
      }
      files.add(new Change(tenants.operator(), all));
    }
    jobs.add(new Job("import", 1, files));
  }

  private int scaled(int full) {
    return (int) Math.ceil(full * size);
  }

  /** Does the jobs, once. */
  public HonestTimes play(Consumer<String> progress) {
    return tenants.times(tenants.beside(() -> playJobs(progress)));
  }

  private Map<String, Double> playJobs(Consumer<String> progress) {
    var seconds = new LinkedHashMap<String, Double>();
    for (Job job : jobs) {
      Pause.sleep(BETWEEN_JOBS);
      long startNanos = System.nanoTime();
      job.changes.stream()
          .gather(
              Gatherers.mapConcurrent(
                  job.atOnce,
                  change -> {
                    tenants.change(job.name + ", each change", change.client, change.ops);
                    return change;
                  }))
          .forEach(_ -> {});
      double took = (System.nanoTime() - startNanos) / 1e9;
      seconds.put(job.name, took);
      progress.accept("The %s took %.1f s".formatted(job.name, took));
    }
    return seconds;
  }

  @Override
  public void close() {
    tenants.close();
  }
}
