package dev.tern.config.numbers;

import static java.util.Objects.requireNonNull;

import dev.tern.config.table.Section;
import dev.tern.model.AddressPair;
import dev.tern.model.Cidr;
import dev.tern.model.PhysicalSegment;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.node.FeatureLevel;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePSet;

/**
 * Who has what on each physical segment, where no claim in the store says so: the ranges that ports
 * list as pairs, and all that a lagging switch may still serve there. It is kept from {@link
 * FeatureLevel#STRICT} on.
 */
public final class SegmentOwners implements Section {
  /** Stands for a segment that was given up at a lower level, which did not note it. */
  private static final long UNKNOWN = 0;

  /** Each is held by a port's key. */
  private TreePSet<HeldValue<SegmentUse>> listed = TreePSet.empty();

  private UnconfirmedReleases<SegmentUse> released = new UnconfirmedReleases<>();

  public NavigableSet<HeldValue<SegmentUse>> listed() {
    return listed;
  }

  /** Each is held by a datapath. */
  public NavigableSet<HeldValue<SegmentUse>> released() {
    return released.all();
  }

  /** Enters the pairs of a provider network's port, or takes them out. */
  public void list(@Nullable Resource resource, boolean present) {
    if (resource instanceof Port port && port.segment() != null) {
      PhysicalSegment on = port.segment();
      for (AddressPair pair : port.pairs()) {
        var holding =
            new HeldValue<>(SegmentUse.of(on.id(), pair.range(), port.tenant()), port.key());
        listed = present ? listed.plus(holding) : listed.minus(holding);
      }
    }
  }

  public void release(SegmentUse use, long datapath, long group) {
    released = released.with(use, datapath, group);
  }

  /**
   * A released presence on the segment.
   *
   * @param openNetwork those that came of this external network while it was open to all do not
   *     count
   * @param welcome nor do those of these tenants
   */
  public @Nullable HeldValue<SegmentUse> stranger(
      long segment, int openNetwork, IntPredicate welcome) {
    var all = released();
    var each = all.ceiling(HeldValue.before(SegmentUse.presence(segment, 0, 0)));
    while (each != null && each.value().segment() == segment && each.value().isPresence()) {
      SegmentUse use = each.value();
      if (openNetwork != Resource.NO_KEY && use.low() == openNetwork) {
        use = SegmentUse.presence(segment, openNetwork, Integer.MAX_VALUE);
      } else if (!welcome.test(use.tenant())) {
        return each;
      }
      each = all.higher(HeldValue.after(use));
    }
    return null;
  }

  public void releaseUnknown(long datapath, long group) {
    release(SegmentUse.presence(UNKNOWN, Resource.NO_KEY, Resource.NO_KEY), datapath, group);
  }

  /** A datapath that may serve any segment, since it has lagged from a lower level on. */
  public @Nullable HeldValue<SegmentUse> strangerAnywhere() {
    return stranger(UNKNOWN, Resource.NO_KEY, _ -> false);
  }

  /** The IPv4 ranges of the segment that are listed or released. */
  public Stream<Cidr> rangesOn(long segment) {
    return Stream.of(listed(), released())
        .flatMap(all -> SegmentUse.ipv4Among(all, segment).stream())
        .map(each -> requireNonNull(each.value().range()));
  }

  public void settle(long group, Map<Long, Long> lagging) {
    released = released.settled(group, lagging);
  }

  /** As for {@link ReleasedOfports#registeredAgain}. */
  public void registeredAgain(long datapath, long group) {
    released = released.regrouped(datapath, _ -> group);
  }

  boolean awaitsSettling() {
    return !released.isEmpty();
  }

  public SegmentOwners copy() {
    var copy = new SegmentOwners();
    copy.become(this);
    return copy;
  }

  public void become(SegmentOwners other) {
    listed = other.listed;
    released = other.released;
  }

  @Override
  public int since() {
    return FeatureLevel.STRICT;
  }

  /** A pair that is listed has 0 for its group. */
  @Override
  public List<Consumer<ByteBuf>> capture() {
    SegmentOwners frozen = copy();
    return List.of(
        out -> {
          frozen.listed.forEach(each -> write(out, each, 0));
          frozen.released.groups().forEach((each, group) -> write(out, each, group));
        });
  }

  private static void write(ByteBuf out, HeldValue<SegmentUse> holding, long group) {
    holding.value().writeTo(out).writeLong(holding.by()).writeLong(group);
  }

  @Override
  public void read(ByteBuf in) {
    while (in.isReadable()) {
      var holding = new HeldValue<>(SegmentUse.read(in), in.readLong());
      long group = in.readLong();
      if (group == 0) {
        listed = listed.plus(holding);
      } else {
        release(holding.value(), holding.by(), group);
      }
    }
  }
}
