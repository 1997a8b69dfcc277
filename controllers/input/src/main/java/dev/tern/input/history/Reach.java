package dev.tern.input.history;

import dev.tern.config.command.Levels;
import dev.tern.config.command.Result;
import dev.tern.confirm.log.AwaitedChange;
import dev.tern.node.FeatureLevel;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The keys of the tenants and switches that a change, or a whole group, wrote.
 *
 * @param since see {@link AwaitedChange#since}
 * @param effective see {@link AwaitedChange#effective}
 */
public record Reach(
    long group, List<Integer> tenants, List<Integer> switches, long since, boolean effective) {
  public Reach(long group, List<Integer> tenants, List<Integer> switches) {
    this(group, tenants, switches, group, false);
  }

  public static Reach of(Result.Accepted answer) {
    return new Reach(
        answer.group(), answer.tenants(), answer.switches(), answer.group(), answer.effective());
  }

  /** What a client's change waits for. Below level 8, only the history says if it revokes. */
  public static Reach awaitedFor(Result.Accepted answer, Levels levels, GroupHistory history) {
    GroupHistory.Entry saved =
        levels.at(answer.group() - 1) < FeatureLevel.SOUND ? history.find(answer.group()) : null;
    boolean marked =
        saved != null
            && saved.changes().stream()
                .map(SavedChange::reach)
                .anyMatch(it -> it.takesAway() && it.tenants.equals(answer.tenants()));
    return answer.revokes() || marked ? of(answer).takingAway() : of(answer);
  }

  /** For a change that takes away what a switch that its tenant has left may still allow. */
  public Reach takingAway() {
    return tenants.isEmpty() ? this : new Reach(group, tenants, switches, 0, effective);
  }

  public boolean takesAway() {
    return since < group;
  }

  public static Reach union(long group, List<Reach> parts) {
    return new Reach(
        group,
        parts.stream().flatMap(part -> part.tenants.stream()).distinct().toList(),
        parts.stream().flatMap(part -> part.switches.stream()).distinct().toList(),
        group,
        anyTenantOnlyAltered(parts));
  }

  private static boolean anyTenantOnlyAltered(List<Reach> parts) {
    Set<Integer> repeated = new HashSet<>();
    parts.stream().filter(part -> !part.effective).forEach(part -> repeated.addAll(part.tenants));
    return !parts.stream().allMatch(part -> repeated.containsAll(part.tenants));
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
