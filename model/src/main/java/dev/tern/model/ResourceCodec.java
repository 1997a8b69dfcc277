package dev.tern.model;

import static dev.tern.node.Wire.readList;
import static dev.tern.node.Wire.readString;
import static dev.tern.node.Wire.readVarInt;
import static dev.tern.node.Wire.readVarLong;
import static dev.tern.node.Wire.writeList;
import static dev.tern.node.Wire.writeString;
import static dev.tern.node.Wire.writeVarLong;

import dev.tern.model.Port.Binding;
import dev.tern.model.Router.Route;
import dev.tern.model.SecurityGroup.Direction;
import dev.tern.model.SecurityGroup.Protocol;
import dev.tern.model.SecurityGroup.Rule;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * A resource as bytes: kind, tenant, key, name and revision, then its own fields in the order of
 * its record. Fields that came after release 0.2.0 follow as additions, each a tag and a value, and
 * only if they are set. That release ignores them at the end of a record, and a resource without
 * any has the bytes that it had there.
 */
public final class ResourceCodec {
  private static final List<Kind> KINDS = List.of(Kind.values());
  private static final List<Direction> DIRECTIONS = List.of(Direction.values());
  private static final List<Protocol> PROTOCOLS = List.of(Protocol.values());

  private static final int OVSDB = 1;
  private static final int IFACE_ID = 2;
  private static final int SEAT = 3;

  private ResourceCodec() {}

  public static void write(ByteBuf out, Resource resource) {
    writeIdentity(out, resource.kind(), resource.tenant(), resource.key());
    writeString(out, resource.name());
    writeVarLong(out, resource.revision());
    switch (resource) {
      case Switch node -> {
        writeAddress(out, node.address()).writeLong(node.datapathId()).writeInt(node.tunnelIp());
        out.writeLong(node.createdGroup()).writeLong(node.adoptFrom()).writeBoolean(node.deleted());
        if (node.ovsdb() != null) {
          writeAddress(out.writeByte(OVSDB), node.ovsdb());
        }
      }
      case Tenant tenant -> {
        Quota quota = tenant.quota();
        out.writeInt(quota.networks()).writeInt(quota.routers()).writeInt(quota.subnets());
        out.writeInt(quota.securityGroups()).writeInt(quota.ports());
      }
      case Network _ -> {}
      case Router router ->
          writeList(
              out,
              router.routes(),
              (to, route) -> writeCidr(to, route.destination()).writeInt(route.nexthop()));
      case Subnet subnet ->
          writeCidr(out.writeInt(subnet.network()), subnet.cidr())
              .writeInt(subnet.gatewayIp())
              .writeInt(subnet.router());
      case SecurityGroup group -> writeList(out, group.rules(), ResourceCodec::writeRule);
      case Port port -> writePort(out, port);
    }
  }

  /** Reads a resource that takes up the rest of the buffer. */
  public static Resource read(ByteBuf in) {
    Resource resource = readWithoutAdditions(in);
    while (in.isReadable()) {
      resource = readAddition(resource, in);
    }
    return resource;
  }

  private static Resource readAddition(Resource resource, ByteBuf in) {
    int tag = in.readByte();
    return switch (resource) {
      case Switch node when tag == OVSDB -> node.withOvsdb(readAddress(in));
      case Port port when tag == IFACE_ID -> port.with(port.binding(), readString(in));
      case Port port when tag == SEAT && port.binding() != null ->
          port.with(
              port.binding().at(in.readUnsignedShort(), in.readUnsignedShort()), port.ifaceId());
      default ->
          throw new IllegalArgumentException(
              "field " + tag + " of a " + resource.kind() + " needs a newer version of Tern");
    };
  }

  /** Reads a resource as releases up to 0.2.0 wrote it, which tells its own end. */
  public static Resource readWithoutAdditions(ByteBuf in) {
    Kind kind = readKind(in);
    int tenant = readVarInt(in);
    int key = readVarInt(in);
    String name = readString(in);
    long revision = readVarLong(in);
    return switch (kind) {
      case SWITCH ->
          new Switch(
              key,
              name,
              revision,
              readAddress(in),
              in.readLong(),
              in.readInt(),
              in.readLong(),
              in.readLong(),
              in.readBoolean(),
              null);
      case TENANT ->
          new Tenant(
              key,
              name,
              revision,
              new Quota(in.readInt(), in.readInt(), in.readInt(), in.readInt(), in.readInt()));
      case NETWORK -> new Network(tenant, key, name, revision);
      case ROUTER ->
          new Router(
              tenant,
              key,
              name,
              revision,
              List.copyOf(readList(in, from -> new Route(readCidr(from), from.readInt()))));
      case SUBNET ->
          new Subnet(
              tenant, key, name, revision, in.readInt(), readCidr(in), in.readInt(), in.readInt());
      case SECURITY_GROUP ->
          new SecurityGroup(
              tenant, key, name, revision, List.copyOf(readList(in, ResourceCodec::readRule)));
      case PORT ->
          new Port(
              tenant,
              key,
              name,
              revision,
              readVarInt(in),
              in.readInt(),
              in.readLong(),
              in.readBoolean() ? readBinding(in) : null,
              List.copyOf(readList(in, Wire::readVarInt)),
              in.readBoolean(),
              in.readBoolean(),
              null);
    };
  }

  @SuppressWarnings("EnumOrdinal")
  static void writeIdentity(ByteBuf out, Kind kind, int tenant, int key) {
    writeVarLong(out.writeByte(kind.ordinal()), tenant);
    writeVarLong(out, key);
  }

  static Kind readKind(ByteBuf in) {
    return KINDS.get(in.readByte());
  }

  private static void writePort(ByteBuf out, Port port) {
    Binding binding = port.binding();
    writeVarLong(out, port.subnet());
    out.writeInt(port.ip()).writeLong(port.mac()).writeBoolean(binding != null);
    if (binding != null) {
      writeVarLong(out, binding.switchKey());
      out.writeInt(binding.tunnelIp()).writeShort(binding.ofport());
    }
    writeList(out, port.securityGroups(), (to, key) -> writeVarLong(to, key));
    out.writeBoolean(port.filtered()).writeBoolean(port.enabled());
    if (port.ifaceId() != null) {
      writeString(out.writeByte(IFACE_ID), port.ifaceId());
    }
    if (binding != null && !binding.byNumber()) {
      out.writeByte(SEAT).writeShort(binding.seat()).writeShort(binding.zone());
    }
  }

  private static Binding readBinding(ByteBuf in) {
    int switchKey = readVarInt(in);
    int tunnelIp = in.readInt();
    int ofport = in.readUnsignedShort();
    return new Binding(switchKey, tunnelIp, ofport);
  }

  private static ByteBuf writeAddress(ByteBuf out, SwitchAddress address) {
    writeString(out.writeBoolean(address.tls()), address.host());
    return out.writeShort(address.port());
  }

  private static SwitchAddress readAddress(ByteBuf in) {
    return new SwitchAddress(in.readBoolean(), readString(in), in.readUnsignedShort());
  }

  @SuppressWarnings("EnumOrdinal")
  private static void writeRule(ByteBuf out, Rule rule) {
    Cidr remote = rule.remoteCidr();
    out.writeByte(rule.direction().ordinal()).writeByte(rule.protocol().ordinal());
    out.writeShort(rule.portMin()).writeShort(rule.portMax()).writeBoolean(remote != null);
    if (remote != null) {
      writeCidr(out, remote);
    }
    writeVarLong(out, rule.remoteGroup());
  }

  private static Rule readRule(ByteBuf in) {
    return new Rule(
        DIRECTIONS.get(in.readByte()),
        PROTOCOLS.get(in.readByte()),
        in.readUnsignedShort(),
        in.readUnsignedShort(),
        in.readBoolean() ? readCidr(in) : null,
        readVarInt(in));
  }

  private static ByteBuf writeCidr(ByteBuf out, Cidr cidr) {
    return out.writeInt(cidr.base()).writeByte(cidr.prefix());
  }

  private static Cidr readCidr(ByteBuf in) {
    return new Cidr(in.readInt(), in.readByte());
  }
}
