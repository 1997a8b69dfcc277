package dev.tern.node.sim;

import dev.tern.node.Host;
import dev.tern.node.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** One simulated process. */
public final class SimHost implements Host {
  final SimWorld world;
  private final String name;
  private final List<SimLoop> loops = new ArrayList<>();
  private boolean paused;
  private boolean dead;
  private long nanosPerStep;
  private long busyUntil;
  long sendDelayNanos;

  SimHost(SimWorld world, String name) {
    this.world = world;
    this.name = name;
  }

  public String name() {
    return name;
  }

  @Override
  public Loop newLoop(String loopName) {
    var loop = new SimLoop(this);
    loops.add(loop);
    return loop;
  }

  /** Has its loops share one core, on which each task, timer or frame takes this long. */
  public void cost(Duration perStep) {
    nanosPerStep = perStep.toNanos();
  }

  /** Books the core for one step, and returns the time until that has run. */
  long book() {
    busyUntil = Math.max(busyUntil, world.nanoTime()) + nanosPerStep;
    return busyUntil - world.nanoTime();
  }

  /** Makes all that it sends this much later. */
  public void delay(Duration delay) {
    sendDelayNanos = delay.toNanos();
  }

  /** Stops every loop. Frames and due timers wait. */
  public void pause() {
    paused = true;
  }

  public void resume() {
    paused = false;
    loops.forEach(SimLoop::wake);
  }

  /** Ends the process. Its peers see their links close, after any part of what it had sent. */
  public void kill() {
    dead = true;
    world.listeners.values().removeIf(listener -> listener.loop().host.equals(this));
    for (SimLink link : List.copyOf(world.links)) {
      if (link.loop.host.equals(this)) {
        link.abandon();
      }
    }
  }

  public boolean dead() {
    return dead;
  }

  public boolean paused() {
    return paused;
  }
}
