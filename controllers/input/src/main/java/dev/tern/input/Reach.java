package dev.tern.input;

import dev.tern.config.Result;
import dev.tern.confirm.AwaitedChange;
import java.util.Arrays;
import java.util.List;

/** The keys of the tenants and switches that a change, or a whole group, wrote. */
record Reach(long group, List<Integer> tenants, List<Integer> switches) {
  static Reach of(Result.Accepted answer) {
    return new Reach(answer.group(), answer.tenants(), answer.switches());
  }

  static Reach union(long group, List<Reach> parts) {
    return new Reach(
        group,
        parts.stream().flatMap(part -> part.tenants.stream()).distinct().toList(),
        parts.stream().flatMap(part -> part.switches.stream()).distinct().toList());
  }

  AwaitedChange awaited() {
    return new AwaitedChange(group, array(tenants), array(switches));
  }

  private static int[] array(List<Integer> keys) {
    int[] array = new int[keys.size()];
    Arrays.setAll(array, keys::get);
    return array;
  }
}
