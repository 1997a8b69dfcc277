package dev.tern.config.numbers;

import dev.tern.config.store.Store;
import dev.tern.config.table.Section;
import dev.tern.model.Cidr;
import dev.tern.model.ExternalNetwork;
import dev.tern.model.Kind;
import dev.tern.model.Switch;
import dev.tern.node.FeatureLevel;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * The datapaths that may answer for outside addresses of which the log knows nothing. A lost
 * history may have made a gateway of any datapath, and releases before 0.5.0 did not note which
 * addresses had left one. It is kept from {@link FeatureLevel#REGION} on.
 *
 * <p>Such a datapath holds the range of each external network that lists it, or has listed it since
 * it came under suspicion. So it does not help to take a gateway off the list or to declare its
 * network again. From {@link FeatureLevel#SOUND} on, one that the lost history may have had holds
 * every address, since nobody need remember that it became a gateway.
 */
public final class HeldRanges implements Section {
  /**
   * A range in which the datapath may serve any address that is free.
   *
   * @param lost whether that comes of a lost history
   */
  public record Held(long datapath, Cidr range, boolean lost) {}

  /** It is cleared once it has confirmed the group. */
  private record Suspect(long group, boolean lost, List<Cidr> ranges) {}

  private static final Cidr EVERY_ADDRESS = new Cidr(0, 0);

  private TreePMap<Long, Suspect> byDatapath = TreePMap.empty();

  /** Until it has confirmed the group, the datapath may have the rules of a lost history. */
  public void suspect(long datapath, long group) {
    Suspect known = byDatapath.getOrDefault(datapath, new Suspect(0, true, List.of()));
    put(datapath, new Suspect(Math.max(known.group, group), true, known.ranges));
  }

  /** Lets each suspect of a lost history hold every address, unless it is newer than the group. */
  public void holdEverything(long registeredBy) {
    byDatapath.forEach(
        (datapath, suspect) -> {
          if (suspect.lost && suspect.group <= registeredBy) {
            holdEverythingFor(datapath);
          }
        });
  }

  /** The same for one suspect. */
  public void holdEverythingFor(long datapath) {
    hold(new Held(datapath, EVERY_ADDRESS, true), 0);
  }

  void hold(Held held, long group) {
    Suspect known = byDatapath.getOrDefault(held.datapath, new Suspect(0, false, List.of()));
    put(
        held.datapath,
        new Suspect(
            Math.max(known.group, group),
            known.lost || held.lost,
            Stream.concat(known.ranges.stream(), Stream.of(held.range)).distinct().toList()));
  }

  /** Notes that the network, which is in the store, lists its gateways. */
  public void listedBy(ExternalNetwork network, Store store) {
    suspectGateways(network, store, _ -> false).forEach(held -> hold(held, 0));
  }

  /**
   * What is held of the network's pools. The store may be in the middle of a change.
   *
   * @param unknown tells the gateways that count as suspects although that is not noted yet
   */
  public List<Held> in(ExternalNetwork network, Store store, Predicate<Switch> unknown) {
    if (byDatapath.isEmpty()) {
      return List.of();
    }
    List<Held> found = new ArrayList<>(suspectGateways(network, store, unknown));
    // Thousands may hold the same, and the first of them stands for all.
    Set<Held> seen = new HashSet<>();
    byDatapath.forEach(
        (datapath, suspect) -> {
          for (Cidr range : suspect.ranges) {
            if (seen.add(new Held(0, range, suspect.lost))
                && network.ranges().stream().anyMatch(own -> range.overlaps(own.pool()))) {
              found.add(new Held(datapath, range, suspect.lost));
            }
          }
        });
    return found;
  }

  private List<Held> suspectGateways(
      ExternalNetwork network, Store store, Predicate<Switch> unknown) {
    List<Held> found = new ArrayList<>(0);
    for (int key : network.switches()) {
      if (store.find(Kind.SWITCH, key) instanceof Switch node) {
        Suspect suspect = byDatapath.get(node.datapathId());
        if ((suspect != null && suspect.lost) || unknown.test(node)) {
          network
              .ranges()
              .forEach(range -> found.add(new Held(node.datapathId(), range.cidr(), true)));
        }
      }
    }
    return found;
  }

  /** Whether a datapath that the history knew at its start has yet to confirm it. */
  public boolean anyUnconfirmed(long historyBegan) {
    return byDatapath.values().stream().anyMatch(it -> it.lost && it.group <= historyBegan);
  }

  public void settle(long group, Map<Long, Long> lagging) {
    if (byDatapath.isEmpty()) {
      return;
    }
    byDatapath.forEach(
        (datapath, suspect) -> {
          if (suspect.group <= lagging.getOrDefault(datapath, group)) {
            byDatapath = byDatapath.minus(datapath);
          }
        });
  }

  /** As for {@link ReleasedOfports#registeredAgain}. */
  public void registeredAgain(long datapath, long group) {
    Suspect known = byDatapath.get(datapath);
    if (known != null) {
      put(datapath, new Suspect(group, known.lost, known.ranges));
    }
  }

  boolean awaitsSettling() {
    return !byDatapath.isEmpty();
  }

  private void put(long datapath, Suspect suspect) {
    byDatapath = byDatapath.plus(datapath, suspect);
  }

  HeldRanges copy() {
    var copy = new HeldRanges();
    copy.byDatapath = byDatapath;
    return copy;
  }

  @Override
  public List<Consumer<ByteBuf>> capture() {
    var frozen = byDatapath;
    return List.of(
        out ->
            frozen.forEach(
                (datapath, suspect) ->
                    Wire.writeList(
                        out.writeLong(datapath).writeLong(suspect.group).writeBoolean(suspect.lost),
                        suspect.ranges,
                        (to, range) -> range.writeTo(to))));
  }

  @Override
  public void read(ByteBuf in) {
    while (in.isReadable()) {
      put(
          in.readLong(),
          new Suspect(in.readLong(), in.readBoolean(), List.copyOf(Wire.readList(in, Cidr::read))));
    }
  }
}
