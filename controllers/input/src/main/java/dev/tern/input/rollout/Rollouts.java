package dev.tern.input.rollout;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.config.command.Caller;
import dev.tern.config.command.Change;
import dev.tern.config.command.Command;
import dev.tern.config.parse.OperationParser;
import dev.tern.config.schema.Operation;
import dev.tern.confirm.Installs;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.tier.InstallStatus;
import dev.tern.confirm.tier.Presence;
import dev.tern.confirm.tier.Release;
import dev.tern.consensus.ReplicatedLog;
import dev.tern.input.clock.Attempts;
import dev.tern.input.clock.Duties;
import dev.tern.input.health.ClusterHealth;
import dev.tern.input.http.ApiException;
import dev.tern.input.http.Call;
import dev.tern.input.replica.Configuration;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.Kind;
import dev.tern.model.Switch;
import dev.tern.node.Json;
import dev.tern.node.Tunable;
import dev.tern.node.Wire;
import dev.tern.node.map.Rollout;
import dev.tern.node.map.ShardMap;
import io.prometheus.metrics.core.metrics.Gauge;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
  private static final long EXCHANGE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final Gauge STOPPED =
      Gauge.builder()
          .name("tern_input_rollout_stopped")
          .help("Whether a rollout has gone back or halted, while its new tier runs")
          .register();

  private final ReplicatedLog<?> log;
  private final Configuration configuration;
  private final Installs installs;
  private final ClusterHealth health;
  private final Executor worker;
  private final RolloutStore store;
  private final Pilot pilot;
  private final Attempts attempts = new Attempts("the review of the rollout");
  private Set<Integer> heard = Set.of();
  private Set<Integer> fit = Set.of();

  /** As of the last review. The status must not wait for the thread that applies the log. */
  private volatile List<ExternalNetwork> lastNetworks = List.of();

  /** As of the last tick. */
  private volatile List<Release> lastReleases = List.of();

  private volatile byte[] note = {};

  /**
   * @param file keeps the order while the log cannot
   * @param writer writes that file, and may wait for the disk
   */
  public Rollouts(
      ReplicatedLog<?> log,
      Configuration configuration,
      Installs installs,
      ClusterHealth health,
      Path file,
      Executor worker,
      Executor writer) {
    this.log = log;
    this.configuration = configuration;
    this.installs = installs;
    this.health = health;
    this.worker = worker;
    store =
        new RolloutStore(
            configuration,
            new UnloggedOrder(new OrderFile(file), writer),
            installs.releases::taken,
            since -> Poll.of(log, health.controllers().self(), since),
            health::nanoTime);
    long settle = health.controllers().file().tuning().get(Tunable.ROLLOUT_SETTLE_SECONDS);
    pilot = new Pilot(TimeUnit.SECONDS.toNanos(settle));
  }

  /** The duties must run on the loop of the installs. */
  public void addTo(Duties duties) {
    duties.every(EXCHANGE_NANOS, this::exchange);
    duties.every(REVIEW_NANOS, this::tick);
  }

  /** What the other members are to be told. Any thread may call this. */
  public byte[] note() {
    return note;
  }

  /** Whether some switches may yet get other rules, or have to keep an older release's. */
  public boolean unfinished() {
    Rollout rollout = store.get();
    List<Release> releases = lastReleases;
    return !store.sure()
        || (rollout != null
            && (rollout.open()
                || (rollout.stopped()
                    && (releases.isEmpty() || !Pilot.atRest(rollout, releases)))));
  }

  private void exchange() {
    note = Wire.toBytes(store.tick(heard, fit)::write);
    announce();
  }

  private void tick() {
    List<Release> releases = installs.releases.each();
    Rollout rollout = store.get();
    lastReleases = releases;
    heard = rulesOf(releases.stream());
    fit = rulesOf(releases.stream().filter(it -> Soundness.fit(it, rollout, releases)));
    if (attempts.idle()) {
      attempts.add(review(rollout, releases));
    }
  }

  private static Set<Integer> rulesOf(Stream<Release> releases) {
    return releases.map(Release::rules).collect(Collectors.toSet());
  }

  private void announce() {
    installs.releases.follow(store.get(), configuration.ready());
  }

  private CompletableFuture<?> review(@Nullable Rollout rollout, List<Release> releases) {
    boolean stopped = rollout != null && rollout.stopped() && !Pilot.atRest(rollout, releases);
    STOPPED.set(stopped ? 1 : 0);
    Rollout toLog = store.toLog();
    if (toLog != null && log.leads() && configuration.ready()) {
      return store.replace(toLog, toLog, null);
    } else if (health.outOfTouch() || Pilot.atRest(rollout, releases)) {
      pilot.forget();
      return completedFuture(true);
    }
    return scene(releases)
        .thenCompose(
            scene -> {
              Rollout next = pilot.review(rollout, scene, health.nanoTime());
              if (next != null && !next.equals(rollout)) {
                return ifOnDuty(() -> take(rollout, next, scene, null));
              }
              return pilot.wantsGroup(scene)
                  ? ifOnDuty(() -> configuration.submit(idleChange(scene)))
                  : completedFuture(false);
            });
  }

  /** It alters nothing, but makes a group that passes through all three layers. */
  private static Command idleChange(Scene scene) {
    String name = scene.switches().getFirst().name();
    Operation op =
        OperationParser.single(
            Operation.Verb.PATCH, Kind.SWITCH, null, name, Json.MAPPER.createObjectNode());
    return new Command.Resubmit(
        Command.Resubmit.AT_ONCE,
        new Command.Submit(Caller.OPERATOR, new Change(List.of(op), null)));
  }

  private CompletableFuture<Boolean> ifOnDuty(Supplier<CompletableFuture<?>> duty) {
    return health.ifOnDuty(installs.absences.heardHere(), duty).thenApply(_ -> true);
  }

  private CompletableFuture<Boolean> take(
      @Nullable Rollout seen, Rollout next, Scene scene, @Nullable Call by) {
    return store
        .replace(seen, next, by)
        .thenApplyAsync(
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
    return store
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

  /**
   * For the cluster's status. It is empty while only the release that has the switches runs, unless
   * the other has failed.
   */
  public CompletableFuture<RolloutStatus.Brief> brief() {
    return releases()
        .thenCompose(
            releases -> {
              Rollout rollout = store.get();
              boolean failed =
                  rollout != null
                      && rollout.stopped()
                      && !rollout.reason().equals(Pilot.BY_OPERATOR);
              return Pilot.atRest(rollout, releases)
                      && !failed
                      && (rollout == null || !rollout.open())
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
        store.poll(),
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
