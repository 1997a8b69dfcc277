package dev.tern.input.admission;

import dev.tern.config.command.FewRules;
import dev.tern.confirm.report.LaggingSwitch;
import dev.tern.confirm.tier.Pending;
import dev.tern.input.history.ChangeScope;
import dev.tern.input.http.Deadlines;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * The rules that each switch owes, in either of its {@link FewRules accounts}, and how fast it
 * writes them. A switch that cannot be reached owes nothing, and one that is only late owes no more
 * for that.
 */
final class SwitchBacklogs {
  /** A switch that owes this many takes no large change. A quick one needs a quarter second. */
  static final long FULL = 25_000;

  /** Until a switch has been timed, it counts as having written {@link #FULL} rules in this. */
  private static final long USUAL_NANOS = 250_000_000;

  /** Answers once: when the change is installed, or when the time runs out. */
  public interface Installing {
    void await(ChangeScope change, long timeoutNanos, Consumer<Pending> answer);
  }

  private record Unpaid(ChangeScope reach, Int2LongMap bySwitch, long sinceNanos) {}

  /** What a switch has lately written while it had much to write, and how long that took. */
  private static final class Speed {
    double rules = (double) FULL;
    double nanos = (double) USUAL_NANOS;

    /** The debt and the time at the last payment, or when the debt became large. */
    long owed;

    long sinceNanos;
  }

  private final Installing installs;
  private final ArrayDeque<Unpaid> recent = new ArrayDeque<>();

  /**
   * A few rules are owed only once the layers have passed them on. Until then {@link
   * ClusterBacklog} counts them, and the switch is not to blame.
   */
  private final ArrayDeque<Unpaid> onTheirWay = new ArrayDeque<>();

  private final Int2LongOpenHashMap owed = new Int2LongOpenHashMap();
  private final Int2ObjectMap<Speed> speeds = new Int2ObjectOpenHashMap<>();
  private long total;
  private long nowNanos;
  private boolean paid;
  private boolean nobodyBelow = true;

  /** The switches whose shard has no controller. One that starts writes each table only once. */
  IntPredicate unserved = _ -> false;

  SwitchBacklogs(Installing installs) {
    this.installs = installs;
  }

  void add(ChangeScope reach, Int2LongMap bySwitch, long now) {
    if (nobodyBelow) {
      return;
    }
    var many = new Int2LongOpenHashMap(0);
    var few = new Int2LongOpenHashMap(0);
    for (Int2LongMap.Entry at : Int2LongMaps.fastIterable(bySwitch)) {
      if (!unserved.test(FewRules.switchOf(at.getIntKey()))) {
        (FewRules.isAccount(at.getIntKey()) ? few : many).put(at.getIntKey(), at.getLongValue());
      }
    }
    if (!many.isEmpty()) {
      owe(new Unpaid(reach, many, now), now);
    }
    if (!few.isEmpty()) {
      onTheirWay.add(new Unpaid(reach, few, now));
    }
  }

  private void owe(Unpaid change, long now) {
    recent.add(change);
    for (Int2LongMap.Entry at : Int2LongMaps.fastIterable(change.bySwitch)) {
      long rules = at.getLongValue();
      total += FewRules.isAccount(at.getIntKey()) ? 0 : rules;
      if (owed.addTo(at.getIntKey(), rules) + rules >= FULL / 2) {
        Speed speed = speeds.computeIfAbsent(at.getIntKey(), _ -> new Speed());
        speed.sinceNanos = speed.owed == 0 ? now : speed.sinceNanos;
        speed.owed = speed.owed == 0 ? owed.get(at.getIntKey()) : speed.owed + rules;
      }
    }
  }

  /**
   * Nearly all changes are installed before anyone need ask about them one by one.
   *
   * @param written the group that all but some slow switches have
   * @param installed the group that every live switch has
   */
  void update(long written, long installed, boolean nobody, long now) {
    nobodyBelow = nobody;
    nowNanos = now;
    while (!onTheirWay.isEmpty() && onTheirWay.element().reach.group() <= written) {
      Unpaid change = onTheirWay.remove();
      if (change.reach.group() > installed) {
        owe(change, now);
      }
    }
    recent.removeIf(
        change -> {
          if (change.reach.group() <= installed) {
            var _ = keep(change, _ -> false);
            return true;
          }
          long age = now - change.sinceNanos;
          boolean asks = age > Deadlines.BACKLOG || (age > 2 * Deadlines.TICK && matters(change));
          if (asks) {
            follow(change);
          }
          return asks;
        });
  }

  private boolean matters(Unpaid change) {
    for (var keys = change.bySwitch.keySet().iterator(); keys.hasNext(); ) {
      if (owed.get(keys.nextInt()) >= FULL / 2) {
        return true;
      }
    }
    return false;
  }

  private void follow(Unpaid change) {
    installs.await(
        change.reach,
        5 * Deadlines.TICK,
        pending -> {
          var busy = new IntOpenHashSet();
          pending.switches().stream().filter(LaggingSwitch::busy).forEach(it -> busy.add(it.key()));
          boolean hope = !nobodyBelow && nowNanos - change.sinceNanos < 3 * Deadlines.PROMISE;
          Unpaid rest =
              keep(
                  change,
                  key ->
                      hope
                          && !unserved.test(key)
                          && (pending.undecided(key) || busy.contains(key)));
          if (!rest.bySwitch.isEmpty()) {
            follow(rest);
          }
        });
  }

  /** Takes the change off all switches but those that are still busy with it. */
  private Unpaid keep(Unpaid change, IntPredicate busy) {
    var rest = new Int2LongOpenHashMap(0);
    for (Int2LongMap.Entry at : Int2LongMaps.fastIterable(change.bySwitch)) {
      int key = at.getIntKey();
      long rules = at.getLongValue();
      if (busy.test(FewRules.switchOf(key))) {
        rest.put(key, rules);
      } else {
        total -= FewRules.isAccount(key) ? 0 : rules;
        paid = true;
        if (owed.addTo(key, -rules) == rules) {
          owed.remove(key);
        }
      }
    }
    return new Unpaid(change.reach, rest, change.sinceNanos);
  }

  /** Times the switches that have paid since the last call. Older work counts less and less. */
  void time(long now) {
    if (!paid || speeds.isEmpty()) {
      return;
    }
    paid = false;
    for (var each : speeds.int2ObjectEntrySet()) {
      Speed speed = each.getValue();
      long left = owed.get(each.getIntKey());
      if (left < speed.owed) {
        double kept = (double) FULL / (FULL + speed.owed - left);
        speed.rules = kept * speed.rules + (double) (speed.owed - left);
        speed.nanos = kept * speed.nanos + (double) (now - speed.sinceNanos);
        speed.owed = left >= FULL / 2 ? left : 0;
        speed.sinceNanos = now;
      }
    }
  }

  /** How long the switch will take for what it owes and so many more rules. */
  long nanosFor(int switchKey, long more, long now) {
    Speed speed = speeds.get(switchKey);
    double each = speed == null ? (double) USUAL_NANOS / FULL : speed.nanos / speed.rules;
    long worked = speed == null || speed.owed == 0 ? 0 : now - speed.sinceNanos;
    return (long) (Math.max(0, each * owed.get(switchKey) - worked) + each * more);
  }

  long owedBy(int switchKey) {
    return owed.get(switchKey);
  }

  /** The switches that owe enough to mention. */
  Int2LongMap large() {
    var large = new Int2LongOpenHashMap(0);
    for (Int2LongMap.Entry at : Int2LongMaps.fastIterable(owed)) {
      if (at.getLongValue() >= FULL / 8) {
        large.put(at.getIntKey(), at.getLongValue());
      }
    }
    return large;
  }

  /** For large changes. */
  long total() {
    return total;
  }
}
