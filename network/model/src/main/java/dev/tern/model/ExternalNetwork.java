package dev.tern.model;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A physical network that all tenants share.
 *
 * @param gatewayIp the physical router that leads further
 * @param pool the part of the range that tenants get their addresses from
 * @param switches the keys of those with an uplink to it
 * @param downSwitches those of them that were last recorded as unreachable
 * @param tenants the keys of those that may use it, or null if all may
 * @param furtherRanges the other ranges on the same link. No two of all its ranges overlap
 * @param range6 null if it has no IPv6
 * @param physicalNetwork names its uplinks
 * @param vlan the tag of its frames there, or 0
 */
public record ExternalNetwork(
    int key,
    String name,
    long revision,
    Cidr cidr,
    int gatewayIp,
    Cidr pool,
    int mtu,
    List<Integer> switches,
    List<Integer> downSwitches,
    @Nullable List<Integer> tenants,
    List<Range> furtherRanges,
    @Nullable Range6 range6,
    String physicalNetwork,
    int vlan)
    implements Resource {
  public static final int DEFAULT_MTU = 1500;
  private static final int TENANTS_TAG = 1;
  private static final int RANGES_TAG = 2;
  private static final int RANGE6_TAG = 3;
  private static final int UPLINK_TAG = 4;

  /**
   * The link's IPv6 range with its physical router, and the range that subnets get their /64s from.
   * Hosts on the link take both ranges to be on it. With no such pool, that is the link's own
   * range.
   */
  public record Range6(Cidr cidr, IpAddress gatewayIp, Cidr pool) {
    /** Whether a subnet may have this /64. */
    public boolean serves(Cidr prefix) {
      return pool.contains(prefix.first()) && !cidr.overlaps(prefix);
    }

    void writeTo(ByteBuf out) {
      pool.writeTo(gatewayIp.writeTo(cidr.writeTo(out)));
    }

    static Range6 read(ByteBuf in) {
      return new Range6(Cidr.read(in), IpAddress.read(IpAddress.Family.IPV6, in), Cidr.read(in));
    }
  }

  /** A range with its physical router, and the part of it that tenants get addresses from. */
  public record Range(Cidr cidr, int gatewayIp, Cidr pool) {
    public boolean serves(int ip) {
      return cidr.hasHost(ip) && pool.contains(ip);
    }

    private static void write(ByteBuf out, Range range) {
      range.pool.writeTo(range.cidr.writeTo(out).writeInt(range.gatewayIp));
    }

    private static Range read(ByteBuf in) {
      return new Range(Cidr.read(in), in.readInt(), Cidr.read(in));
    }
  }

  /** Its first range, and then the others. */
  public List<Range> ranges() {
    return Stream.concat(Stream.of(new Range(cidr, gatewayIp, pool)), furtherRanges.stream())
        .toList();
  }

  /** The one whose pool has the address as a host, if any. */
  public Optional<Range> rangeOf(int ip) {
    return ranges().stream().filter(range -> range.serves(ip)).findFirst();
  }

  /** The one with just this {@code cidr}, if any. */
  public Optional<Range> rangeWith(Cidr wanted) {
    return ranges().stream().filter(range -> range.cidr.equals(wanted)).findFirst();
  }

  public boolean isOpenTo(int tenant) {
    return tenants == null || tenants.contains(tenant);
  }

  @Override
  public Kind kind() {
    return Kind.EXTERNAL_NETWORK;
  }

  @Override
  public int tenant() {
    return SYSTEM_TENANT;
  }

  /** The {@code iface-id} of its uplinks. No port's id has a slash. */
  public String label() {
    return label(physicalNetwork);
  }

  /** Its {@link PhysicalSegment#id}. */
  public long segment() {
    return PhysicalSegment.id(label(), vlan);
  }

  public static String label(String physicalNetwork) {
    return "uplink/" + physicalNetwork;
  }

  @Override
  public void writeFields(ByteBuf out) {
    pool.writeTo(cidr.writeTo(out).writeInt(gatewayIp)).writeShort(mtu);
    Wire.writeList(out, switches, ByteBuf::writeInt);
    Wire.writeList(out, downSwitches, ByteBuf::writeInt);
    if (tenants != null) {
      Wire.writeList(out.writeByte(TENANTS_TAG), tenants, ByteBuf::writeInt);
    }
    if (!furtherRanges.isEmpty()) {
      Wire.writeList(out.writeByte(RANGES_TAG), furtherRanges, Range::write);
    }
    if (range6 != null) {
      range6.writeTo(out.writeByte(RANGE6_TAG));
    }
    if (vlan != 0 || !physicalNetwork.equals(name)) {
      Wire.writeString(out.writeByte(UPLINK_TAG), physicalNetwork);
      out.writeShort(vlan);
    }
  }

  @Override
  public @Nullable ExternalNetwork withAddition(int tag, ByteBuf in) {
    return switch (tag) {
      case TENANTS_TAG ->
          with(List.copyOf(Wire.readList(in, ByteBuf::readInt)), furtherRanges, range6);
      case RANGES_TAG -> with(tenants, List.copyOf(Wire.readList(in, Range::read)), range6);
      case RANGE6_TAG -> with(tenants, furtherRanges, Range6.read(in));
      case UPLINK_TAG ->
          new ExternalNetwork(
              key,
              name,
              revision,
              cidr,
              gatewayIp,
              pool,
              mtu,
              switches,
              downSwitches,
              tenants,
              furtherRanges,
              range6,
              Wire.readString(in),
              in.readUnsignedShort());
      default -> null;
    };
  }

  private ExternalNetwork with(
      @Nullable List<Integer> users, List<Range> further, @Nullable Range6 six) {
    return new ExternalNetwork(
        key,
        name,
        revision,
        cidr,
        gatewayIp,
        pool,
        mtu,
        switches,
        downSwitches,
        users,
        further,
        six,
        physicalNetwork,
        vlan);
  }

  static ExternalNetwork read(int tenant, int key, String name, long revision, ByteBuf in) {
    return new ExternalNetwork(
        key,
        name,
        revision,
        Cidr.read(in),
        in.readInt(),
        Cidr.read(in),
        in.readUnsignedShort(),
        List.copyOf(Wire.readList(in, ByteBuf::readInt)),
        List.copyOf(Wire.readList(in, ByteBuf::readInt)),
        null,
        List.of(),
        null,
        name,
        0);
  }
}
