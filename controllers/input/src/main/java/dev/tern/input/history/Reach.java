package dev.tern.input.history;

import dev.tern.config.command.Result;
import dev.tern.confirm.log.AwaitedChange;
import java.util.Arrays;
import java.util.List;

/**
 * The keys of the tenants and switches that a change, or a whole group, wrote.
 *
 * @param since see {@link AwaitedChange#since}
 */
public record Reach(long group, List<Integer> tenants, List<Integer> switches, long since) {
  public Reach(long group, List<Integer> tenants, List<Integer> switches) {
    this(group, tenants, switches, group);
  }

  public static Reach of(Result.Accepted answer) {
    return new Reach(answer.group(), answer.tenants(), answer.switches());
  }

  public static Reach union(long group, List<Reach> parts) {
    return new Reach(
        group,
        parts.stream().flatMap(part -> part.tenants.stream()).distinct().toList(),
        parts.stream().flatMap(part -> part.switches.stream()).distinct().toList());
  }

  public AwaitedChange awaited() {
    return new AwaitedChange(group, array(tenants), array(switches), since, false);
  }

  private static int[] array(List<Integer> keys) {
    int[] array = new int[keys.size()];
    Arrays.setAll(array, keys::get);
    return array;
  }
}
