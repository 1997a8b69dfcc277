package dev.tern.input.waits;

import dev.tern.config.command.Altered;
import dev.tern.config.field.ResourceName;
import dev.tern.config.schema.Operation;
import dev.tern.config.schema.Operation.Verb;
import dev.tern.config.schema.View;
import dev.tern.input.history.ChangeScope;
import dev.tern.input.history.GroupHistory;
import dev.tern.input.history.SavedChange;
import dev.tern.input.replica.Configuration;
import dev.tern.model.Kind;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The ports that a change wrote. They are known by name, and a later port may take a name. */
public final class WrittenPorts {
  private static final Set<Kind> PARENTS = Set.of(Kind.TENANT, Kind.NETWORK, Kind.SUBNET);

  final List<ResourceName> names;
  private final ChangeScope change;
  private final GroupHistory history;

  /** None of them had a later one. It is 0 if the answer was kept without its resources. */
  private final long revision;

  public WrittenPorts(
      List<ResourceName> names, List<View> answer, ChangeScope change, GroupHistory history) {
    this.names = names;
    this.change = change;
    this.history = history;
    revision = answer.stream().mapToLong(View::revision).max().orElse(0);
  }

  /** Whether one has been deleted since, though each name is in use. Call it on a worker. */
  boolean anyReplaced(Configuration configuration) {
    if (configuration.newestRevision(names) <= revision) {
      return false;
    }
    Set<ResourceName> ports = Set.copyOf(names);
    Set<Integer> tenants = Set.copyOf(change.tenants());
    boolean deleted = false;
    for (GroupHistory.Entry entry : history.after(change.group() - (revision == 0 ? 0 : 1))) {
      for (SavedChange saved : entry.changes()) {
        if (!saved.idle() && !Collections.disjoint(tenants, saved.reach().tenants())) {
          Altered altered = saved.altered();
          // Its own group also has what came before it.
          boolean earlier = altered.revision() != 0 && altered.revision() <= revision;
          deleted = !earlier && (deleted || deletes(altered, saved.change().ops(), ports));
        }
      }
    }
    return deleted;
  }

  /** A cascade has no step for what the same change puts again. */
  private static boolean deletes(Altered altered, List<Operation> ops, Set<ResourceName> ports) {
    Set<String> cascaded =
        ops.stream()
            .filter(op -> op.cascade() && PARENTS.contains(op.target().kind()))
            .map(op -> op.target().owner())
            .collect(Collectors.toSet());
    return altered.steps(ops).stream()
        .filter(step -> ports.contains(step.target()))
        .anyMatch(
            step ->
                step.verb() == Verb.DELETE
                    || (step.verb() == Verb.PUT && cascaded.contains(step.target().tenant())));
  }
}
