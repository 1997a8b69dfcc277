package dev.tern.config.change;

import dev.tern.config.field.Limits;
import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.schema.BalancedPorts;
import dev.tern.config.schema.LoadBalancerSchema;
import dev.tern.config.store.Draft;
import dev.tern.config.store.Store;
import dev.tern.model.Kind;
import dev.tern.model.LoadBalancer;
import dev.tern.model.Resource;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.stream.LongStream;

/** Keeps load balancers in step with the ports that they repeat. */
final class Balancers {
  private Balancers() {}

  static boolean anyNames(Resource port, Store store) {
    return idsOfThoseNaming(port, store).findAny().isPresent();
  }

  private static LongStream idsOfThoseNaming(Resource port, Store store) {
    return store.count(port.tenant(), Kind.LOAD_BALANCER) == 0
        ? LongStream.empty()
        : store.referrerIdsInOrder(port).filter(id -> Store.kindOf(id) == Kind.LOAD_BALANCER);
  }

  /** Drafts the balancers of every drafted port. */
  static void reach(Drafts drafts, Store store) {
    LongSet reached = null;
    List<Draft> ports = drafts.of(Kind.PORT);
    for (int i = 0; i < ports.size(); i++) {
      Draft port = ports.get(i);
      if (port.live
          && port.before != null
          && store.count(port.before.tenant(), Kind.LOAD_BALANCER) > 0) {
        reached = reached == null ? new LongOpenHashSet() : reached;
        drafts.beforeReaching(port);
        for (long id : idsOfThoseNaming(port.before, store).toArray()) {
          if (reached.add(id)) {
            var _ = drafts.reach(store.get(id), port);
          }
        }
      }
    }
  }

  /** Call before any is built. It bounds their work, and holds the places that they keep. */
  static void prepare(List<Draft> balancers, Resolver resolver) {
    long targets = 0;
    for (Draft draft : balancers) {
      if (draft.live) {
        targets +=
            (long) draft.fields().getOr(LoadBalancerSchema.MEMBERS, List.of()).size()
                * draft.fields().getOr(LoadBalancerSchema.LISTENERS, List.of()).size();
        if (targets > Limits.ENTRIES_PER_CHANGE) {
          throw draft.blame(
              new Refusal(
                  Problem.Code.TOO_LARGE,
                  "the change reaches too many members of balancers; split it"));
        }
        if (draft.continued() instanceof LoadBalancer old) {
          BalancedPorts.places(old).forEach(place -> resolver.keptSlots().put(place, draft));
        }
      }
    }
  }
}
