package dev.tern.confirm.tier;

import dev.tern.node.Shards;
import java.util.List;
import java.util.Map;

/**
 * Every switch, deleted ones too, has confirmed everything through the group, but for the lagging.
 *
 * @param confirmed for some of the lagging, an earlier group through which they have
 * @param away shards for whose switches nothing is claimed. If there are any, the member has
 *     applied the group, and so can list those switches
 */
public record Settled(
    long group, List<Integer> lagging, Map<Integer, Long> confirmed, Shards away) {
  public Settled(long group, List<Integer> lagging, Shards away) {
    this(group, lagging, Map.of(), away);
  }

  public Settled(long group, List<Integer> lagging) {
    this(group, lagging, Shards.NONE);
  }
}
