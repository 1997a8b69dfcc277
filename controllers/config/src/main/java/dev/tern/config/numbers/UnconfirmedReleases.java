package dev.tern.config.numbers;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.function.LongUnaryOperator;
import org.pcollections.ConsPStack;
import org.pcollections.TreePMap;

/**
 * Values that have left a datapath which has not confirmed that yet. They are in the order of the
 * values, so a look-up takes no longer for each datapath that is away. It never changes.
 */
final class UnconfirmedReleases<V extends Comparable<V>> {
  /** One datapath's values. None was released before the group. */
  private record Backlog<V>(long since, ConsPStack<V> values) {}

  /** The group that took the value from the datapath. */
  private final TreePMap<HeldValue<V>, Long> groups;

  private final TreePMap<Long, Backlog<V>> byDatapath;

  UnconfirmedReleases() {
    this(TreePMap.empty(), TreePMap.empty());
  }

  private UnconfirmedReleases(
      TreePMap<HeldValue<V>, Long> groups, TreePMap<Long, Backlog<V>> byDatapath) {
    this.groups = groups;
    this.byDatapath = byDatapath;
  }

  boolean isEmpty() {
    return groups.isEmpty();
  }

  /** Each is held by a datapath. */
  NavigableSet<HeldValue<V>> all() {
    return groups.navigableKeySet();
  }

  SortedMap<HeldValue<V>, Long> groups() {
    return groups;
  }

  UnconfirmedReleases<V> with(V value, long datapath, long group) {
    var holding = new HeldValue<>(value, datapath);
    if (groups.getOrDefault(holding, -1L) == group) {
      return this;
    }
    var more = groups.plus(holding, group);
    Backlog<V> old = byDatapath.getOrDefault(datapath, new Backlog<>(group, ConsPStack.empty()));
    var values = more.size() > groups.size() ? old.values.plus(value) : old.values;
    return new UnconfirmedReleases<>(
        more, byDatapath.plus(datapath, new Backlog<>(Math.min(old.since, group), values)));
  }

  /** What is left once all have confirmed the group, and those that lag the one that is given. */
  UnconfirmedReleases<V> settled(long group, Map<Long, Long> lagging) {
    UnconfirmedReleases<V> left = this;
    for (var each : byDatapath.entrySet()) {
      long through = lagging.getOrDefault(each.getKey(), group);
      if (each.getValue().since <= through) {
        left = left.regrouped(each.getKey(), at -> at <= through ? 0 : at);
      }
    }
    return left;
  }

  /** Gives each of the datapath's releases another group, or drops it for 0. */
  UnconfirmedReleases<V> regrouped(long datapath, LongUnaryOperator regroup) {
    Backlog<V> old = byDatapath.get(datapath);
    if (old == null) {
      return this;
    }
    var left = groups;
    ConsPStack<V> values = ConsPStack.empty();
    long since = Long.MAX_VALUE;
    for (V value : old.values) {
      var holding = new HeldValue<>(value, datapath);
      long before = requireNonNull(left.get(holding));
      long group = regroup.applyAsLong(before);
      if (group == 0) {
        left = left.minus(holding);
      } else {
        left = group == before ? left : left.plus(holding, group);
        values = values.plus(value);
        since = Math.min(since, group);
      }
    }
    return new UnconfirmedReleases<>(
        left,
        values.isEmpty()
            ? byDatapath.minus(datapath)
            : byDatapath.plus(datapath, new Backlog<>(since, values)));
  }
}
