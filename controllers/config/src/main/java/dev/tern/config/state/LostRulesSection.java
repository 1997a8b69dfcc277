package dev.tern.config.state;

import dev.tern.config.table.Section;
import dev.tern.confirm.log.LostRules;
import dev.tern.node.FeatureLevel;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Consumer;

/** Stores who has lost rules on the switches whose tables are wrong. */
record LostRulesSection(LostRules lost) implements Section {
  @Override
  public int since() {
    return FeatureLevel.STEADY;
  }

  @Override
  public List<Consumer<ByteBuf>> capture() {
    var all = lost.copy();
    return all.isEmpty() ? List.of() : List.of(out -> LostRules.write(out, all));
  }

  @Override
  public void read(ByteBuf in) {
    lost.put(LostRules.read(in));
  }
}
