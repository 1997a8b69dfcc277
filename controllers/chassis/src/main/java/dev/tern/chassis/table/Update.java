package dev.tern.chassis.table;

import dev.tern.universal.SwitchFeature;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one group does to one tenant's rules on a switch. All switches for which that is the same
 * share one update, so it is translated once.
 */
public final class Update implements TableChange {
  /** What becomes of the switch's place in the tenant's span. */
  public enum Span {
    JOINS,
    STAYS,
    LEAVES
  }

  private final long group;
  private final int tenant;
  private final long moved;
  private final long users;
  private final List<RuleEdit> edits;
  private final int width;
  private final Span span;
  private final int added;
  private final int removed;
  private final int maskable;

  /** Threads that race work out the same. */
  private @Nullable Delta delta;

  Update(
      long group, int tenant, long moved, long users, List<RuleEdit> edits, int width, Span span) {
    this.group = group;
    this.tenant = tenant;
    this.moved = moved;
    this.users = users;
    this.edits = edits;
    this.width = width;
    this.span = span;
    int adds = 0;
    int removals = 0;
    int inPages = 0;
    for (int i = 0; i < edits.size(); i++) {
      adds += edits.get(i).added().size();
      removals += edits.get(i).removed().size();
      inPages += edits.get(i).page ? edits.get(i).removed().size() : 0;
    }
    this.added = adds;
    this.removed = removals;
    this.maskable = inPages;
  }

  /** The same for one switch, with more edits. */
  Update and(List<RuleEdit> more, long movedByThose) {
    var all = new ArrayList<>(edits);
    while (all.size() < 2) {
      all.add(RuleEdit.NONE);
    }
    all.addAll(more);
    return new Update(group, tenant, moved + movedByThose, users, all, width, span);
  }

  /** By how much it moves the table's users of {@link SwitchFeature}s. */
  long users() {
    return users;
  }

  public long group() {
    return group;
  }

  @Override
  public int tenant() {
    return tenant;
  }

  /** By how much it moves the table's digest. */
  public long moved() {
    return moved;
  }

  /**
   * The edit of the span-wide rules, then that of the switch's local rules, then those of security
   * groups, then {@link Pages}, then {@link FeatureRules}. Any may be left out from the end.
   */
  public List<RuleEdit> edits() {
    return edits;
  }

  /** The edit of the switch's local rules. */
  public RuleEdit local() {
    return edits.size() > 1 ? edits.get(1) : RuleEdit.NONE;
  }

  /** The rules in all edits. */
  public int size() {
    return added + removed;
  }

  /** If a large tenant leaves, how many of its rules can go by mask. Otherwise 0. */
  int maskable() {
    return maskable;
  }

  /** By how many rules the table grows. */
  public int growth() {
    return added - removed;
  }

  /** About how many of the node's switches get an update for this tenant and group. */
  public int width() {
    return width;
  }

  public Span span() {
    return span;
  }

  /** The flow-mods for one of the switches that got this update. Any thread may call this. */
  public Delta delta(int switchKey) {
    Delta known = delta;
    if (known == null) {
      known = Deltas.ofUpdates(List.of(this), switchKey);
      delta = known;
    }
    return known;
  }
}
