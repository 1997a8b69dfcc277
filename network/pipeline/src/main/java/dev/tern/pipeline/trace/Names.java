package dev.tern.pipeline.trace;

import dev.tern.model.FloatingIp;
import dev.tern.model.IpAddress;
import dev.tern.model.Kind;
import dev.tern.model.Network;
import dev.tern.model.OutsideAddress;
import dev.tern.model.Port;
import dev.tern.model.Resource;
import dev.tern.model.SecurityGroup;
import dev.tern.model.Subnet;
import java.util.Collection;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Turns the keys and numbers in rules back into one tenant's resources and words. */
record Names(Collection<? extends Resource> resources) {
  /** The kind and name, such as {@code subnet web}. */
  static String of(Resource resource) {
    return resource.kind().toString().replace('_', ' ') + " " + resource.name();
  }

  String of(Kind kind, int key) {
    return of(find(kind, key));
  }

  Resource find(Kind kind, int key) {
    return resources.stream()
        .filter(resource -> resource.kind() == kind && resource.key() == key)
        .findFirst()
        .orElseThrow();
  }

  Subnet subnetOf(Port port) {
    return (Subnet) find(Kind.SUBNET, port.subnet());
  }

  @Nullable OutsideAddress floatingIpOf(Port port) {
    return resources.stream()
        .filter(each -> each instanceof FloatingIp floating && floating.port() == port.key())
        .findFirst()
        .map(OutsideAddress::of)
        .orElse(null);
  }

  /** Whether a router meets a provider network's machines at this seat. */
  boolean isRoutersSeat(int switchKey, int seat) {
    return resources.stream()
        .filter(Subnet.class::isInstance)
        .flatMap(subnet -> subnet.bindings().stream())
        .anyMatch(at -> at.switchKey() == switchKey && at.seat() == seat);
  }

  boolean isProvider(int network) {
    return resources.stream()
        .anyMatch(
            each -> each instanceof Network it && it.key() == network && it.segment() != null);
  }

  Port portAt(int switchKey, int seat) {
    for (Resource resource : resources) {
      if (resource instanceof Port port
          && port.bindings().stream()
              .anyMatch(at -> at.switchKey() == switchKey && at.seat() == seat)) {
        return port;
      }
    }
    throw new IllegalStateException("a rule names a port that the tenant does not have");
  }

  /** Such as {@code ingress tcp 80-89 from security group web}. */
  String describe(SecurityGroup.Rule rule) {
    var text =
        new StringBuilder(
            rule.direction()
                + (rule.family() == IpAddress.Family.IPV6 ? " ipv6 " : " ")
                + rule.protocol());
    if (rule.icmpType() != SecurityGroup.Rule.ALL) {
      text.append(" type ").append(rule.icmpType());
      text.append(rule.icmpCode() == SecurityGroup.Rule.ALL ? "" : " code " + rule.icmpCode());
    }
    if (!rule.allPorts()) {
      text.append(' ').append(rule.portMin());
      text.append(rule.portMax() == rule.portMin() ? "" : "-" + rule.portMax());
    }
    text.append(rule.direction() == SecurityGroup.Direction.INGRESS ? " from " : " to ");
    String remote =
        rule.remoteGroup() != Resource.NO_KEY
            ? of(Kind.SECURITY_GROUP, rule.remoteGroup())
            : rule.remoteCidr() == null ? "anywhere" : rule.remoteCidr().toString();
    return text.toString().toLowerCase(Locale.ROOT) + remote;
  }
}
