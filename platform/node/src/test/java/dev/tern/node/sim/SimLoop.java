package dev.tern.node.sim;

import dev.tern.node.Endpoint;
import dev.tern.node.Framing;
import dev.tern.node.LinkHandler;
import dev.tern.node.Loop;
import java.util.ArrayDeque;
import java.util.function.Supplier;

/** Runs its tasks in order, one to a step, interleaved at random with other loops. */
final class SimLoop implements Loop {
  record Listener(SimLoop loop, Framing framing, Supplier<LinkHandler> handlers) {}

  private static final long CONNECT_TIMEOUT_NANOS = 1_000_000_000;

  final SimHost host;
  private final SimWorld world;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private boolean awake;

  SimLoop(SimHost host) {
    this.host = host;
    this.world = host.world;
  }

  @Override
  public void execute(Runnable task) {
    if (!host.dead()) {
      tasks.add(task);
      wake();
    }
  }

  void wake() {
    if (!awake && !tasks.isEmpty() && !host.paused()) {
      awake = true;
      world.after(Math.max(host.book(), world.random().nextInt(20_000)), this::step);
    }
  }

  private void step() {
    awake = false;
    if (!host.dead() && !host.paused()) {
      tasks.remove().run();
      wake();
    }
  }

  @Override
  public long nanoTime() {
    return world.nanoTime();
  }

  @Override
  public Handle schedule(long delayNanos, Runnable task) {
    boolean[] cancelled = {false};
    world.after(
        delayNanos,
        () -> {
          if (!cancelled[0]) {
            execute(
                () -> {
                  if (!cancelled[0]) {
                    task.run();
                  }
                });
          }
        });
    return () -> cancelled[0] = true;
  }

  @Override
  public void connect(Endpoint remote, Framing framing, LinkHandler handler) {
    world.after(
        world.delay(),
        () -> {
          Listener listener = world.listeners.get(remote.toString());
          if (world.isCut(host.name(), remote.host()) || world.isCut(remote.host(), host.name())) {
            schedule(CONNECT_TIMEOUT_NANOS, () -> handler.closed("connection timed out"));
          } else if (listener == null) {
            execute(() -> handler.closed("connection refused"));
          } else if (!host.dead()) {
            SimLink.open(
                new SimLink(this, remote, framing, () -> handler),
                new SimLink(listener.loop, remote, listener.framing, listener.handlers));
          }
        });
  }

  @Override
  public Handle listen(Endpoint local, Framing framing, Supplier<LinkHandler> handlers) {
    var listener = new Listener(this, framing, handlers);
    if (world.listeners.putIfAbsent(local.toString(), listener) != null) {
      throw new IllegalStateException(local + " is in use");
    }
    return () -> world.listeners.remove(local.toString(), listener);
  }
}
