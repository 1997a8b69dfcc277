package dev.tern.node;

/**
 * The threads, clock and network of one controller process. Controllers reach all three only
 * through this, so the same code runs on real sockets and under simulation.
 */
public interface Host {
  /** Starts an event loop with its own thread. */
  Loop newLoop(String name);
}
