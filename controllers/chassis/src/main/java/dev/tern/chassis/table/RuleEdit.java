package dev.tern.chassis.table;

import dev.tern.openflow.EncodedRule;
import dev.tern.universal.UniversalRule;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Rules that go and come. Many switches and threads share one, so its lists never change. */
public final class RuleEdit {
  public static final RuleEdit NONE = new RuleEdit(List.of(), List.of());

  private static final int LARGE = 128;

  private final List<UniversalRule> removed;
  private final List<UniversalRule> added;

  /** Whether it adds or removes the whole of one of a tenant's {@link Pages}. */
  final boolean page;

  private @Nullable RuleEdit reversed;
  private Merge.@Nullable Memo memo;
  private @Nullable WeakReference<Translation> translation;
  private boolean translatedBefore;

  public RuleEdit(List<UniversalRule> removed, List<UniversalRule> added) {
    this(removed, added, false);
  }

  RuleEdit(List<UniversalRule> removed, List<UniversalRule> added, boolean page) {
    this.removed = removed;
    this.added = added;
    this.page = page;
  }

  public List<UniversalRule> removed() {
    return removed;
  }

  public List<UniversalRule> added() {
    return added;
  }

  /** Threads that race make equal ones. */
  public RuleEdit reversed() {
    RuleEdit known = reversed;
    if (known == null) {
      known = new RuleEdit(added, removed, page);
      known.reversed = this;
      reversed = known;
    }
    return known;
  }

  public int size() {
    return removed.size() + added.size();
  }

  private UniversalRule first() {
    return (added.isEmpty() ? removed : added).getFirst();
  }

  /** Whether it is worth working on for all its switches at once. */
  boolean large() {
    return page || (size() >= LARGE && !(first() instanceof UniversalRule.Local));
  }

  /** The part that passes a test on this switch. The test must treat a page's rules alike. */
  RuleEdit only(Predicate<EncodedRule> test, int switchKey) {
    Predicate<UniversalRule> passes = rule -> test.test(Objects.requireNonNull(rule.on(switchKey)));
    if (page) {
      return passes.test(first()) ? this : NONE;
    }
    return new RuleEdit(
        removed.stream().filter(passes).toList(), added.stream().filter(passes).toList());
  }

  /** The merges that this has been part of. */
  synchronized Merge.Memo memo() {
    if (memo == null) {
      memo = new Merge.Memo();
    }
    return memo;
  }

  /**
   * Of a large edit that goes one way. It lasts until memory is next collected, and is made again
   * if need be. Most such edits serve a single switch that joins a span, so the first gets none.
   */
  synchronized @Nullable Translation translation() {
    boolean shared = page || translatedBefore;
    translatedBefore = true;
    if (!shared || removed.isEmpty() == added.isEmpty()) {
      return null;
    }
    Translation known = translation == null ? null : translation.get();
    if (known == null) {
      known = new Translation(this);
      translation = new WeakReference<>(known);
    }
    return known;
  }
}
