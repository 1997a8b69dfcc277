package dev.tern.bench;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.tern.launcher.Fault;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What happens to the cluster during a benchmark. */
public enum Scenario {
  CALM(null),
  KILL(Fault.KILL),
  WIPE(Fault.WIPE),
  PAUSE(Fault.PAUSE),
  SLOW(Fault.SLOW),
  CUT(Fault.CUT),
  CUT_OUT(Fault.CUT_OUT),
  CUT_IN(Fault.CUT_IN),
  CUT_SWITCHES(Fault.CUT_SWITCHES),
  DELAY(Fault.DELAY),
  LOSE(Fault.LOSE),
  STUTTER(Fault.STUTTER),
  /** Each chassis controller has one core. Nodes are killed only if some are named. */
  TIGHT(null),
  /** As {@link #KILL}, sparing the input layer. */
  LOWER(Fault.KILL),
  /** A logical and a chassis controller restart at once, and load under traffic. */
  COLD(null),
  /** Every controller restarts in turn. */
  ROLL(null),
  /** The logical and chassis layers each gain a shard. */
  RESIZE(null),
  /** New rules go forward in waves, back, and forward again, with kills in each wave. */
  ROLLOUT(null),
  /** A zone is lost with its switches, and returns. Times are those of the other switches. */
  ZONE(null),
  /** Both replicas of a logical shard die at once, and start again. */
  PAIR(null),
  /** A logical and a chassis controller die at even intervals, until one of each is left. */
  ONE_BY_ONE(null),
  /** For the whole run, a node is added or one is drained, in each layer by turns. */
  NODES(null),
  RANDOM(null),
  /** The widest tenant adds and drops 500 ports every few seconds. */
  WIDE(null),
  /** Other tenants do their worst. Nodes are killed only if some are named. */
  BULLY(null),
  /** Hundreds of tenants write to one switch. Nodes are killed only if some are named. */
  CROWD(null),
  /** The logical layer is slowed, and offered far more than it can take. So too for kills. */
  OVERLOAD(null),
  /** All controllers are down while clients retry, and then start at once. */
  BACKLOG(null),
  /** For a while, far more is offered than the cluster can take. */
  FLOOD(null),
  /** Honest heavy work: subnet moves, a drain and an import. */
  HEAVY(null),
  /** A very large tenant takes its {@link dev.tern.load.GiantStep}s. */
  GIANT(null),
  /** As {@link #BACKLOG}. After the load they restart again, and no rule may be written. */
  RESTART_ALL(null),
  /** After the load, all switches restart empty. */
  REFILL(null),
  /** The input controllers alone save changes as fast as they can. */
  INPUTS(null),
  /** Calm runs at rising rates. */
  RATE(null);

  final @Nullable Fault fault;

  Scenario(@Nullable Fault fault) {
    this.fault = fault;
  }

  public boolean partitions() {
    return fault != null && fault.onLink();
  }

  /** Whether its fault usually lasts the whole run, so that the figures are those of the fault. */
  public boolean lasts() {
    return fault != null && fault.mild();
  }

  /** Whether controllers are down for a while under load, and are timed from their start. */
  public boolean hasOutage() {
    return this == BACKLOG || this == RESTART_ALL;
  }

  List<String> defaultTargets() {
    return switch (this) {
      case LOWER, COLD, STUTTER -> List.of("logical", "chassis");
      case CUT_SWITCHES, DELAY -> List.of("chassis");
      case ZONE -> List.of("leader-zone");
      case PAIR -> List.of("logical-shard-0");
      case ROLL, LOSE, BACKLOG, RESTART_ALL -> List.of("controllers");
      default -> List.of("leader", "logical", "chassis");
    };
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
