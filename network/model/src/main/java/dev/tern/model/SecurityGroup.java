package dev.tern.model;

import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;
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

  /** What a rule allows. */
  public enum Protocol implements StoredId {
    ANY(0),
    TCP(1),
    UDP(2),
    ICMP(3);

    static final StoredIds<Protocol> BY_ID = new StoredIds<>("protocol", List.of(values()));

    private final int id;

    Protocol(int id) {
      this.id = id;
    }

    @Override
    public int id() {
      return id;
    }
  }

  /**
   * One allow rule, with at most one of the two remotes.
   *
   * @param portMin with {@code portMax}, the destination ports, inclusive. All ports, 0 to {@link
   *     #LAST_PORT}, unless the protocol is TCP or UDP
   * @param remoteGroup a security group's key, or {@link #NO_KEY}
   */
  public record Rule(
      Direction direction,
      Protocol protocol,
      int portMin,
      int portMax,
      @Nullable Cidr remoteCidr,
      int remoteGroup) {
    public static final int LAST_PORT = 65_535;

    public boolean allPorts() {
      return portMin == 0 && portMax == LAST_PORT;
    }

    private static void write(ByteBuf out, Rule rule) {
      out.writeByte(rule.direction.id()).writeByte(rule.protocol.id());
      out.writeShort(rule.portMin).writeShort(rule.portMax).writeBoolean(rule.remoteCidr != null);
      if (rule.remoteCidr != null) {
        rule.remoteCidr.writeTo(out);
      }
      Wire.writeVarLong(out, rule.remoteGroup);
    }

    private static Rule read(ByteBuf in) {
      return new Rule(
          Direction.BY_ID.read(in),
          Protocol.BY_ID.read(in),
          in.readUnsignedShort(),
          in.readUnsignedShort(),
          in.readBoolean() ? Cidr.read(in) : null,
          Wire.readVarInt(in));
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
