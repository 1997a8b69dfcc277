package dev.tern.config;

import dev.tern.config.Operation.Verb;
import dev.tern.model.Kind;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds an {@code external_ip} that is given to a router which the change leaves with no external
 * network. The state machine cannot tell it from one that is kept, so if the router has a way out,
 * it would take that away, and refuse only the repeat. Logs hold such changes, so they are refused
 * before they get there.
 */
public final class StrayAddresses {
  private StrayAddresses() {}

  public static Optional<Problem> in(List<Operation> ops) {
    Set<ResourceName> decided = null;
    for (int i = ops.size() - 1; i >= 0; i--) {
      Operation op = ops.get(i);
      if (op.target().kind() == Kind.ROUTER
          && (op.verb() != Verb.PATCH || op.fields().mentions(RouterSchema.EXTERNAL_NETWORK))) {
        decided = decided == null ? new HashSet<>() : decided;
        if (decided.add(op.target())
            && op.verb() != Verb.DELETE
            && op.fields().get(RouterSchema.EXTERNAL_NETWORK) == null
            && op.fields().get(RouterSchema.EXTERNAL_IP) != null) {
          return Optional.of(RouterSchema.needsNetwork().at(i, op.target()).problem());
        }
      }
    }
    return Optional.empty();
  }
}
