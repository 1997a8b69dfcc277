package dev.tern.model;

import dev.tern.model.IpAddress.Family;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Stateful allow rules. They may overlap or repeat. */
public record SecurityGroup(int tenant, int key, String name, long revision, List<Rule> rules)
    implements Resource {
  /** Seen from the member port. */
  public enum Direction implements StoredId {
    INGRESS(0),
    EGRESS(1);

    static final StoredIds<Direction> BY_ID = new StoredIds<>("direction", List.of(values()));

    private final int id;

    Direction(int id) {
      this.id = id;
    }

    @Override
    public int id() {
      return id;
    }
  }

  /** An IP protocol. No packet of protocol 0 is let in, so that number stands for any. */
  public record Protocol(int number) {
    public static final Protocol ANY = new Protocol(0);
    public static final Protocol ICMP = new Protocol(1);
    public static final Protocol TCP = new Protocol(6);
    public static final Protocol UDP = new Protocol(17);

    /** What packets of IPv6 have for {@link #ICMP}. */
    public static final Protocol ICMPV6 = new Protocol(58);

    /** The protocols that have names, by number. */
    public static final SortedMap<Integer, String> NAMES =
        Collections.unmodifiableSortedMap(
            new TreeMap<>(
                Map.of(
                    1, "icmp", 2, "igmp", 4, "ipip", 6, "tcp", 17, "udp", 47, "gre", 50, "esp", 51,
                    "ah", 112, "vrrp", 132, "sctp")));

    public boolean hasPorts() {
      return equals(TCP) || equals(UDP);
    }

    @Override
    public String toString() {
      return number == 0 ? "any" : NAMES.getOrDefault(number, Integer.toString(number));
    }
  }

  /**
   * One allow rule, with at most one of the two remotes.
   *
   * @param family of the packets that it allows, and of its {@code remoteCidr}
   * @param protocol {@link Protocol#ICMP} stands for the family's own
   * @param portMin with {@code portMax}, the destination ports, inclusive. All ports, 0 to {@link
   *     #LAST_PORT}, unless the protocol is TCP or UDP
   * @param remoteGroup a security group's key, or {@link #NO_KEY}
   * @param icmpType with {@code icmpCode}, what an ICMP rule is limited to, or {@link #ALL}
   */
  public record Rule(
      Direction direction,
      Family family,
      Protocol protocol,
      int portMin,
      int portMax,
      @Nullable Cidr remoteCidr,
      int remoteGroup,
      int icmpType,
      int icmpCode)
      implements Comparable<Rule> {
    public static final int LAST_PORT = 65_535;
    public static final int ALL = -1;

    private static final Comparator<Rule> ORDER =
        Comparator.comparingInt(Rule::portMin)
            .thenComparingInt(Rule::portMax)
            .thenComparingInt(Rule::remoteGroup)
            .thenComparing(Rule::remoteCidr, Comparator.nullsFirst(Cidr.ORDER))
            .thenComparingInt(rule -> rule.protocol.number)
            .thenComparingInt(Rule::icmpType)
            .thenComparingInt(Rule::icmpCode)
            .thenComparing(Rule::direction)
            .thenComparing(Rule::family);

    private static final int HAS_CIDR = 1;
    private static final int IS_V6 = 2;

    /** By stored id. The next id stands for any other, whose numbers then follow the rule. */
    private static final List<Protocol> COMMON =
        List.of(Protocol.ANY, Protocol.TCP, Protocol.UDP, Protocol.ICMP);

    public Rule(
        Direction direction,
        Protocol protocol,
        int portMin,
        int portMax,
        @Nullable Cidr remoteCidr,
        int remoteGroup) {
      this(direction, Family.IPV4, protocol, portMin, portMax, remoteCidr, remoteGroup, ALL, ALL);
    }

    /**
     * Anyone can choose rules with one hash. A hash map keeps those in a tree, if it has an order.
     */
    @Override
    public int compareTo(Rule other) {
      return ORDER.compare(this, other);
    }

    /** Whether it allows all that the other does, whoever is in which group. */
    public boolean covers(Rule other) {
      return direction == other.direction
          && family == other.family
          && (protocol.equals(Protocol.ANY) || protocol.equals(other.protocol))
          && portMin <= other.portMin
          && portMax >= other.portMax
          && (icmpType == ALL || icmpType == other.icmpType)
          && (icmpCode == ALL || icmpCode == other.icmpCode)
          && (remoteGroup == NO_KEY || remoteGroup == other.remoteGroup)
          && (remoteCidr == null
              || remoteCidr.prefix() == 0
              || (other.remoteCidr != null && remoteCidr.covers(other.remoteCidr)));
    }

    public boolean allPorts() {
      return portMin == 0 && portMax == LAST_PORT;
    }

    private static void write(ByteBuf out, Rule rule) {
      int id = rule.icmpType == ALL ? COMMON.indexOf(rule.protocol) : -1;
      out.writeByte(rule.direction.id()).writeByte(id < 0 ? COMMON.size() : id);
      out.writeShort(rule.portMin).writeShort(rule.portMax);
      out.writeByte(
          (rule.remoteCidr == null ? 0 : HAS_CIDR) | (rule.family == Family.IPV6 ? IS_V6 : 0));
      if (rule.remoteCidr != null) {
        rule.remoteCidr.writeTo(out);
      }
      Wire.writeVarLong(out, rule.remoteGroup);
      if (id < 0) {
        out.writeByte(rule.protocol.number).writeShort(rule.icmpType).writeShort(rule.icmpCode);
      }
    }

    private static Rule read(ByteBuf in) {
      Direction direction = Direction.BY_ID.read(in);
      int id = in.readByte();
      int min = in.readUnsignedShort();
      int max = in.readUnsignedShort();
      int flags = in.readByte();
      Family family = (flags & IS_V6) == 0 ? Family.IPV4 : Family.IPV6;
      Cidr cidr = (flags & HAS_CIDR) == 0 ? null : Cidr.read(in);
      int group = Wire.readVarInt(in);
      return id == COMMON.size()
          ? new Rule(
              direction,
              family,
              new Protocol(in.readUnsignedByte()),
              min,
              max,
              cidr,
              group,
              in.readShort(),
              in.readShort())
          : new Rule(direction, family, COMMON.get(id), min, max, cidr, group, ALL, ALL);
    }
  }

  @Override
  public Kind kind() {
    return Kind.SECURITY_GROUP;
  }

  @Override
  public void writeFields(ByteBuf out) {
    Wire.writeList(out, rules, Rule::write);
  }

  static SecurityGroup read(int tenant, int key, String name, long revision, ByteBuf in) {
    return new SecurityGroup(
        tenant, key, name, revision, List.copyOf(Wire.readList(in, Rule::read)));
  }
}
