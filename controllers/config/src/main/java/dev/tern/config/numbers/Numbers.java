package dev.tern.config.numbers;

import dev.tern.config.schema.Schema;
import dev.tern.config.store.Store;
import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import dev.tern.model.Switch;
import dev.tern.node.Feature;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * What allocation remembers beyond the resources: where it stopped, and what may not be reused yet.
 */
public final class Numbers {
  private static final int LAST_VNI = (1 << 24) - 1;

  /** The kinds whose keys are stored in this order. Routers share those of networks. */
  private static final List<Kind> FIRST_KINDS =
      List.of(Kind.SWITCH, Kind.TENANT, Kind.NETWORK, Kind.SUBNET, Kind.SECURITY_GROUP, Kind.PORT);

  /** By subnet, the offset of the address last given out. */
  public final Cursors lastOffsets;

  /** By switch. */
  public final Cursors lastOfports;

  public final ReleasedOfports ofports;
  public final Seats seats;
  public final ReleasedAddresses addresses;
  public final HeldRanges ranges;
  public final SegmentOwners segments;
  public final UnknownSwitches unknown;
  public final FreedAhead freedKeys;
  public final Tenures tenures;
  private final Map<Kind, KeySpace> spaces;

  public Numbers() {
    this(
        new Cursors(),
        new Cursors(),
        new ReleasedOfports(),
        new Seats(),
        new ReleasedAddresses(),
        new HeldRanges(),
        new SegmentOwners(),
        new UnknownSwitches(),
        new FreedAhead(),
        new Tenures(new Cursors()),
        spaces(kind -> new KeySpace(kind == Kind.NETWORK ? LAST_VNI : Integer.MAX_VALUE)));
  }

  private Numbers(
      Cursors lastOffsets,
      Cursors lastOfports,
      ReleasedOfports ofports,
      Seats seats,
      ReleasedAddresses addresses,
      HeldRanges ranges,
      SegmentOwners segments,
      UnknownSwitches unknown,
      FreedAhead freedKeys,
      Tenures tenures,
      Map<Kind, KeySpace> spaces) {
    this.lastOffsets = lastOffsets;
    this.lastOfports = lastOfports;
    this.ofports = ofports;
    this.seats = seats;
    this.addresses = addresses;
    this.ranges = ranges;
    this.segments = segments;
    this.unknown = unknown;
    this.freedKeys = freedKeys;
    this.tenures = tenures;
    this.spaces = spaces;
  }

  /** The kind whose keys this one shares, or else itself. */
  public static Kind keyedAs(Kind kind) {
    return Schema.of(kind).keys == Schema.Keys.TUNNEL ? Kind.NETWORK : kind;
  }

  private KeySpace keys(Kind kind) {
    return Objects.requireNonNull(spaces.get(keyedAs(kind)));
  }

  private FreedAhead.Ring ringOf(Kind kind) {
    return new FreedAhead.Ring((long) keyedAs(kind).id() << Integer.SIZE, 1, keys(kind).most());
  }

  public int lastKey(Kind kind) {
    return keys(kind).last();
  }

  /** See {@link KeySpace#next}. */
  public int nextKey(Kind kind, int after, IntPredicate inUse) {
    long base = ringOf(kind).base();
    return keys(kind).next(after, inUse, key -> freedKeys.contains(base, key));
  }

  /** Makes the next change carry on from this key. */
  public void gaveOut(Kind kind, int key) {
    if (!freedKeys.isEmpty()) {
      freedKeys.passed(ringOf(kind), lastKey(kind), key);
    }
    keys(kind).advanceTo(key);
  }

  /** Notes that a resource is gone. */
  public void release(Resource deleted, long group, int level) {
    keys(deleted.kind()).release(deleted.key(), group);
    FreedAhead.Ring ring = ringOf(deleted.kind());
    if (Feature.FREED_NUMBERS_PASSED_OVER.at(level)
        && ring.isAhead(deleted.key(), lastKey(deleted.kind()))) {
      freedKeys.add(ring.base(), deleted.key());
    }
    if (deleted instanceof Subnet) {
      lastOffsets.remove(deleted.key());
    } else if (deleted.kind() == Kind.TENANT) {
      tenures.last().remove(deleted.key());
    } else if (deleted instanceof Switch node) {
      lastOfports.remove(deleted.key());
      seats.last.remove(deleted.key());
      seats.freed.drop(Seats.ringOf(node));
    }
  }

  /**
   * Moves away from the numbers that an earlier cluster's switches and VMs may still hold: tunnel
   * keys, the port keys that MACs are made of, and seats.
   */
  public void startApart(Identities identities, boolean restored) {
    for (Kind kind : List.of(Kind.NETWORK, Kind.PORT)) {
      KeySpace space = keys(kind);
      int scope = -1 - kind.id();
      space.advanceTo(
          restored
              ? identities.farFrom(space.last(), scope, space.most())
              : identities.draw(scope, space.most() / 2));
    }
    seats.afterRestore(identities);
  }

  /**
   * Who has left a switch shows among the seats, and for the oldest releases only among the
   * ofports.
   */
  public List<ReleasedOfports> released() {
    return List.of(ofports, seats.released);
  }

  /** The last group that every switch is known to have confirmed. */
  public long settledEverywhere() {
    return keys(Kind.SWITCH).settled();
  }

  /**
   * Level 6 held whole networks by their keys, also for a switch that had only lost a port. This
   * holds their ranges instead, and only for what may have been a gateway.
   */
  public void holdByRange(Store store) {
    // Below level 6, a seat that went with no ofport was also entered among the ofports.
    LongSet gateways = new LongOpenHashSet();
    seats.released.forEachUnsettledSlot(
        slot -> {
          if (ofports.unsettled(slot, Resource.NO_KEY)) {
            gateways.add(ReleasedOfports.datapathOf(slot));
          }
        });
    addresses.takeWholeNetworks(
        store,
        (held, group) -> {
          if (held.lost() || gateways.contains(ReleasedOfports.slot(held.datapath(), 0))) {
            ranges.hold(held, group);
          }
        });
  }

  public void settleKeys(long group) {
    spaces.values().forEach(space -> space.settle(group));
  }

  public boolean awaitsSettling() {
    return ofports.awaitsSettling()
        || seats.released.awaitsSettling()
        || addresses.awaitsSettling()
        || ranges.awaitsSettling()
        || segments.awaitsSettling()
        || spaces.values().stream().anyMatch(KeySpace::awaitsSettling);
  }

  public Numbers copy() {
    return new Numbers(
        lastOffsets.copy(),
        lastOfports.copy(),
        ofports.copy(),
        seats.copy(),
        addresses.copy(),
        ranges.copy(),
        segments.copy(),
        unknown.copy(),
        freedKeys.copy(),
        tenures.copy(),
        spaces(kind -> keys(kind).copy()));
  }

  /** The seats and addresses are written apart, since they came with later formats. */
  public void write(ByteBuf out) {
    lastOffsets.write(out);
    lastOfports.write(out);
    ofports.write(out);
    FIRST_KINDS.forEach(kind -> keys(kind).write(out));
  }

  public void read(ByteBuf in) {
    lastOffsets.read(in);
    lastOfports.read(in);
    ofports.read(in);
    FIRST_KINDS.forEach(kind -> keys(kind).read(in));
  }

  /** Leaves out the kinds above the feature level, which an older member could not read. */
  public void writeLaterKeys(ByteBuf out, int level) {
    spaces.forEach(
        (kind, space) -> {
          if (!FIRST_KINDS.contains(kind) && kind.level() <= level) {
            space.write(out.writeByte(kind.id()));
          }
        });
  }

  /** Reads to the end of the buffer. */
  public void readLaterKeys(ByteBuf in) {
    while (in.isReadable()) {
      keys(Kind.read(in)).read(in);
    }
  }

  private static Map<Kind, KeySpace> spaces(Function<Kind, KeySpace> make) {
    Map<Kind, KeySpace> spaces = new EnumMap<>(Kind.class);
    for (Kind kind : Kind.values()) {
      if (keyedAs(kind) == kind) {
        spaces.put(kind, make.apply(kind));
      }
    }
    return spaces;
  }
}
