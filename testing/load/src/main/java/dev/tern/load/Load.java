package dev.tern.load;

import dev.tern.client.ApiAccess;
import dev.tern.client.TernClient;
import dev.tern.client.UnavailableException;
import dev.tern.node.Pause;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import tools.jackson.databind.JsonNode;

/**
 * One load generator. Call {@link #populate}, {@link #run} and {@link #settle}, once each and in
 * that order; they leave a {@link RecordFolder} for the checker.
 */
public final class Load implements AutoCloseable {
  private static final int CHANGES_PER_SECOND_PER_LANE = 3000;
  private static final Duration POPULATE_INSTALL_TIME = Duration.ofMinutes(5);

  private final LoadOptions options;
  private final Consumer<String> progress;
  private final TernClient client;
  private final CommittedOrder order;
  private final Recorder recorder;
  private final EventLoopGroup loops;
  private final List<WorkloadPlayer> lanes = new ArrayList<>();
  private final CompletableFuture<Void> following = new CompletableFuture<>();
  private final Thread follower;
  private final List<String> switches;
  private boolean endless;

  public Load(ApiAccess access, LoadOptions options, Path record, Consumer<String> progress)
      throws IOException {
    options.validate();
    this.options = options;
    this.progress = progress;
    client = new TernClient(access);
    switches = names("/v1/switches");
    if (switches.isEmpty()) {
      throw new IllegalStateException("the cluster has no switches");
    }
    if (switches.size() < options.switches()) {
      progress.accept(
          "this scale is meant for " + options.switches() + " switches; using " + switches.size());
    }
    var folder = new RecordFolder(record);
    order = new CommittedOrder(access, folder);
    order.catchUp();
    recorder = new Recorder(folder.create(folder.client(options.part)));
    double rate = options.highestRate() / options.parts;
    int laneCount = (int) Math.ceil(rate / CHANGES_PER_SECOND_PER_LANE);
    loops =
        new MultiThreadIoEventLoopGroup(
            laneCount, new DefaultThreadFactory("load", true), EpollIoHandler.newFactory());
    // With three nodes, enough that requests queue here only once answers take most of a second.
    // The top keeps three nodes' connections within a limit of 20,000 open files.
    int connectionsPerNode = (int) Math.clamp(rate / 4, 1000, 5500);
    String run = Long.toString(WallClock.micros(), Character.MAX_RADIX);
    for (int i = 0; i < laneCount; i++) {
      EventLoop loop = loops.next();
      int share = options.part + i * options.parts;
      var workload = new Workload(options, switches, share, laneCount * options.parts);
      var courier = new Courier(access, loop, connectionsPerNode / laneCount, recorder::add);
      courier.takesRefusals = options.takesRefusals;
      courier.pacesDials = options.peak.outage();
      lanes.add(
          new WorkloadPlayer(loop, options, workload, run + "-" + share, courier, recorder::add));
    }
    follower = Thread.ofPlatform().daemon().name("committed-order").start(this::follow);
  }

  /** The names of the cluster's switches, sorted. */
  public List<String> switches() {
    return switches;
  }

  /** Creates this generator's tenants, in place of an earlier load's, and awaits their rules. */
  public void populate() {
    if (options.parts == 1) {
      deleteEarlierTenants();
    }
    prepareOutside(client, options, switches);
    await(
        WorkloadPlayer::populate,
        () -> progress.accept("populating: " + saved() + " changes saved"));
    if (!awaitInstalled(POPULATE_INSTALL_TIME)) {
      throw new IllegalStateException("the tenants were not installed; see 'tern status'");
    }
  }

  /** Makes the external network, if the tenants have a way out. */
  static void prepareOutside(TernClient client, LoadOptions options, List<String> switches) {
    if (options.guests) {
      // One switch in a hundred is a gateway.
      List<String> gateways =
          switches.subList(0, Math.min(switches.size(), Math.clamp(switches.size() / 100, 2, 64)));
      client.change(
          List.of(
              Map.of(
                  "op",
                  "put",
                  "kind",
                  "external_network",
                  "name",
                  TenantScript.OUTSIDE,
                  "cidr",
                  "100.64.0.0/10",
                  "switches",
                  gateways)));
    }
  }

  /** Plays the load. {@code onMeasuring} runs on a thread of its own when the warm-up ends. */
  public LoadSummary run(Runnable onMeasuring) {
    long startUs = WallClock.micros() + 10_000;
    var measuring =
        CompletableFuture.runAsync(
            onMeasuring,
            CompletableFuture.delayedExecutor(
                options.warmUp.toMillis() + 10,
                TimeUnit.MILLISECONDS,
                Thread.ofPlatform().daemon()::start));
    long before = saved();
    await(
        lane -> lane.run(startUs),
        () -> {
          long seconds = (WallClock.micros() - startUs) / 1_000_000;
          String phase = seconds < options.warmUpSeconds() ? "warming up" : "measuring";
          progress.accept(phase + ": " + seconds + " s, " + (saved() - before) + " changes saved");
        });
    if (measuring.isCompletedExceptionally()) {
      throw unchecked(measuring.exceptionNow());
    }
    double ranSeconds = (WallClock.micros() - startUs) / 1e6 - options.warmUpSeconds();
    return recorder.finish(
        Math.clamp(ranSeconds, 1e-3, endless ? Double.MAX_VALUE : options.measuredSeconds()));
  }

  /** Makes {@link #run} return as soon as the changes sent so far are answered. */
  public void finishEarly() {
    lanes.forEach(WorkloadPlayer::finishEarly);
  }

  /** Makes {@link #run} last until some other work ends, whatever the duration. */
  public void lastUntil(CompletableFuture<?> work) {
    endless = true;
    lanes.forEach(WorkloadPlayer::goOn);
    work.whenComplete((_, _) -> finishEarly());
  }

  /**
   * Waits for everything to be installed, then completes the committed order in the record.
   *
   * @return false if the wait ran out; the checker then names the switches that are behind
   */
  public boolean settle(Duration patience) {
    if (options.guests) {
      awaitMigrations(patience);
    }
    boolean installed = awaitInstalled(patience);
    follower.interrupt();
    await(following, () -> {});
    order.catchUp();
    return installed;
  }

  @Override
  public void close() throws IOException {
    follower.interrupt();
    following.exceptionally(_ -> null).join();
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    recorder.stop();
    client.close();
    order.close();
  }

  private void follow() {
    try {
      order.follow();
      following.complete(null);
    } catch (RuntimeException e) {
      following.completeExceptionally(e);
    }
  }

  /** The cluster ends each migration by a change of its own, which belongs in the record. */
  private void awaitMigrations(Duration patience) {
    long deadline = System.nanoTime() + patience.toNanos();
    for (String source : switches) {
      while (System.nanoTime() - deadline < 0 && mayStillRelay(source)) {
        Pause.sleep(Duration.ofMillis(100));
      }
    }
  }

  private boolean mayStillRelay(String source) {
    String left = "/v1/resources?kind=port&limit=1&migrated_from=" + TernClient.escape(source);
    try {
      return !client.get(left).path("items").isEmpty();
    } catch (UnavailableException _) {
      return true;
    }
  }

  private boolean awaitInstalled(Duration patience) {
    long deadline = System.nanoTime() + patience.toNanos();
    long committed = 0;
    for (int polls = 1; ; polls++) {
      try {
        if (committed == 0) {
          committed = CommittedOrder.lastCommitted(client);
        }
        long installed = client.get("/v1/status").path("installed").asLong();
        if (installed >= committed) {
          return true;
        }
        if (polls % 50 == 0) {
          progress.accept("installed " + installed + " of " + committed + " groups");
        }
      } catch (UnavailableException _) {
        progress.accept("waiting for the input controllers");
      }
      if (System.nanoTime() - deadline > 0) {
        return false;
      }
      Pause.sleep(Duration.ofMillis(100));
    }
  }

  private void deleteEarlierTenants() {
    names("/v1/tenants").stream()
        .filter(name -> name.matches(TenantShape.PREFIX + "(\\d+|wide|brief-\\d+-\\d+)"))
        .map(name -> Map.of("op", "delete", "kind", "tenant", "name", name, "cascade", true))
        .gather(Gatherers.windowFixed(20))
        .forEach(client::change);
  }

  private List<String> names(String collection) {
    var names = new ArrayList<String>();
    String after = "";
    while (true) {
      JsonNode page = client.get(collection + "?limit=1000" + after);
      page.path("items").forEach(item -> names.add(item.path("name").asString()));
      if (!page.hasNonNull("next")) {
        return names.stream().sorted().toList();
      }
      after = "&after=" + TernClient.escape(page.path("next").asString());
    }
  }

  /** How many requests have been sent so far, retries included. */
  public long sent() {
    return lanes.stream().mapToLong(WorkloadPlayer::sent).sum();
  }

  public long saved() {
    return lanes.stream().mapToLong(WorkloadPlayer::saved).sum();
  }

  private void await(Function<WorkloadPlayer, CompletableFuture<Void>> step, Runnable report) {
    await(
        CompletableFuture.allOf(lanes.stream().map(step).toArray(CompletableFuture[]::new)),
        report);
  }

  private static void await(CompletableFuture<Void> work, Runnable report) {
    while (true) {
      try {
        work.get(5, TimeUnit.SECONDS);
        return;
      } catch (TimeoutException _) {
        report.run();
      } catch (ExecutionException e) {
        throw unchecked(e.getCause() == null ? e : e.getCause());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IllegalStateException("interrupted", e);
      }
    }
  }

  private static RuntimeException unchecked(Throwable cause) {
    return cause instanceof RuntimeException thrown ? thrown : new IllegalStateException(cause);
  }
}
