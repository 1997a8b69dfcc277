package dev.tern.bench;

import dev.tern.check.Absence;
import dev.tern.check.Check;
import dev.tern.check.CheckOptions;
import dev.tern.check.CheckReport;
import dev.tern.check.Period;
import dev.tern.launcher.Chaos;
import dev.tern.launcher.Cleanup;
import dev.tern.launcher.ClusterSpec;
import dev.tern.launcher.LocalCluster;
import dev.tern.launcher.Node;
import dev.tern.launcher.Ports;
import dev.tern.launcher.Role;
import dev.tern.launcher.SecondTier;
import dev.tern.launcher.Startup;
import dev.tern.launcher.UsageMeter;
import dev.tern.launcher.UsageMeter.Usage;
import dev.tern.load.Bullies;
import dev.tern.load.ComputeAgents;
import dev.tern.load.GiantOptions;
import dev.tern.load.GiantStep;
import dev.tern.load.GiantTenant;
import dev.tern.load.HeavyWork;
import dev.tern.load.HonestTenants;
import dev.tern.load.HonestTimes;
import dev.tern.load.Load;
import dev.tern.load.LoadOptions;
import dev.tern.load.LoadSummary;
import dev.tern.node.Pause;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run: up, populate, load and disturb, settle, down, check. No node outlives it. */
public record Bench(
    ClusterSpec spec,
    LoadOptions load,
    GiantOptions giant,
    int followers,
    Disturbance disturbance,
    CheckOptions check,
    Consumer<String> progress) {
  private static final Duration SETTLE_LIMIT = Duration.ofSeconds(60);

  private record Played(
      LoadSummary load,
      Map<Role, Usage> usage,
      long reloads,
      @Nullable TierRecovery recovery,
      @Nullable Bullying bullying,
      @Nullable HonestTimes honest,
      @Nullable Rush rush,
      ComputeAgents.@Nullable Report followers,
      @Nullable Aftermath aftermath,
      @Nullable GiantRun giant) {}

  /** Runs in the scratch folders, which are kept if the run fails, or if asked. */
  public BenchReport run(Scratch scratch, boolean keep) throws IOException {
    boolean passed = false;
    try {
      BenchReport report = run(scratch);
      passed = report.passed();
      return report;
    } finally {
      if ((keep || !passed) && LocalCluster.exists(scratch.dir()) && !Cleanup.exiting()) {
        progress.accept(scratch.keep());
      }
    }
  }

  private BenchReport run(Scratch scratch) throws IOException {
    Path record = scratch.dir().resolve("record");
    LocalCluster cluster;
    Played played;
    try (Ports ports = Ports.reserve(spec.basePort() == 0 ? spec.ports() : 0)) {
      ClusterSpec placed = spec.basePort() == 0 ? spec.at(ports.base()) : spec;
      cluster = LocalCluster.create(scratch.dir(), placed.loggingTo(scratch.switchLogs()));
      try (var _ = new Cleanup(cluster::down)) {
        Startup.run(cluster, progress);
        disturbance.choose(cluster); // A mistyped target should not cost a whole run.
        played = play(cluster, record);
      }
    }
    progress.accept("Checking every bundle on every switch");
    List<Chaos.Event> events = new Chaos(cluster, progress).events();
    if (disturbance.scenario() == Scenario.ZONE || (load.waitForReachable && events.size() > 1)) {
      Chaos.Event lost = events.getFirst();
      check.absences =
          List.of(
              new Absence(
                  Set.copyOf(lost.nodes()),
                  new Period(lost.timeUs(), events.get(1).timeUs()),
                  false));
    }
    if (disturbance.scenario().hasOutage()) {
      check.outages = List.of(new Period(events.getFirst().timeUs(), events.get(1).timeUs()));
    }
    if (played.giant != null) {
      check.phases = played.giant.phases();
    }
    CheckReport verdict = Check.run(record, cluster.switchLogs(), check, progress);
    return new BenchReport(
        disturbance.scenario(),
        load.scale,
        load.rate(),
        Runtime.getRuntime().availableProcessors(),
        cluster.spec(),
        events,
        played.load,
        played.usage,
        played.reloads,
        played.recovery,
        played.bullying,
        played.honest,
        played.rush,
        played.followers,
        played.aftermath,
        played.giant,
        check.maxDelay.toMillis(),
        verdict);
  }

  private Played play(LocalCluster cluster, Path record) throws IOException {
    var chaos = new Chaos(cluster, disturbance.severity(), progress);
    try (var generator = new Load(cluster.access(), load, record, progress);
        var tenant =
            giant.ports == 0
                ? null
                : new GiantTenant(
                    cluster.access(), giant, load, generator.switches(), record, progress);
        var agents = followers == 0 ? null : new ComputeAgents(cluster.access());
        var bullies = bullies(cluster, record);
        var bystanders = bystanders(cluster, bullies);
        var heavy =
            disturbance.scenario() == Scenario.HEAVY
                ? new HeavyWork(cluster.access(), load, generator.switches())
                : null) {
      progress.accept("Loading tenants");
      generator.populate();
      CompletableFuture<@Nullable GiantRun> stepped =
          tenant == null
              ? CompletableFuture.completedFuture(null)
              : startGiant(tenant, generator, cluster, chaos);
      var meter = new CompletableFuture<UsageMeter>();
      if (agents != null) {
        agents.start(followers, generator.switches());
        var _ = meter.thenRun(agents::begin);
      }
      var disturbed =
          meter.thenRunAsync(() -> disturb(cluster, chaos), Thread.ofPlatform().daemon()::start);
      if (disturbance.scenario() == Scenario.ROLLOUT) {
        generator.lastUntil(disturbed);
      }
      var bullied =
          meter.thenApplyAsync(
              _ -> bystanders == null ? null : bully(bullies, bystanders),
              Thread.ofPlatform().daemon()::start);
      var worked =
          meter.thenApplyAsync(
              _ -> heavy == null ? null : heavy.play(progress),
              Thread.ofPlatform().daemon()::start);
      var watched =
          meter.thenApplyAsync(
              _ -> disturbance.watch(cluster, load.duration), Thread.ofPlatform().daemon()::start);
      var rushed =
          meter.thenApplyAsync(
              _ -> load.peak.lasts().isZero() ? null : Rush.watch(generator, load.peak),
              Thread.ofPlatform().daemon()::start);
      progress.accept("Sending %,.0f changes a second".formatted(load.rate()));
      LoadSummary summary = generator.run(() -> meter.complete(new UsageMeter(cluster)));
      Map<Role, Usage> usage = meter.join().stop();
      if (!disturbed.isDone() || !worked.isDone()) {
        progress.accept("The load has ended; the rest of the scenario runs without it");
      }
      await(disturbed);
      GiantRun steps = await(stepped);
      var answers = await(bullied);
      HonestTimes honest = bystanders == null ? await(worked) : bystanders.times(Map.of());
      Bullying bullying = answers == null ? null : aftermath(cluster, answers);
      cluster.awaitReady(cluster.nodes()); // A node that died by itself fails the run.
      TierRecovery recovery =
          switch (disturbance.scenario()) {
            case RESTART_ALL -> TierRecovery.ofControllers(cluster, chaos, progress);
            case REFILL -> TierRecovery.ofSwitches(cluster, chaos, progress);
            default -> null;
          };
      if (!generator.settle(SETTLE_LIMIT)) {
        progress.accept("Some changes were still not installed a minute after the load");
      }
      cluster.saveMetrics();
      return new Played(
          summary,
          usage,
          Bullying.reloadsIn(cluster),
          recovery,
          bullying,
          honest,
          await(rushed),
          agents == null ? null : agents.finish(),
          await(watched),
          steps);
    }
  }

  private void disturb(LocalCluster cluster, Chaos chaos) {
    if (disturbance.scenario() == Scenario.ROLLOUT) {
      var tier = SecondTier.start(cluster, chaos, check.jvmOptionsForTestRules());
      RolloutRun.play(tier, disturbance.seed(), progress);
    } else {
      disturbance.play(cluster, chaos, load.duration);
    }
  }

  /** Returns once the giant is loaded. The generator goes on until its steps are over. */
  private CompletableFuture<@Nullable GiantRun> startGiant(
      GiantTenant tenant, Load generator, LocalCluster cluster, Chaos chaos) {
    tenant.populate();
    boolean alone = disturbance.scenario() == Scenario.GIANT;
    TierRecovery refill =
        alone && giant.steps.contains(GiantStep.REFILL)
            ? TierRecovery.ofSwitches(cluster, chaos, progress)
            : null;
    Runnable killing = alone ? () -> disturbance.hitBesideGiant(cluster, chaos) : null;
    CompletableFuture<@Nullable GiantRun> steps =
        CompletableFuture.supplyAsync(
            () -> new GiantRun(refill, tenant.play(killing)), Thread.ofPlatform().daemon()::start);
    if (alone) {
      generator.lastUntil(steps);
    }
    return steps;
  }

  private @Nullable Bullies bullies(LocalCluster cluster, Path record) throws IOException {
    if (disturbance.scenario() != Scenario.BULLY && disturbance.scenario() != Scenario.CROWD) {
      return null;
    }
    progress.accept("Loading bullies");
    return disturbance.scenario() == Scenario.BULLY
        ? Bullies.ofAllKinds(cluster.access(), load, switches(cluster), record)
        : Bullies.crowd(cluster.access(), load, switches(cluster), record);
  }

  private @Nullable HonestTenants bystanders(LocalCluster cluster, @Nullable Bullies bullies) {
    return bullies == null && disturbance.scenario() != Scenario.OVERLOAD
        ? null
        : new HonestTenants(
            cluster.access(), switches(cluster), bullies == null ? 0 : bullies.crowded());
  }

  private static List<String> switches(LocalCluster cluster) {
    return cluster.nodes(Role.SWITCH).stream().map(Node::name).toList();
  }

  /** The first quarter stays calm, for comparison. */
  private @Nullable Map<String, Map<Integer, Long>> bully(
      @Nullable Bullies bullies, HonestTenants bystanders) {
    if (bullies == null) {
      var _ =
          bystanders.beside(
              () -> {
                Pause.sleep(load.duration);
                return true;
              });
      return null;
    }
    Duration calm = load.duration.dividedBy(4);
    Pause.sleep(calm);
    progress.accept("The bullies begin");
    return bystanders.beside(() -> bullies.play(load.duration.minus(calm)));
  }

  /** Controllers that died are started again, so that the run can still be checked. */
  private static Bullying aftermath(LocalCluster cluster, Map<String, Map<Integer, Long>> answers) {
    List<Node> died = LocalCluster.stopped(cluster.controllers());
    long reloads = Bullying.reloadsIn(cluster);
    cluster.start(died);
    return new Bullying(answers, reloads, died.stream().map(Node::name).toList());
  }

  /** Runs a step on a thread of its own. */
  static CompletableFuture<Void> aside(Runnable step) {
    return CompletableFuture.runAsync(step, Thread.ofPlatform().daemon()::start);
  }

  /** The result of a step, or its failure as it was thrown. */
  public static <T extends @Nullable Object> T await(CompletableFuture<T> step) {
    try {
      return step.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
