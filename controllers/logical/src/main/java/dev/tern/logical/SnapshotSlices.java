package dev.tern.logical;

import dev.tern.model.Resource;
import dev.tern.node.Shards;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's state at one group, cut into slices that take a few milliseconds to build. They serve
 * every feed within the chosen shards. Once all is added, any thread may build any slice.
 */
final class SnapshotSlices {
  private static final int RESOURCES_PER_SLICE = 256;

  private final Shards chosen;
  private final CompiledGroups groups;
  private final List<List<Consumer<RoutedRecords>>> slices = new ArrayList<>();
  private int roomInLast;

  SnapshotSlices(Shards chosen, CompiledGroups groups) {
    this.chosen = chosen;
    this.groups = groups;
  }

  /** Adds records that make a slice of their own. */
  void add(Consumer<RoutedRecords> writer) {
    add(RESOURCES_PER_SLICE, writer);
  }

  /**
   * @param earlier see {@link UndoLog#undo}
   */
  void add(TenantImage now, @Nullable Long2ObjectMap<@Nullable Resource> earlier) {
    int size = now.size() + (earlier == null ? 0 : earlier.size());
    var tenant = new SlicedTenant(now, earlier, Math.ceilDiv(size, RESOURCES_PER_SLICE));
    for (int i = 0; i < tenant.count; i++) {
      int slice = i;
      add(size / tenant.count, out -> tenant.write(slice, out));
    }
  }

  private void add(int resources, Consumer<RoutedRecords> writer) {
    if (resources > roomInLast) {
      slices.add(new ArrayList<>());
      roomInLast = RESOURCES_PER_SLICE;
    }
    slices.getLast().add(writer);
    roomInLast -= resources;
  }

  int count() {
    return slices.size();
  }

  RoutedRecords build(int slice) {
    var out = new RoutedRecords();
    slices.get(slice).forEach(writer -> writer.accept(out));
    return out;
  }

  /** Builds a feed's records as they are read. */
  Iterator<byte[]> recordsFor(Shards feed) {
    return IntStream.range(0, count())
        .boxed()
        .flatMap(slice -> build(slice).recordsFor(feed).stream())
        .iterator();
  }

  private final class SlicedTenant {
    final int count;
    private final TenantImage now;
    private final @Nullable Long2ObjectMap<@Nullable Resource> earlier;
    private TenantImage.@Nullable Layout layout;

    SlicedTenant(TenantImage now, @Nullable Long2ObjectMap<@Nullable Resource> earlier, int count) {
      this.now = now;
      this.earlier = earlier;
      this.count = count;
    }

    void write(int slice, RoutedRecords out) {
      TenantImage.Layout laid = layout(slice == count - 1);
      Shards reached = laid.reached();
      if (!reached.isEmpty()) {
        var records = new RoutedRecords();
        laid.write(slice, count, records);
        out.add(reached::meet, records);
      }
    }

    /** Slices are built about in order, so it is kept only until the last. */
    private synchronized TenantImage.Layout layout(boolean last) {
      TenantImage.Layout laid = layout;
      if (laid == null) {
        laid = (earlier == null ? now : now.undone(earlier)).new Layout(chosen, groups);
      }
      layout = last ? null : laid;
      return laid;
    }
  }
}
