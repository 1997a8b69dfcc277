package dev.tern.config;

import dev.tern.config.Operation.Verb;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import java.util.List;

/**
 * About how many resources a tenant's change visits without naming them, as when a subnet moves its
 * ports. It takes constant time for each operation, so it can be asked before the change is saved.
 */
public final class FanOut {
  private FanOut() {}

  /** If false, the estimate is 0 in any state. */
  public static boolean possible(List<Operation> ops) {
    return ops.stream().anyMatch(FanOut::possible);
  }

  private static boolean possible(Operation op) {
    Kind kind = op.target().kind();
    if (op.verb() == Verb.DELETE) {
      return kind.inTenant() && kind != Kind.PORT;
    }
    return kind == Kind.SUBNET
        && (op.fields().mentions(Field.CIDR) || op.fields().mentions(Field.NETWORK));
  }

  /** Another tenant's resources count for nothing, so that the answer does not show their size. */
  static int estimate(Store store, Access caller, List<Operation> ops) {
    long direct = 0;
    int throughSubnets = 0;
    for (Operation op : ops) {
      Resource resource = possible(op) ? store.find(op.target()) : null;
      if (resource != null && resource.tenant() == caller.key()) {
        int referrers = store.countReferrers(resource);
        direct += referrers;
        if (resource.kind() == Kind.NETWORK && referrers > 0) {
          throughSubnets = store.holdings(caller.key()).count(Kind.PORT);
        }
      }
    }
    return (int) Math.min(direct + throughSubnets, Limits.RESOURCES_PER_CHANGE);
  }
}
