package dev.tern.input.history;

import dev.tern.config.command.Levels;
import dev.tern.config.command.Result;
import dev.tern.confirm.log.AwaitedChange;
import dev.tern.node.Feature;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The keys of the tenants and switches that a change, or a whole group, wrote.
 *
 * @param since see {@link AwaitedChange#since}
 * @param effective see {@link AwaitedChange#effective}
 */
public record ChangeScope(
    long group, List<Integer> tenants, List<Integer> switches, long since, boolean effective) {
  public ChangeScope(long group, List<Integer> tenants, List<Integer> switches) {
    this(group, tenants, switches, group, false);
  }

  public static ChangeScope of(Result.Accepted answer) {
    return new ChangeScope(
        answer.group(), answer.tenants(), answer.switches(), answer.group(), answer.effective());
  }

  /** What a client's change waits for. Below level 8, only the history says if it revokes. */
  public static ChangeScope awaitedFor(
      Result.Accepted answer, Levels levels, GroupHistory history) {
    GroupHistory.Entry saved =
        Feature.ANSWERS_TELL_REVOCATION.at(levels.at(answer.group() - 1))
            ? null
            : history.find(answer.group());
    boolean marked =
        saved != null
            && saved.changes().stream()
                .map(SavedChange::reach)
                .anyMatch(it -> it.takesAway() && it.tenants.equals(answer.tenants()));
    return answer.revokes() || marked ? of(answer).takingAway() : of(answer);
  }

  /** For a change that takes away what a switch that its tenant has left may still allow. */
  public ChangeScope takingAway() {
    return tenants.isEmpty() ? this : new ChangeScope(group, tenants, switches, 0, effective);
  }

  /** A like change in another group. */
  public ChangeScope in(long other) {
    return new ChangeScope(other, tenants, switches, takesAway() ? 0 : other, effective);
  }

  public boolean takesAway() {
    return since < group;
  }

  /**
   * What a group waits for. Only changes that wait by the same rules are joined: one that revokes
   * or may be a repeat waits for more than its neighbours, and so may one that names no tenant.
   */
  public static List<ChangeScope> ofGroup(long group, List<ChangeScope> changes) {
    Map<List<Boolean>, List<ChangeScope>> alike =
        changes.stream()
            .collect(
                Collectors.groupingBy(
                    it ->
                        List.of(
                            it.takesAway(),
                            it.effective,
                            it.tenants.isEmpty(),
                            it.switches.isEmpty())));
    return changes.isEmpty()
        ? List.of(new ChangeScope(group, List.of(), List.of()))
        : alike.values().stream().map(ChangeScope::union).toList();
  }

  private static ChangeScope union(List<ChangeScope> alike) {
    ChangeScope first = alike.getFirst();
    return new ChangeScope(
        first.group,
        alike.stream().flatMap(part -> part.tenants.stream()).distinct().toList(),
        alike.stream().flatMap(part -> part.switches.stream()).distinct().toList(),
        first.since,
        first.effective);
  }

  public AwaitedChange awaited() {
    return new AwaitedChange(group, array(tenants), array(switches), since, effective, false);
  }

  private static int[] array(List<Integer> keys) {
    int[] array = new int[keys.size()];
    Arrays.setAll(array, keys::get);
    return array;
  }
}
