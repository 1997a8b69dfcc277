package dev.tern.chassis.table;

import dev.tern.universal.UniversalRule;
import java.util.List;

/** Rules that go and come. Many switches and threads share one, so its lists never change. */
public record Edit(List<UniversalRule> removed, List<UniversalRule> added) {
  public static final Edit NONE = new Edit(List.of(), List.of());

  static Edit adding(List<UniversalRule> rules) {
    return new Edit(List.of(), rules);
  }

  static Edit removing(List<UniversalRule> rules) {
    return new Edit(rules, List.of());
  }

  Edit reversed() {
    return new Edit(added, removed);
  }

  public int size() {
    return removed.size() + added.size();
  }
}
