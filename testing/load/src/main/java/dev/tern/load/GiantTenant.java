package dev.tern.load;

import dev.tern.client.ApiAccess;
import dev.tern.load.GiantStep.Played;
import dev.tern.node.Pause;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * One very large tenant beside the usual load, which takes its {@link GiantStep}s one after
 * another. Its changes go in a client record of their own. The checker judges them, and leaves them
 * out of its figures, which are thus those of the other tenants.
 */
public final class GiantTenant implements AutoCloseable {
  static final String NAME = TenantShape.PREFIX + "giant";

  private static final int PORTS_PER_CHANGE = 2000;
  private static final Duration BETWEEN_STEPS = Duration.ofSeconds(1);

  private final GiantOptions options;
  private final LoadOptions load;
  private final Consumer<String> progress;
  private final GiantScript script;
  private final GiantClient client;
  private final Queue<Runnable> answered = new ConcurrentLinkedQueue<>();

  public GiantTenant(
      ApiAccess access,
      GiantOptions options,
      LoadOptions load,
      List<String> switches,
      Path record,
      Consumer<String> progress)
      throws IOException {
    options.validate(switches.size());
    this.options = options;
    this.load = load;
    this.progress = progress;
    int span = options.span(switches.size());
    List<String> spread =
        IntStream.range(0, span)
            .mapToObj(i -> switches.get((int) ((long) i * switches.size() / span)))
            .toList();
    script = new GiantScript(options.ports, spread, load.seed);
    var folder = new RecordFolder(record);
    // The generators have the numbers below that of the parts, and bullies have that one.
    client = new GiantClient(access, folder.create(folder.client(load.parts + 1)));
  }

  /** Creates the tenant, in place of an earlier load's, and awaits its rules. */
  public void populate() {
    if (client.tenantExists()) {
      install(List.of(script.delete()));
    }
    long startNanos = System.nanoTime();
    install(script.founding());
    script
        .newPorts(options.ports)
        .gather(Gatherers.windowFixed(PORTS_PER_CHANGE))
        .forEach(this::install);
    progress.accept(
        "The giant has %,d ports, after %.1f s"
            .formatted(options.ports, (System.nanoTime() - startNanos) / 1e9));
  }

  private void install(List<ObjectNode> ops) {
    client.send(ChangeKind.POPULATE, ops, false, WallClock.micros(), () -> {});
    client.awaitInstalled();
  }

  /**
   * Call as the load begins. Ports change during its warm-up, untimed, and then come the steps.
   *
   * @param killing what happens in {@link GiantStep#KILL}, or null to leave that out
   */
  public List<Played> play(@Nullable Runnable killing) {
    try {
      return playSteps(killing);
    } catch (RuntimeException failure) {
      progress.accept("The giant has stopped: " + failure.getMessage());
      throw failure;
    }
  }

  private List<Played> playSteps(@Nullable Runnable killing) {
    changePortsDuring(() -> Pause.sleep(load.warmUp));
    client.awaitInstalled();
    var played = new ArrayList<Played>();
    for (GiantStep step : GiantStep.values()) {
      Played times = options.steps.contains(step) ? play(step, killing) : null;
      if (times != null) {
        played.add(times);
        progress.accept("The giant's " + times.text());
        Pause.sleep(BETWEEN_STEPS);
      }
    }
    client.finish();
    return played;
  }

  private @Nullable Played play(GiantStep step, @Nullable Runnable killing) {
    int ports = script.ports();
    Runnable calm = () -> Pause.sleep(load.duration.dividedBy(3));
    return switch (step) {
      case REFILL -> null;
      case CHANGE -> client.time(step, ports, () -> changePortsDuring(calm));
      case JOIN -> client.time(step, ports, () -> change(script.join()));
      case MOVE -> client.time(step, script.portsInSubnet(), () -> change(script.moveSubnet()));
      case GROW -> client.time(step, options.ports / 5, () -> grow(options.ports / 5));
      case KILL ->
          killing == null ? null : client.time(step, ports, () -> changePortsDuring(killing));
      case DELETE -> client.time(step, ports, () -> change(script.delete()));
    };
  }

  private void change(ObjectNode op) {
    client.send(ChangeKind.GIANT, List.of(op), true, WallClock.micros(), () -> {});
  }

  private void grow(int ports) {
    script
        .newPorts(ports)
        .gather(Gatherers.windowFixed(options.batch))
        .forEach(ops -> client.send(ChangeKind.GIANT, ops, false, WallClock.micros(), () -> {}));
  }

  private void changePortsDuring(Runnable meanwhile) {
    var over = CompletableFuture.runAsync(meanwhile, Thread.ofPlatform().daemon()::start);
    long gapUs = (long) (1e6 / options.rate);
    for (long dueUs = WallClock.micros(); !over.isDone(); ) {
      Pause.sleep(Duration.ofNanos(1000 * (dueUs - WallClock.micros())));
      while (!answered.isEmpty()) {
        answered.remove().run();
      }
      GiantScript.PortChange next = script.changePort();
      if (next == null) {
        Pause.sleep(Duration.ofMillis(1));
      } else {
        client.send(
            ChangeKind.GIANT, List.of(next.op()), true, dueUs, () -> answered.add(next.release()));
        dueUs += gapUs;
      }
    }
    over.join();
  }

  @Override
  public void close() {
    client.close();
  }
}
