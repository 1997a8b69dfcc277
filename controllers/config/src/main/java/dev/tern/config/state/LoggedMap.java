package dev.tern.config.state;

import dev.tern.config.field.Problem;
import dev.tern.config.field.Refusal;
import dev.tern.config.table.Section;
import dev.tern.node.map.MapCodec;
import dev.tern.node.map.ShardMap;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Who runs each shard. It is in no group, and nothing else in the state depends on it. */
public final class LoggedMap implements Section {
  private volatile @Nullable ShardMap map;

  LoggedMap() {}

  /** Null until the first is logged. Any thread may call this. */
  public @Nullable ShardMap get() {
    return map;
  }

  /** Takes only the next number, so that of two plans from one map, one is refused. */
  public void replace(ShardMap next) {
    ShardMap now = map;
    if (next.number() != (now == null ? 1 : now.number() + 1)) {
      throw new Refusal(Problem.Code.CONFLICT, "the map has changed meanwhile");
    }
    map = next;
  }

  /** A backup's map names the machines of the cluster that it came from. */
  public void drop() {
    map = null;
  }

  @Override
  public List<Consumer<ByteBuf>> capture() {
    ShardMap now = map;
    return now == null ? List.of() : List.of(out -> MapCodec.write(out, now));
  }

  @Override
  public void read(ByteBuf in) {
    map = MapCodec.read(in);
  }
}
