package dev.tern.agent.upkeep;

import dev.tern.agent.ovs.Bridge;
import dev.tern.agent.ovs.LocalSwitch;
import dev.tern.universal.PrefixTables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives the {@link PrefixTables} their trees. An operator's own settings for a table stay. */
final class PrefixTrees implements Upkeep.Chore {
  private final LocalSwitch ovs;

  PrefixTrees(LocalSwitch ovs) {
    this.ovs = ovs;
  }

  @Override
  public @Nullable String tend(Bridge bridge) throws IOException {
    List<String> words = new ArrayList<>();
    PrefixTables.TREES.forEach(
        (table, fields) -> {
          if (!bridge.flowTables().contains(table.toString())) {
            words.addAll(
                List.of("--", "--id=@" + table, "create", "Flow_Table", "prefixes=" + fields));
            words.addAll(
                List.of(
                    "--", "set", "bridge", ovs.bridge(), "flow_tables:" + table + "=@" + table));
          }
        });
    if (!words.isEmpty()) {
      ovs.vsctl(words);
    }
    return null;
  }
}
