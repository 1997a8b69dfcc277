package dev.tern.config.change;

import dev.tern.config.field.Field;
import dev.tern.config.numbers.SegmentUse;
import dev.tern.config.schema.FloatingIpSchema;
import dev.tern.config.schema.PortSchema;
import dev.tern.config.schema.RouterSchema;
import dev.tern.config.schema.SubnetSchema;
import dev.tern.model.AddressPair;
import dev.tern.model.Cidr;
import dev.tern.model.IpAddress;
import dev.tern.model.Kind;
import dev.tern.model.Network;
import dev.tern.model.OutsideAddress;
import dev.tern.model.PhysicalSegment;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A tenant's resource that is on a physical segment, and what it has there.
 *
 * @param segment a {@link PhysicalSegment#id}
 * @param network the key of the external network
 */
record OnSegment(Resource resource, long segment, int network, List<Value> values) {
  record Value(SegmentUse use, Field<?> field) {
    boolean isPair() {
      return field.equals(PortSchema.PAIRS);
    }
  }

  static @Nullable OnSegment of(@Nullable Resource resource) {
    if (resource instanceof Port port) {
      return port.segment() == null ? null : of(port, port.segment());
    }
    if (resource instanceof Network network && network.segment() != null) {
      PhysicalSegment on = network.segment();
      return new OnSegment(network, on.id(), on.externalNetwork(), List.of());
    }
    OutsideAddress own = OutsideAddress.of(resource);
    if (resource == null || own == null) {
      return null;
    }
    long segment = own.segment();
    var use = SegmentUse.of(segment, Cidr.of(IpAddress.v4(own.ip())), resource.tenant());
    Field<?> field =
        switch (resource.kind()) {
          case ROUTER -> RouterSchema.EXTERNAL_IP;
          case SUBNET -> SubnetSchema.GATEWAY_IP;
          default -> FloatingIpSchema.IP;
        };
    return new OnSegment(resource, segment, own.network(), List.of(new Value(use, field)));
  }

  private static OnSegment of(Port port, PhysicalSegment on) {
    long id = on.id();
    int tenant = port.tenant();
    List<Value> values = new ArrayList<>(3);
    values.add(
        new Value(SegmentUse.of(id, Cidr.of(IpAddress.v4(port.ip())), tenant), PortSchema.IP));
    values.add(new Value(SegmentUse.mac(id, port.mac(), tenant), PortSchema.MAC));
    IpAddress ip6 = port.ip6();
    if (ip6 != null) {
      values.add(new Value(SegmentUse.of(id, Cidr.of(ip6), tenant), PortSchema.IP6));
    }
    for (AddressPair pair : port.pairs()) {
      values.add(new Value(SegmentUse.of(id, pair.range(), tenant), PortSchema.PAIRS));
    }
    return new OnSegment(port, id, on.externalNetwork(), values);
  }

  int tenant() {
    return resource.tenant();
  }

  /** Whether it names the external network. Subnets and ports come by their network. */
  boolean isEntrance() {
    return resource.kind() != Kind.PORT && resource.kind() != Kind.SUBNET;
  }

  boolean has(SegmentUse use) {
    return values.stream().anyMatch(value -> value.use.equals(use));
  }

  boolean isAt(long on, int switchKey) {
    return segment == on
        && resource.bindings().stream().anyMatch(at -> at.switchKey() == switchKey);
  }
}
