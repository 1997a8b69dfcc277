package dev.tern.model;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A VM's interface.
 *
 * @param mac 48 bits, unicast, unique in the network, and outside {@link Addresses#RESERVED_MACS}
 * @param binding null while the port is on no switch
 * @param securityGroups keys, each once, in the order that the caller gave
 * @param ifaceId what the hypervisor writes in the interface's {@code external_ids:iface-id}. Null
 *     only until the feature level of an upgraded cluster has risen
 * @param migratingTo a second binding, on the switch that the VM is moving to
 * @param sources the bindings that migrations have left, the latest first. Their switches pass on
 *     what lagging switches still send there
 */
public record Port(
    int tenant,
    int key,
    String name,
    long revision,
    int subnet,
    int ip,
    long mac,
    @Nullable Binding binding,
    List<Integer> securityGroups,
    boolean filtered,
    boolean enabled,
    @Nullable String ifaceId,
    List<AddressPair> pairs,
    @Nullable Binding migratingTo,
    List<Binding> sources,
    Options options)
    implements Resource {
  /** The first two bytes of the MACs that Tern gives out, which are locally administered. */
  public static final long ALLOCATED_MACS = 0x0674_0000_0000L;

  private static final int IFACE_ID_TAG = 2;
  private static final int SEAT_TAG = 3;
  private static final int PAIRS_TAG = 4;
  private static final int MIGRATING_TAG = 5;
  private static final int MIGRATED_TAG = 6;
  private static final int EARLIER_TAG = 7;
  private static final int INSTANCE_TAG = 12;
  private static final int LIMITS_TAG = 13;
  private static final int IP6_TAG = 14;
  private static final int FORERUNNERS_TAG = 15;
  private static final int TENURE_TAG = 16;
  private static final int NETWORK_NAMES_TAG = 17;
  private static final int HOLDER_TAG = 18;
  private static final int SEGMENT_TAG = 19;
  private static final int LINK_TAG = 20;

  /**
   * A rule's priority orders tenures, and so only those of one round. Stored logs depend on this.
   */
  public static final int TENURES_IN_A_ROUND = 65_519;

  /** A connection remembers a holder of an address pair by a number from 1 to this. */
  public static final int HOLDERS = 0xffff;

  /**
   * What many ports lack, and then need no memory for.
   *
   * @param instance what its guest is told of itself
   * @param ip6 set just if its subnet has IPv6
   * @param tenure higher than that of each port of its tenant whose guest came to its address pairs
   *     earlier, or 0 for none
   * @param holder the number that it got with its tenure, or 0 below feature level 9
   */
  public record Options(
      Instance instance,
      RateLimits limits,
      @Nullable IpAddress ip6,
      int tenure,
      int holder,
      @Nullable PhysicalSegment segment,
      LinkLayer link) {
    public static final Options NONE =
        new Options(Instance.NONE, RateLimits.NONE, null, 0, 0, null, LinkLayer.NONE);
  }

  public Port(
      int tenant,
      int key,
      String name,
      long revision,
      int subnet,
      int ip,
      long mac,
      @Nullable Binding binding,
      List<Integer> securityGroups,
      boolean filtered,
      boolean enabled,
      @Nullable String ifaceId) {
    this(
        tenant,
        key,
        name,
        revision,
        subnet,
        ip,
        mac,
        binding,
        securityGroups,
        filtered,
        enabled,
        ifaceId,
        List.of(),
        null,
        List.of(),
        Options.NONE);
  }

  /**
   * Where a port is plugged in. The switch's tunnel address is repeated here, so that a logical
   * controller needs no table of switches.
   *
   * @param ofport the port's slot on its switch, from 1 to {@link #LAST_OFPORT}. It is 0 in any
   *     binding but the one that a port is on
   * @param seat the OpenFlow port number that the rules use, unique on the switch. It is from
   *     {@link #FIRST_SEAT} to {@link #LAST_OFPORT}, unless the port is plugged {@link #byNumber}
   * @param zone where the switch tracks the port's connections, unique there. It is the first seat
   *     that the port had on coming to the switch, and stays for as long as the port does
   */
  public record Binding(int switchKey, int tunnelIp, int ofport, int seat, int zone) {
    /** Higher numbers are kept for the tunnel and for OpenFlow's own ports. */
    public static final int LAST_OFPORT = 65_000;

    /** Open vSwitch never chooses a number this high by itself. */
    public static final int FIRST_SEAT = 32_769;

    /** A binding {@link #byNumber}. */
    public Binding(int switchKey, int tunnelIp, int ofport) {
      this(switchKey, tunnelIp, ofport, ofport, ofport);
    }

    /**
     * Whether the port was bound before there were seats, so that the interface at its ofport gets
     * its traffic. Otherwise it has an {@link Port#ifaceId}, and that interface is given the seat.
     */
    public boolean byNumber() {
      return seat == ofport;
    }

    public Binding at(int newSeat, int newZone) {
      return new Binding(switchKey, tunnelIp, ofport, newSeat, newZone);
    }

    void writeTo(ByteBuf out) {
      out.writeInt(switchKey)
          .writeInt(tunnelIp)
          .writeShort(ofport)
          .writeShort(seat)
          .writeShort(zone);
    }

    static Binding read(ByteBuf in) {
      return new Binding(
          in.readInt(),
          in.readInt(),
          in.readUnsignedShort(),
          in.readUnsignedShort(),
          in.readUnsignedShort());
    }
  }

  public Port with(@Nullable Binding at, @Nullable String id) {
    return new Port(
        tenant,
        key,
        name,
        revision,
        subnet,
        ip,
        mac,
        at,
        securityGroups,
        filtered,
        enabled,
        id,
        pairs,
        migratingTo,
        sources,
        options);
  }

  public Port with(List<AddressPair> allowed, @Nullable Binding to, List<Binding> from) {
    return new Port(
        tenant,
        key,
        name,
        revision,
        subnet,
        ip,
        mac,
        binding,
        securityGroups,
        filtered,
        enabled,
        ifaceId,
        allowed,
        to,
        from,
        options);
  }

  private Port with(Options set) {
    return new Port(
        tenant,
        key,
        name,
        revision,
        subnet,
        ip,
        mac,
        binding,
        securityGroups,
        filtered,
        enabled,
        ifaceId,
        pairs,
        migratingTo,
        sources,
        set);
  }

  public Port withForerunners(int count) {
    Instance its = instance();
    return count == its.forerunners()
        ? this
        : with(
            new Options(
                new Instance(
                    its.hostname(), its.id(), its.project(), its.networkNamesOnly(), count),
                limits(),
                ip6(),
                tenure(),
                holder(),
                segment(),
                link()));
  }

  /** Null unless it is on a provider network. */
  public @Nullable PhysicalSegment segment() {
    return options.segment;
  }

  public LinkLayer link() {
    return options.link;
  }

  public Port withTenure(int tenure) {
    return tenure == tenure()
        ? this
        : with(new Options(instance(), limits(), ip6(), tenure, holder(), segment(), link()));
  }

  public Port withHolder(int holder) {
    return holder == holder()
        ? this
        : with(new Options(instance(), limits(), ip6(), tenure(), holder, segment(), link()));
  }

  public int holder() {
    return options.holder;
  }

  public int tenure() {
    return options.tenure;
  }

  public Instance instance() {
    return options.instance;
  }

  public RateLimits limits() {
    return options.limits;
  }

  public @Nullable IpAddress ip6() {
    return options.ip6;
  }

  public @Nullable IpAddress address(IpAddress.Family family) {
    return family == IpAddress.Family.IPV4 ? IpAddress.v4(ip) : ip6();
  }

  public @Nullable Binding migratedFrom() {
    return sources.isEmpty() ? null : sources.getFirst();
  }

  /** The sources before {@link #migratedFrom}. */
  public List<Binding> earlierSources() {
    return sources.size() < 2 ? List.of() : sources.subList(1, sources.size());
  }

  @Override
  public List<Binding> bindings() {
    if (migratingTo == null && sources.isEmpty()) {
      return binding == null ? List.of() : List.of(binding);
    }
    List<Binding> all = new ArrayList<>(seats());
    if (binding != null) {
      all.add(binding);
    }
    if (migratingTo != null) {
      all.add(migratingTo);
    }
    all.addAll(sources);
    return all;
  }

  /** How many {@link #bindings} it has. */
  public int seats() {
    return (binding == null ? 0 : 1) + (migratingTo == null ? 0 : 1) + sources.size();
  }

  /** The port after a change that gave it this address. */
  public Port at(int address, long change) {
    return new Port(
        tenant,
        key,
        name,
        change,
        subnet,
        address,
        mac,
        binding,
        securityGroups,
        filtered,
        enabled,
        ifaceId,
        pairs,
        migratingTo,
        sources,
        options);
  }

  @Override
  public Kind kind() {
    return Kind.PORT;
  }

  @Override
  public void writeFields(ByteBuf out) {
    Wire.writeVarLong(out, subnet);
    out.writeInt(ip).writeLong(mac).writeBoolean(binding != null);
    if (binding != null) {
      Wire.writeVarLong(out, binding.switchKey);
      out.writeInt(binding.tunnelIp).writeShort(binding.ofport);
    }
    Wire.writeNumbers(out, securityGroups);
    out.writeBoolean(filtered).writeBoolean(enabled);
    if (ifaceId != null) {
      Wire.writeString(out.writeByte(IFACE_ID_TAG), ifaceId);
    }
    if (binding != null && !binding.byNumber()) {
      out.writeByte(SEAT_TAG).writeShort(binding.seat).writeShort(binding.zone);
    }
    if (!pairs.isEmpty()) {
      Wire.writeList(out.writeByte(PAIRS_TAG), pairs, AddressPair::write);
    }
    if (migratingTo != null) {
      migratingTo.writeTo(out.writeByte(MIGRATING_TAG));
    }
    if (!sources.isEmpty()) {
      sources.getFirst().writeTo(out.writeByte(MIGRATED_TAG));
    }
    if (sources.size() > 1) {
      Wire.writeList(out.writeByte(EARLIER_TAG), earlierSources(), (to, at) -> at.writeTo(to));
    }
    if (!instance().equals(Instance.NONE)) {
      instance().writeTo(out.writeByte(INSTANCE_TAG));
    }
    if (!limits().equals(RateLimits.NONE)) {
      limits().writeTo(out.writeByte(LIMITS_TAG));
    }
    if (options.ip6 != null) {
      options.ip6.writeTo(out.writeByte(IP6_TAG));
    }
    if (instance().forerunners() != 0) {
      out.writeByte(FORERUNNERS_TAG).writeInt(instance().forerunners());
    }
    if (tenure() != 0) {
      out.writeByte(TENURE_TAG).writeInt(tenure());
    }
    if (instance().networkNamesOnly()) {
      out.writeByte(NETWORK_NAMES_TAG);
    }
    if (holder() != 0) {
      out.writeByte(HOLDER_TAG).writeShort(holder());
    }
    if (options.segment != null) {
      options.segment.writeTo(out.writeByte(SEGMENT_TAG));
    }
    if (link().listens()) {
      link().writeTo(out.writeByte(LINK_TAG));
    }
  }

  static Port read(int tenant, int key, String name, long revision, ByteBuf in) {
    return new Port(
        tenant,
        key,
        name,
        revision,
        Wire.readVarInt(in),
        in.readInt(),
        in.readLong(),
        in.readBoolean()
            ? new Binding(Wire.readVarInt(in), in.readInt(), in.readUnsignedShort())
            : null,
        List.copyOf(Wire.readList(in, Wire::readVarInt)),
        in.readBoolean(),
        in.readBoolean(),
        null);
  }

  @Override
  public @Nullable Port withAddition(int tag, ByteBuf in) {
    return switch (tag) {
      case IFACE_ID_TAG -> with(binding, Wire.readString(in));
      case SEAT_TAG ->
          binding == null
              ? null
              : with(binding.at(in.readUnsignedShort(), in.readUnsignedShort()), ifaceId);
      case PAIRS_TAG ->
          with(List.copyOf(Wire.readList(in, AddressPair::read)), migratingTo, sources);
      case MIGRATING_TAG -> with(pairs, Binding.read(in), sources);
      case MIGRATED_TAG -> with(pairs, migratingTo, List.of(Binding.read(in)));
      case EARLIER_TAG ->
          with(
              pairs,
              migratingTo,
              Stream.concat(sources.stream(), Wire.readList(in, Binding::read).stream()).toList());
      case INSTANCE_TAG ->
          with(
              new Options(
                  Instance.read(in), limits(), ip6(), tenure(), holder(), segment(), link()));
      case LIMITS_TAG ->
          with(
              new Options(
                  instance(), RateLimits.read(in), ip6(), tenure(), holder(), segment(), link()));
      case IP6_TAG ->
          with(
              new Options(
                  instance(),
                  limits(),
                  IpAddress.read(IpAddress.Family.IPV6, in),
                  tenure(),
                  holder(),
                  segment(),
                  link()));
      case FORERUNNERS_TAG -> withForerunners(in.readInt());
      case TENURE_TAG -> withTenure(in.readInt());
      case HOLDER_TAG -> withHolder(in.readUnsignedShort());
      case SEGMENT_TAG ->
          with(
              new Options(
                  instance(),
                  limits(),
                  ip6(),
                  tenure(),
                  holder(),
                  PhysicalSegment.read(in),
                  link()));
      case LINK_TAG ->
          with(
              new Options(
                  instance(), limits(), ip6(), tenure(), holder(), segment(), LinkLayer.read(in)));
      case NETWORK_NAMES_TAG ->
          with(
              new Options(
                  instance().withNetworkNamesOnly(),
                  limits(),
                  ip6(),
                  tenure(),
                  holder(),
                  segment(),
                  link()));
      default -> null;
    };
  }
}
