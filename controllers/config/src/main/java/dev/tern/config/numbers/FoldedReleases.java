package dev.tern.config.numbers;

import static java.util.stream.Collectors.groupingBy;

import dev.tern.config.numbers.ReleasedOfports.Release;
import dev.tern.config.table.Section;
import dev.tern.node.FeatureLevel;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * The unsettled releases of datapaths that stay away, in four bytes each. Who had each number is
 * kept exactly, and only the groups merge into the datapath's last. So a datapath's share is
 * bounded by the numbers that it has. It is kept from {@link FeatureLevel#MENDED} on.
 */
final class FoldedReleases implements Section {
  private static final int PAGE = 256;

  /** No array of it is written once it is in the map. */
  private static final class Datapath {
    static final Datapath EMPTY = new Datapath(0, new int[0], new int[PAGE][]);

    final long group;

    /** In order. */
    final int[] tenants;

    /** By number, the complement of its last tenant's key, or 0. */
    final int[] @Nullable [] pages;

    Datapath(long group, int[] tenants, int[] @Nullable [] pages) {
      this.group = group;
      this.tenants = tenants;
      this.pages = pages;
    }

    boolean has(int tenant) {
      return Arrays.binarySearch(tenants, tenant) >= 0;
    }

    Datapath with(List<Release> releases) {
      long last = group;
      var arrivals = new IntOpenHashSet();
      var copied = new BitSet();
      int[][] written = pages.clone();
      for (Release release : releases) {
        last = Math.max(last, release.group());
        if (!has(release.tenant())) {
          arrivals.add(release.tenant());
        }
        int number = ReleasedOfports.numberOf(release.slot());
        int page = number / PAGE;
        if (!copied.get(page)) {
          copied.set(page);
          written[page] = pages[page] == null ? new int[PAGE] : pages[page].clone();
        }
        written[page][number % PAGE] = ~release.tenant();
      }
      int[] all = tenants;
      if (!arrivals.isEmpty()) {
        all = Arrays.copyOf(tenants, tenants.length + arrivals.size());
        System.arraycopy(arrivals.toIntArray(), 0, all, tenants.length, arrivals.size());
        Arrays.sort(all);
      }
      return new Datapath(last, all, written);
    }
  }

  /** By its slot 0. */
  private TreePMap<Long, Datapath> byDatapath = TreePMap.empty();

  /** Thousands of waits may ask at once, so copies share what the first has built. */
  private AtomicReference<@Nullable ByTenant> lastIndex = new AtomicReference<>();

  private static final class ByTenant {
    final TreePMap<Long, Datapath> of;
    final Map<Integer, List<Map.Entry<Long, Datapath>>> left = new HashMap<>();

    ByTenant(TreePMap<Long, Datapath> of) {
      this.of = of;
      for (var each : of.entrySet()) {
        for (int tenant : each.getValue().tenants) {
          left.computeIfAbsent(tenant, _ -> new ArrayList<>(2)).add(each);
        }
      }
    }
  }

  void add(List<Release> releases) {
    releases.stream()
        .collect(groupingBy(release -> ReleasedOfports.datapathOf(release.slot())))
        .forEach((at, some) -> put(at, byDatapath.getOrDefault(at, Datapath.EMPTY).with(some)));
  }

  private void put(long at, Datapath datapath) {
    byDatapath = byDatapath.plus(at, datapath);
  }

  @Nullable Release find(long slot) {
    Datapath found = isEmpty() ? null : byDatapath.get(ReleasedOfports.datapathOf(slot));
    int number = ReleasedOfports.numberOf(slot);
    int[] page = found == null ? null : found.pages[number / PAGE];
    return found == null || page == null || page[number % PAGE] == 0
        ? null
        : new Release(slot, ~page[number % PAGE], found.group, 0);
  }

  void forEachSlot(LongConsumer action) {
    byDatapath.forEach(
        (at, datapath) -> {
          for (int index = 0; index < PAGE; index++) {
            int[] page = datapath.pages[index];
            for (int i = 0; page != null && i < PAGE; i++) {
              if (page[i] != 0) {
                action.accept(at + (long) index * PAGE + i);
              }
            }
          }
        });
  }

  /** Those that have left the datapath. The array is not to be written. */
  int[] tenantsOf(long datapath) {
    return byDatapath.getOrDefault(datapath, Datapath.EMPTY).tenants;
  }

  /** Passes on each datapath that one of the tenants may have left from the group on. */
  @SuppressWarnings("ReferenceEquality")
  void forEachLeftBy(long group, Collection<Integer> tenants, LongConsumer action) {
    ByTenant index = lastIndex.get();
    if (index == null || index.of != byDatapath) {
      index = new ByTenant(byDatapath);
      lastIndex.set(index);
    }
    for (int tenant : tenants) {
      for (var left : index.left.getOrDefault(tenant, List.of())) {
        if (left.getValue().group >= group) {
          action.accept(left.getKey());
        }
      }
    }
  }

  void settle(long group, Long2LongMap lagging) {
    byDatapath.forEach(
        (at, datapath) -> {
          if (datapath.group <= lagging.getOrDefault(at.longValue(), group)) {
            byDatapath = byDatapath.minus(at);
            lastIndex.set(null);
          }
        });
  }

  /** As for {@link ReleasedOfports#registeredAgain}. */
  void registeredAgain(long at, long group) {
    Datapath datapath = byDatapath.get(at);
    if (datapath != null) {
      put(at, new Datapath(group, datapath.tenants, datapath.pages));
    }
  }

  boolean isEmpty() {
    return byDatapath.isEmpty();
  }

  FoldedReleases copy() {
    var copy = new FoldedReleases();
    copy.byDatapath = byDatapath;
    copy.lastIndex = lastIndex;
    return copy;
  }

  /** A block for each datapath, so that writing them needs no large buffer. */
  @Override
  public List<Consumer<ByteBuf>> capture() {
    return byDatapath.entrySet().stream()
        .<Consumer<ByteBuf>>map(each -> out -> write(out, each.getKey(), each.getValue()))
        .toList();
  }

  private static void write(ByteBuf out, long at, Datapath datapath) {
    out.writeLong(at).writeLong(datapath.group).writeInt(datapath.tenants.length);
    Arrays.stream(datapath.tenants).forEach(out::writeInt);
    for (int index = 0; index < PAGE; index++) {
      int[] page = datapath.pages[index];
      if (page != null) {
        out.writeByte(index);
        Arrays.stream(page).forEach(out::writeInt);
      }
    }
  }

  @Override
  public void read(ByteBuf in) {
    long at = in.readLong();
    var datapath = new Datapath(in.readLong(), readInts(in, in.readInt()), new int[PAGE][]);
    while (in.isReadable()) {
      int index = in.readUnsignedByte();
      datapath.pages[index] = readInts(in, PAGE);
    }
    put(at, datapath);
  }

  private static int[] readInts(ByteBuf in, int count) {
    int[] all = new int[count];
    Arrays.setAll(all, _ -> in.readInt());
    return all;
  }
}
