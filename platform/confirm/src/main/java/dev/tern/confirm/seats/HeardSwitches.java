package dev.tern.confirm.seats;

import dev.tern.node.Shards;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;

/**
 * The switches of whose seats an input controller has some replica's word, at one moment.
 *
 * @param started the shards with a replica that has had time to look at all its switches
 * @param others the switches that another replica has looked at so far
 */
public record HeardSwitches(List<Shards> started, IntSet others) {
  public static final HeardSwitches NOTHING = new HeardSwitches(List.of(), IntSet.of());

  public boolean includes(int switchKey) {
    return others.contains(switchKey) || started.stream().anyMatch(each -> each.own(switchKey));
  }

  /** Whether it includes any switch that there could be. */
  public boolean whole() {
    return started.stream().anyMatch(each -> each.indexes().cardinality() == each.count());
  }
}
