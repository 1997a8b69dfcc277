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
 * its record. Records and snapshots both use it, and each carries the version of the format.
 */
public final class ResourceCodec {
  private static final List<Kind> KINDS = List.of(Kind.values());
  private static final List<Direction> DIRECTIONS = List.of(Direction.values());
  private static final List<Protocol> PROTOCOLS = List.of(Protocol.values());

  private ResourceCodec() {}

  public static void write(ByteBuf out, Resource resource) {
    writeIdentity(out, resource.kind(), resource.tenant(), resource.key());
    writeString(out, resource.name());
    writeVarLong(out, resource.revision());
    switch (resource) {
      case Switch node -> {
        writeString(out.writeBoolean(node.address().tls()), node.address().host());
        out.writeShort(node.address().port())
            .writeLong(node.datapathId())
            .writeInt(node.tunnelIp());
        out.writeLong(node.createdGroup()).writeLong(node.adoptFrom()).writeBoolean(node.deleted());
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

  public static Resource read(ByteBuf in) {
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
              new SwitchAddress(in.readBoolean(), readString(in), in.readUnsignedShort()),
              in.readLong(),
              in.readInt(),
              in.readLong(),
              in.readLong(),
              in.readBoolean());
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
              in.readBoolean()
                  ? new Binding(readVarInt(in), in.readInt(), in.readUnsignedShort())
                  : null,
              List.copyOf(readList(in, Wire::readVarInt)),
              in.readBoolean(),
              in.readBoolean());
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
