package dev.tern.config.numbers;

import dev.tern.config.table.Section;
import dev.tern.model.Port;
import dev.tern.node.FeatureLevel;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Consumer;

/** By tenant, the {@link Port#tenure} that was given out last. */
public record Tenures(Cursors last) implements Section {
  Tenures copy() {
    return new Tenures(last.copy());
  }

  @Override
  public int since() {
    return FeatureLevel.SOUND;
  }

  @Override
  public List<Consumer<ByteBuf>> capture() {
    return last.isEmpty() ? List.of() : List.of(last.copy()::write);
  }

  @Override
  public void read(ByteBuf in) {
    last.read(in);
  }
}
