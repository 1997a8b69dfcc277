package dev.tern.input;

import dev.tern.config.Catalog;
import dev.tern.config.Group;
import dev.tern.config.Image;
import dev.tern.model.ConfigRecord;
import dev.tern.node.Fatal;
import dev.tern.stream.Position;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.UnaryOperator;

/**
 * Keeps the {@link Catalog} that reads use. The apply thread only leaves each group's records in a
 * queue, and wakes nobody. Whoever needs the current catalog works them in.
 */
final class Catalogs {
  private final Queue<UnaryOperator<Catalog>> steps = new ConcurrentLinkedQueue<>();
  private volatile Catalog latest = Catalog.EMPTY;

  /** The machine was founded or loaded. Call on the apply thread. */
  void restart(Image image) {
    steps.add(
        _ -> {
          Catalog loaded = Catalog.of(image);
          return loaded;
        });
  }

  /** Call on the apply thread. */
  void add(Group group) {
    Position position = group.position();
    List<ConfigRecord> records = group.records();
    steps.add(
        catalog -> {
          return catalog.after(position, records);
        });
  }

  /** Has every group that was added before the call. It may take long, so call it on a worker. */
  synchronized Catalog current() {
    Fatal.guard(
        () -> {
          for (int left = steps.size(); left > 0; left--) {
            latest = steps.remove().apply(latest);
          }
        });
    return latest;
  }

  /** The catalog as of the last {@link #current}. It takes no time. */
  Catalog latest() {
    return latest;
  }
}
