package dev.tern.logical;

import dev.tern.model.SecurityGroup;
import dev.tern.pipeline.Pipeline;
import dev.tern.universal.ChassisRecord.GroupRuleAdd;

/**
 * Security groups as the records that add their rules. Large ones are remembered, so that a member
 * who comes and goes does not have its group compiled each time. Any thread may use it.
 */
final class CompiledGroups {
  private static final int REMEMBERED_FROM_ENTRIES = 32;
  private static final long REMEMBERED_BYTES = 16 << 20;

  private final RecentValues<SecurityGroup, RoutedRecords> recent =
      new RecentValues<>(
          REMEMBERED_BYTES, (group, records) -> HeapSize.of(group) + records.bytes());

  /** At most how many records the group has. */
  static int cost(SecurityGroup group) {
    return Pipeline.recipe(group).mostEnforced();
  }

  RoutedRecords of(SecurityGroup group) {
    if (group.rules().size() < REMEMBERED_FROM_ENTRIES) {
      return compile(group);
    }
    RoutedRecords records = recent.get(group);
    if (records == null) {
      records = compile(group);
      recent.put(group, records);
    }
    return records;
  }

  private static RoutedRecords compile(SecurityGroup group) {
    var records = new RoutedRecords();
    Pipeline.recipe(group)
        .enforcedRules()
        .keySet()
        .forEach(rule -> records.add(new GroupRuleAdd(group.tenant(), group.key(), rule)));
    return records;
  }
}
