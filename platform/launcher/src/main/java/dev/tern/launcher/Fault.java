package dev.tern.launcher;

import java.util.Locale;

/** What can be done to a node. Each lasts until {@link Chaos#mend} or until its time is up. */
public enum Fault {
  /** SIGKILL; mended by a start. */
  KILL,
  /** SIGKILL, and a controller's folder is emptied. */
  WIPE,
  /** SIGSTOP. */
  PAUSE,
  /** The node runs for only 10 ms in every 100. */
  SLOW,
  /** Every packet to or from a controller is dropped. */
  CUT,
  /** Only what it sends. */
  CUT_OUT,
  /** Only what is sent to it. */
  CUT_IN,
  /** Only packets between it and the switches. */
  CUT_SWITCHES,
  /** The node is stopped for 40 ms in every 80. */
  STUTTER,
  /** What a controller sends arrives late. */
  DELAY,
  /** A share of the packets to and from a controller is dropped. */
  LOSE;

  public boolean cuts() {
    return name().startsWith("CUT");
  }

  /** Whether it acts on a controller's link, and so needs a partitionable cluster. */
  public boolean onLink() {
    return cuts() || this == DELAY || this == LOSE;
  }

  /** Whether the node only gets worse at its work, so that the fault can last a whole run. */
  public boolean mild() {
    return this == STUTTER || this == DELAY || this == LOSE;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
