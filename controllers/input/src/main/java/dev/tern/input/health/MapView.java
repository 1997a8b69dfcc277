package dev.tern.input.health;

import dev.tern.node.ClusterFile;
import dev.tern.node.map.ShardMap;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The log's map with this node's addresses for it, or until there is one the file's. Thread-safe.
 */
public final class MapView implements Supplier<ShardMap> {
  private final ClusterFile file;
  private final Supplier<@Nullable ShardMap> logged;
  private @Nullable ShardMap source;
  private ShardMap seen;

  public MapView(ClusterFile file, Supplier<@Nullable ShardMap> logged) {
    this.file = file;
    this.logged = logged;
    seen = ShardMap.of(file);
  }

  @Override
  public synchronized ShardMap get() {
    ShardMap now = logged.get();
    if (!Objects.equals(now, source)) {
      seen = now == null ? ShardMap.of(file) : now.seenFrom(file);
    }
    source = now;
    return seen;
  }
}
