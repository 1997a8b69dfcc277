package dev.tern.input.rollout;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.confirm.Installs;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.tier.InstallStatus;
import dev.tern.confirm.tier.Presence;
import dev.tern.confirm.tier.Release;
import dev.tern.input.clock.Duties;
import dev.tern.input.health.ClusterHealth;
import dev.tern.input.http.ApiException;
import dev.tern.input.http.Call;
import dev.tern.input.replica.Configuration;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.Switch;
import dev.tern.node.Tunable;
import dev.tern.node.map.Rollout;
import dev.tern.node.map.ShardMap;
import io.prometheus.metrics.core.metrics.Gauge;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the rollouts of new rules. Every member watches, and tells the chassis nodes of each step.
 * The one on duty takes the steps.
 */
public final class Rollouts {
  private static final Logger LOG = LoggerFactory.getLogger(Rollouts.class);
  private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final Gauge STOPPED =
      Gauge.builder()
          .name("tern_input_rollout_stopped")
          .help("Whether a rollout has gone back or halted, while its new tier runs")
          .register();

  private final Configuration configuration;
  private final Installs installs;
  private final ClusterHealth health;
  private final Executor worker;
  private final RolloutStore store;
  private final Pilot pilot;
  private CompletableFuture<?> underWay = completedFuture(true);

  /** As of the last review. The status must not wait for the thread that applies the log. */
  private volatile List<ExternalNetwork> lastNetworks = List.of();

  public Rollouts(
      Configuration configuration, Installs installs, ClusterHealth health, Executor worker) {
    this.configuration = configuration;
    this.installs = installs;
    this.health = health;
    this.worker = worker;
    store = new RolloutStore(configuration);
    long settle = health.controllers().file().tuning().get(Tunable.ROLLOUT_SETTLE_SECONDS);
    pilot = new Pilot(TimeUnit.SECONDS.toNanos(settle));
    installs.releases.onTaken(store::taken);
  }

  public void addTo(Duties duties) {
    duties.every(REVIEW_NANOS, this::tick);
  }

  /** Whether some switches are still to get other rules, or to keep an older release's. */
  public boolean unfinished() {
    Rollout rollout = store.get();
    return rollout != null && rollout.open();
  }

  private void tick() {
    announce();
    if (underWay.isDone()) {
      underWay = releases().thenCompose(this::review);
    }
  }

  private void announce() {
    installs.releases.follow(store.get(), configuration.ready());
  }

  private CompletableFuture<?> review(List<Release> releases) {
    Rollout rollout = store.get();
    boolean stopped = rollout != null && rollout.stopped() && !Pilot.atRest(rollout, releases);
    STOPPED.set(stopped ? 1 : 0);
    if (health.outOfTouch() || Pilot.atRest(rollout, releases)) {
      pilot.forget();
      return completedFuture(true);
    }
    return scene(releases)
        .thenCompose(
            scene -> {
              Rollout next = pilot.review(rollout, scene, health.nanoTime());
              return next == null || next.equals(rollout)
                  ? completedFuture(false)
                  : health
                      .ifOnDuty(
                          installs.absences.heardHere(), () -> take(rollout, next, scene, null))
                      .thenApply(_ -> true);
            });
  }

  private CompletableFuture<Boolean> take(
      @Nullable Rollout seen, Rollout next, Scene scene, @Nullable Call by) {
    CompletableFuture<Boolean> kept = store.replace(seen, next, by);
    announce();
    return kept.thenApplyAsync(
        yes -> {
          announce();
          if (yes && next.from() == next.to()) {
            LOG.info("all switches are to have rules {}", next.to());
          } else if (yes) {
            LOG.info(RolloutStatus.of(next, scene).summary());
          }
          return yes;
        },
        worker);
  }

  /** Takes an operator's step. If another gets in first, it is worked out again from that. */
  CompletableFuture<RolloutStatus> edit(
      Call call, BiFunction<@Nullable Rollout, Scene, @Nullable Rollout> step) {
    return configuration
        .caughtUp()
        .thenCompose(_ -> scene())
        .thenCompose(
            scene -> {
              Rollout rollout = store.get();
              Rollout next = step.apply(rollout, scene);
              if (next == null || next.equals(rollout)) {
                return completedFuture(RolloutStatus.of(rollout, scene));
              } else if (call.request().over().isDone()) {
                throw ApiException.waitedTooLong();
              }
              return take(rollout, next, scene, call)
                  .thenCompose(
                      kept ->
                          kept ? completedFuture(RolloutStatus.of(next, scene)) : edit(call, step));
            });
  }

  /** For the cluster's status. It is empty while only the release that has the switches runs. */
  public CompletableFuture<RolloutStatus.Brief> brief() {
    return releases()
        .thenCompose(
            releases -> {
              Rollout rollout = store.get();
              return Pilot.atRest(rollout, releases)
                  ? completedFuture(RolloutStatus.Brief.NONE)
                  : scene(releases, completedFuture(lastNetworks))
                      .thenApply(scene -> RolloutStatus.brief(rollout, scene));
            });
  }

  private CompletableFuture<List<Release>> releases() {
    var releases = new CompletableFuture<List<Release>>();
    installs.releases(releases::complete);
    return releases;
  }

  private CompletableFuture<Scene> scene() {
    return releases().thenCompose(this::scene);
  }

  private CompletableFuture<Scene> scene(List<Release> releases) {
    return scene(
        releases, configuration.peek(machine -> lastNetworks = machine.externalNetworks()));
  }

  private CompletableFuture<Scene> scene(
      List<Release> releases, CompletableFuture<List<ExternalNetwork>> networks) {
    var heard = new CompletableFuture<InstallStatus>();
    installs.status(heard::complete);
    return heard.thenCombineAsync(networks, (status, all) -> scene(releases, status, all), worker);
  }

  private Scene scene(List<Release> releases, InstallStatus heard, List<ExternalNetwork> networks) {
    List<Switch> switches = configuration.switches().map(Switch.class::cast).toList();
    ShardMap map = health.controllers().map();
    return new Scene(
        configuration.group(),
        releases,
        name -> map.node(name).isPresent(),
        switches,
        networks,
        heard.laggingByKey().values().stream()
            .filter(it -> it.foreignCluster() != 0 || heard.presence(it.key()) == Presence.AWAY)
            .map(LaggingSwitch::key)
            .collect(Collectors.toSet()),
        Soundness.troubles(heard, switches, networks),
        key -> configuration.upPorts().seatsOn(key).size());
  }
}
