package dev.tern.config.change;

import dev.tern.config.store.Draft;
import dev.tern.config.store.RuleEstimate;
import dev.tern.model.Resource;
import dev.tern.model.SecurityGroup;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** What a change adds to one tenant's {@link RuleEstimate}, switch by switch. */
final class RuleGrowth {
  private final int tenant;
  private final Int2LongOpenHashMap own = new Int2LongOpenHashMap();
  private long everywhere;
  private long local;
  private boolean moves;

  RuleGrowth(int tenant, Collection<Draft> drafts) {
    this.tenant = tenant;
    for (Draft draft : drafts) {
      count(draft.before, -1);
      count(draft.after, 1);
      moves |= isMove(draft.continued(), draft.after);
    }
  }

  /** What only moves between switches adds nothing, so that any switch can be drained. */
  boolean addsTo(int switchKey) {
    return everywhere + own.get(switchKey) > 0 && !(moves && everywhere + local <= 0);
  }

  boolean adds() {
    return everywhere + local > 0;
  }

  private void count(@Nullable Resource resource, int sign) {
    if (resource != null && resource.tenant() == tenant) {
      int filters = resource instanceof SecurityGroup group ? RuleEstimate.filters(group) : 0;
      everywhere +=
          (long) sign
              * (RuleEstimate.sharedRules(resource) + filters + RuleEstimate.later(resource));
      local +=
          (long) sign
              * (RuleEstimate.localRulesAtRest(resource) + RuleEstimate.laterLocalAtRest(resource));
      RuleEstimate.ownRules(resource, (key, rules) -> own.addTo(key, (long) sign * rules));
    }
  }

  private boolean isMove(@Nullable Resource before, @Nullable Resource after) {
    return before != null
        && after != null
        && after.tenant() == tenant
        && !before.bindings().isEmpty()
        && !after.bindings().isEmpty()
        && before.bindings().getFirst().switchKey() != after.bindings().getFirst().switchKey();
  }
}
