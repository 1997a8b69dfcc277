package dev.tern.chassis.table;

import dev.tern.universal.UniversalRule;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rules that go and come. Many switches and threads share one, so its lists never change. */
public final class RuleEdit {
  public static final RuleEdit NONE = new RuleEdit(List.of(), List.of());

  private final List<UniversalRule> removed;
  private final List<UniversalRule> added;
  private Merge.@Nullable Memo memo;

  public RuleEdit(List<UniversalRule> removed, List<UniversalRule> added) {
    this.removed = removed;
    this.added = added;
  }

  public List<UniversalRule> removed() {
    return removed;
  }

  public List<UniversalRule> added() {
    return added;
  }

  RuleEdit reversed() {
    return new RuleEdit(added, removed);
  }

  public int size() {
    return removed.size() + added.size();
  }

  /** The merges that this has been part of. */
  synchronized Merge.Memo memo() {
    if (memo == null) {
      memo = new Merge.Memo();
    }
    return memo;
  }
}
