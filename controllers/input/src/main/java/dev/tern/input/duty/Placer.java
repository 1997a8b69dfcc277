package dev.tern.input.duty;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tern.config.command.Command;
import dev.tern.config.command.Result;
import dev.tern.input.clock.Attempts;
import dev.tern.input.clock.Duties;
import dev.tern.input.health.ClusterHealth;
import dev.tern.input.health.Controllers;
import dev.tern.input.replica.Configuration;
import dev.tern.node.Feature;
import dev.tern.node.map.Attendance;
import dev.tern.node.map.Layer;
import dev.tern.node.map.MapDesk;
import dev.tern.node.map.Planner;
import dev.tern.node.map.ShardMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the first map and each that the {@link Planner} makes, and has the desk hand them out. A
 * node counts as silent only for as long as no input controller has heard it, and most say so. One
 * thread calls {@link #tick}.
 */
public final class Placer {
  static final long TICK_NANOS = MILLISECONDS.toNanos(100);

  private static final Logger LOG = LoggerFactory.getLogger(Placer.class);
  private static final int CALM_TICKS = 10;

  private final ClusterHealth health;
  private final Controllers controllers;
  private final MapDesk desk;
  private final Attendances attendances;
  private final ShardMap filed;
  private final BooleanSupplier mayLog;
  private final Supplier<List<Integer>> rulesInUse;
  private final Function<ShardMap, CompletableFuture<Boolean>> log;
  private final Attempts attempts = new Attempts("the placing of shards");
  private long ticks;
  private long number;
  private volatile long ageNanos;

  /**
   * Does nothing until it is added to the duties.
   *
   * @param log says whether the map was taken
   */
  Placer(
      Attendances attendances,
      BooleanSupplier mayLog,
      Supplier<List<Integer>> rulesInUse,
      Function<ShardMap, CompletableFuture<Boolean>> log) {
    this.attendances = attendances;
    health = attendances.health();
    desk = attendances.desk();
    this.mayLog = mayLog;
    this.rulesInUse = rulesInUse;
    this.log = log;
    controllers = health.controllers();
    filed = ShardMap.of(controllers.file());
  }

  public static Placer of(
      Attendances attendances, Configuration log, Supplier<List<Integer>> rulesInUse) {
    return new Placer(
        attendances,
        () -> log.ready() && log.levels().has(Feature.LOGGED_SHARD_MAP),
        rulesInUse,
        map -> log.submit(new Command.Remap(map)).thenApply(Result.Done.class::isInstance));
  }

  /**
   * A plan for hundreds of nodes takes milliseconds, so give it a loop that no change waits for.
   */
  public void addTo(Duties duties) {
    duties.every(TICK_NANOS, this::tick);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only this thread writes.
  void tick() {
    ShardMap map = controllers.map();
    ageNanos = map.number() == number ? ageNanos + TICK_NANOS : 0;
    number = map.number();
    boolean leads = controllers.self().equals(controllers.leader().get());
    desk.offer(
        number == 0 ? null : map, leads && mayLog.getAsBoolean(), controllers.voters().get());
    boolean pressing =
        missesHolder(map) || number == 0 || Stream.of(Layer.values()).anyMatch(map::moving);
    if ((++ticks % CALM_TICKS != 0 && !pressing) || !attempts.idle() || !mayLog.getAsBoolean()) {
      return;
    }
    if ((leads && attendances.inDoubt(map)) || !next(map, desk::attendance).equals(map)) {
      attempts.add(
          health.ifOnDuty(
              () ->
                  attendances
                      .ask(map)
                      .thenCompose(
                          seen -> propose(map, seen.map(it -> next(map, it)).orElse(map)))));
    }
  }

  private boolean missesHolder(ShardMap map) {
    return map.nodes().stream()
        .anyMatch(
            it ->
                !desk.attendance(it.name()).heard() && !map.held(it.layer(), it.name()).isEmpty());
  }

  /** Whether every node that is heard does what the map says, and no better map is due. */
  public boolean settled(ShardMap map, Function<String, Attendance> seen) {
    return Stream.of(Layer.values()).noneMatch(map::moving)
        && map.nodes().stream().allMatch(node -> follows(map, node, seen.apply(node.name())))
        && next(map, seen).equals(map);
  }

  private static boolean follows(ShardMap map, ShardMap.Node node, Attendance seen) {
    return !seen.heard()
        || (seen.readiness().map() == map.number()
            && seen.readiness().loaded().containsAll(map.held(node.layer(), node.name())));
  }

  /**
   * The cluster file seeds the map, and does so again once its tier has replaced the map's. Its
   * nodes must be heard first, since a wrong file can be mended until then.
   */
  private ShardMap next(ShardMap map, Function<String, Attendance> seen) {
    Predicate<String> runs =
        name -> seen.apply(name).heard() || (desk.knows(name) && !seen.apply(name).gone());
    boolean replaced =
        !map.isTierOf(filed) && !desk.justOpened() && !map.inEachLayer(runs) && mayTakeOver(seen);
    if ((map.number() == 0 || replaced) && filed.inEachLayer(name -> seen.apply(name).heard())) {
      return filed.replacing(map);
    }
    List<ShardMap.Node> forgotten = forgotten(map);
    if (!forgotten.isEmpty()) {
      return map.with(forgotten.getFirst()).numbered(map.number() + 1);
    }
    double[] costs =
        IntStream.range(0, map.logical().size()).mapToDouble(it -> cost(map, it)).toArray();
    return map.number() == 0 ? map : Planner.next(map, ageNanos, seen, shard -> costs[shard]);
  }

  /** Until a rollout is done, the old release's tier is the one to go back to. */
  private boolean mayTakeOver(Function<String, Attendance> seen) {
    List<Integer> inUse = rulesInUse.get();
    return inUse.isEmpty()
        || filed.inEachLayer(name -> seen.apply(name).readiness().rules() == inUse.getFirst());
  }

  /**
   * The file's nodes that run, and of which the map knows nothing, as if it is from an old disk.
   */
  private List<ShardMap.Node> forgotten(ShardMap map) {
    return filed.nodes().stream()
        .filter(it -> map.node(it.name()).isEmpty() && !map.removed().contains(it.name()))
        .filter(
            it ->
                map.isTierOf(filed)
                    && desk.callers().stream().anyMatch(caller -> caller.name().equals(it.name())))
        .toList();
  }

  private double cost(ShardMap map, int shard) {
    return Planner.IDLE_COST
        + map.logical().get(shard).holders().stream()
            .mapToDouble(name -> desk.busy(name, shard))
            .max()
            .orElse(0);
  }

  private CompletableFuture<?> propose(ShardMap map, ShardMap next) {
    return next.equals(map)
        ? completedFuture(false)
        : log.apply(next)
            .thenAccept(
                taken -> {
                  if (taken) {
                    LOG.info("map {}: {}", next.number(), String.join("; ", changes(map, next)));
                  }
                });
  }

  private static List<String> changes(ShardMap map, ShardMap next) {
    if (map.number() == 0 || !map.isTierOf(next)) {
      return List.of("the nodes of the cluster file");
    }
    return next.nodes().stream()
        .filter(
            node -> map.node(node.name()).isEmpty() || !share(map, node).equals(share(next, node)))
        .map(node -> node.name() + share(next, node))
        .toList();
  }

  private static String share(ShardMap map, ShardMap.Node node) {
    var held = map.held(node.layer(), node.name());
    var loading = map.inherited(node.layer(), node.name());
    var yielding = map.yielding(node.layer(), node.name());
    return " runs "
        + held
        + (loading.isEmpty() ? "" : ", loads " + loading)
        + (yielding.isEmpty() ? "" : ", yields " + yielding);
  }
}
