package dev.tern.confirm.tier;

import dev.tern.node.Shards;
import java.util.List;

/**
 * Every switch, deleted ones too, has confirmed everything through the group, but for the lagging.
 *
 * @param away shards for whose switches nothing is claimed. If there are any, the member has
 *     applied the group, and so can list those switches
 */
public record Settled(long group, List<Integer> lagging, Shards away) {
  public Settled(long group, List<Integer> lagging) {
    this(group, lagging, Shards.NONE);
  }
}
