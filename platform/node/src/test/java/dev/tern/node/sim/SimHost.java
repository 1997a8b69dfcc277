package dev.tern.node.sim;

import dev.tern.node.Host;
import dev.tern.node.Loop;
import java.util.ArrayList;
import java.util.List;

/** One simulated process. */
public final class SimHost implements Host {
  final SimWorld world;
  private final String name;
  private final List<SimLoop> loops = new ArrayList<>();
  private boolean paused;
  private boolean dead;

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
