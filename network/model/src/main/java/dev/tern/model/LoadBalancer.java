package dev.tern.model;

import dev.tern.model.SecurityGroup.Protocol;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the connections to an unbound port's address over other ports of its network. It repeats
 * what its rules need of those ports, and every change of one saves it again.
 *
 * @param securityGroups those of the address's port
 * @param enabled whether that port is
 * @param listeners no two have the same protocol and port, or the same protocol and target port
 * @param members in the order that the caller gave
 */
public record LoadBalancer(
    int tenant,
    int key,
    String name,
    long revision,
    End address,
    List<Integer> securityGroups,
    boolean enabled,
    List<Listener> listeners,
    List<Member> members,
    @Nullable HealthCheck check)
    implements Resource {
  /** How many members it may have. */
  public static final int SLOTS = 64;

  /** How many balancers may name one port. */
  public static final int PLACES = 64;

  /**
   * A port that the balancer names.
   *
   * @param port its key
   * @param place below {@link #PLACES}, and unique among the balancers that name the port. It stays
   *     for as long as this one does
   */
  public record End(int port, int place, int subnet, int ip, @Nullable IpAddress ip6, long mac) {
    public static End of(Port port, int place) {
      return new End(port.key(), place, port.subnet(), port.ip(), port.ip6(), port.mac());
    }

    public @Nullable IpAddress address(IpAddress.Family family) {
      return family == IpAddress.Family.IPV6 ? ip6 : IpAddress.v4(ip);
    }

    public List<IpAddress> addresses() {
      return ip6 == null ? List.of(IpAddress.v4(ip)) : List.of(IpAddress.v4(ip), ip6);
    }

    private void writeTo(ByteBuf out) {
      Wire.writeVarLong(out, port);
      Wire.writeVarLong(out.writeByte(place), subnet);
      out.writeInt(ip).writeBoolean(ip6 != null);
      if (ip6 != null) {
        ip6.writeTo(out);
      }
      out.writeLong(mac);
    }

    private static End read(ByteBuf in) {
      return new End(
          Wire.readVarInt(in),
          in.readByte(),
          Wire.readVarInt(in),
          in.readInt(),
          in.readBoolean() ? IpAddress.read(IpAddress.Family.IPV6, in) : null,
          in.readLong());
    }
  }

  /** Leads a port of TCP or UDP at the balancer's address to a port of the members. */
  public record Listener(Protocol protocol, int port, int targetPort) {
    private static void write(ByteBuf out, Listener it) {
      out.writeByte(it.protocol.number()).writeShort(it.port).writeShort(it.targetPort);
    }

    private static Listener read(ByteBuf in) {
      return new Listener(
          new Protocol(in.readUnsignedByte()), in.readUnsignedShort(), in.readUnsignedShort());
    }
  }

  /**
   * A port that serves.
   *
   * @param slot below {@link #SLOTS}, and unique in the balancer. It stays while the port is a
   *     member
   * @param seats the port's binding, and then the one that it is migrating to. It has none while it
   *     is unbound or disabled, and is then down
   * @param down it keeps its connections, and gets no new ones while another member is up
   * @param draining its tenant holds it down
   * @param round from 1 to 255, and drawn anew whenever its check starts afresh, so that an earlier
   *     result does not count. It is 0 with no check, and below level 8
   */
  public record Member(
      End end, int slot, List<Port.Binding> seats, boolean down, boolean draining, int round) {
    private static final int HAS_ROUND = 2;

    public Member(End end, int slot, List<Port.Binding> seats, boolean down, boolean draining) {
      this(end, slot, seats, down, draining, 0);
    }

    public boolean isArrivingAt(Port.Binding seat) {
      return !seat.equals(seats.getFirst());
    }

    private static void write(ByteBuf out, Member it) {
      it.end.writeTo(out);
      Wire.writeList(out.writeByte(it.slot), it.seats, (to, seat) -> seat.writeTo(to));
      out.writeBoolean(it.down).writeByte((it.draining ? 1 : 0) | (it.round == 0 ? 0 : HAS_ROUND));
      if (it.round != 0) {
        out.writeByte(it.round);
      }
    }

    private static Member read(ByteBuf in) {
      End end = End.read(in);
      int slot = in.readByte();
      List<Port.Binding> seats = List.copyOf(Wire.readList(in, Port.Binding::read));
      boolean down = in.readBoolean();
      int flags = in.readByte();
      int round = (flags & HAS_ROUND) == 0 ? 0 : in.readUnsignedByte();
      return new Member(end, slot, seats, down, (flags & 1) != 0, round);
    }
  }

  /**
   * How a member's hypervisor tries it.
   *
   * @param port of TCP, or {@link #TARGET}
   * @param path what to get by HTTP, or empty if a connection is enough
   */
  public record HealthCheck(int port, String path) {
    /** Stands for the target port of the first listener for TCP. */
    public static final int TARGET = 0;

    public int portAmong(List<Listener> listeners) {
      return port != TARGET
          ? port
          : listeners.stream()
              .filter(each -> each.protocol.equals(Protocol.TCP))
              .findFirst()
              .orElseThrow()
              .targetPort;
    }

    public void writeTo(ByteBuf out) {
      Wire.writeString(out.writeShort(port), path);
    }

    public static HealthCheck read(ByteBuf in) {
      return new HealthCheck(in.readUnsignedShort(), Wire.readString(in));
    }
  }

  /** The members that get new connections: those that are up, or else all that have a seat. */
  public List<Member> drawn(IpAddress.Family family) {
    List<Member> able =
        members.stream()
            .filter(member -> !member.seats.isEmpty() && member.end.address(family) != null)
            .toList();
    List<Member> up = able.stream().filter(member -> !member.down).toList();
    return up.isEmpty() ? able : up;
  }

  public LoadBalancer with(List<Member> others) {
    return new LoadBalancer(
        tenant, key, name, revision, address, securityGroups, enabled, listeners, others, check);
  }

  @Override
  public Kind kind() {
    return Kind.LOAD_BALANCER;
  }

  @Override
  public void writeFields(ByteBuf out) {
    address.writeTo(out);
    Wire.writeList(out, securityGroups, (to, group) -> Wire.writeVarLong(to, group));
    Wire.writeList(out.writeBoolean(enabled), listeners, Listener::write);
    Wire.writeList(out, members, Member::write);
    out.writeBoolean(check != null);
    if (check != null) {
      check.writeTo(out);
    }
  }

  static LoadBalancer read(int tenant, int key, String name, long revision, ByteBuf in) {
    return new LoadBalancer(
        tenant,
        key,
        name,
        revision,
        End.read(in),
        List.copyOf(Wire.readList(in, Wire::readVarInt)),
        in.readBoolean(),
        List.copyOf(Wire.readList(in, Listener::read)),
        List.copyOf(Wire.readList(in, Member::read)),
        in.readBoolean() ? HealthCheck.read(in) : null);
  }
}
