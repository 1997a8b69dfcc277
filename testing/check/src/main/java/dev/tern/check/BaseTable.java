package dev.tern.check;

import dev.tern.pipeline.BaseRules;
import dev.tern.universal.SwitchFeature;
import java.util.List;
import java.util.stream.IntStream;

/** The base rules of a switch that uses one set of features. */
record BaseTable(long digest, int size) {
  private static final List<BaseTable> BY_FEATURES =
      IntStream.range(0, SwitchFeature.SETS)
          .mapToObj(BaseRules::forFeatures)
          .map(
              rules ->
                  new BaseTable(
                      rules.stream().mapToLong(rule -> LogEntry.hash(rule.toString())).sum(),
                      rules.size()))
          .toList();

  static BaseTable of(long uses) {
    return BY_FEATURES.get(SwitchFeature.inUse(uses));
  }
}
