package dev.tern.config.numbers;

import dev.tern.model.Kind;
import dev.tern.model.Resource;
import dev.tern.model.Subnet;
import dev.tern.model.Switch;
import io.netty.buffer.ByteBuf;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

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
  private final Map<Kind, KeySpace> spaces;

  public Numbers() {
    this(
        new Cursors(),
        new Cursors(),
        new ReleasedOfports(),
        new Seats(),
        new ReleasedAddresses(),
        spaces(kind -> new KeySpace(kind == Kind.NETWORK ? LAST_VNI : Integer.MAX_VALUE)));
  }

  private Numbers(
      Cursors lastOffsets,
      Cursors lastOfports,
      ReleasedOfports ofports,
      Seats seats,
      ReleasedAddresses addresses,
      Map<Kind, KeySpace> spaces) {
    this.lastOffsets = lastOffsets;
    this.lastOfports = lastOfports;
    this.ofports = ofports;
    this.seats = seats;
    this.addresses = addresses;
    this.spaces = spaces;
  }

  public KeySpace keys(Kind kind) {
    return Objects.requireNonNull(spaces.get(kind == Kind.ROUTER ? Kind.NETWORK : kind));
  }

  /** Notes that a resource is gone. */
  public void release(Resource deleted, long group) {
    keys(deleted.kind()).release(deleted.key(), group);
    if (deleted instanceof Subnet) {
      lastOffsets.remove(deleted.key());
    } else if (deleted instanceof Switch) {
      lastOfports.remove(deleted.key());
      seats.last.remove(deleted.key());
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
   * Who has left a switch shows in both. Among the ofports alone, an equal number of another
   * tenant's can hide it.
   */
  public List<ReleasedOfports> released() {
    return List.of(ofports, seats.released);
  }

  public void settleKeys(long group) {
    spaces.values().forEach(space -> space.settle(group));
  }

  public boolean awaitsSettling() {
    return ofports.awaitsSettling()
        || seats.released.awaitsSettling()
        || addresses.awaitsSettling()
        || spaces.values().stream().anyMatch(KeySpace::awaitsSettling);
  }

  public Numbers copy() {
    return new Numbers(
        lastOffsets.copy(),
        lastOfports.copy(),
        ofports.copy(),
        seats.copy(),
        addresses.copy(),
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
      if (kind != Kind.ROUTER) {
        spaces.put(kind, make.apply(kind));
      }
    }
    return spaces;
  }
}
