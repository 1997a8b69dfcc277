package dev.tern.input;

import dev.tern.config.Result;
import dev.tern.confirm.Change;
import dev.tern.model.Resource;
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

  /** What to wait for. A written switch counts as a change to the system tenant. */
  Change awaited() {
    int[] keys = new int[tenants.size() + (switches.isEmpty() ? 0 : 1)];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = i < tenants.size() ? tenants.get(i) : Resource.SYSTEM_TENANT;
    }
    return new Change(group, keys);
  }
}
