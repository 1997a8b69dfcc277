package dev.tern.config.change;

import static dev.tern.config.schema.PortSchema.IP6;

import dev.tern.config.field.Refusal;
import dev.tern.config.schema.Claim;
import dev.tern.config.schema.PortSchema;
import dev.tern.config.store.Draft;
import dev.tern.model.Cidr;
import dev.tern.model.IpAddress;
import dev.tern.model.Port;
import dev.tern.model.Subnet;
import dev.tern.node.Feature;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Settles a port's IPv6 address, in the three passes of {@link PortAllocator}, once the port has
 * its MAC. An address that was made from the MAC follows the MAC, as a guest's own would. Any other
 * keeps its low half under a new prefix, and in another subnet if it is free there.
 *
 * @param claim notes a value for this port, and tells whether it was free
 */
record Ipv6Allocator(Draft draft, Subnet subnet, int level, Predicate<Claim> claim) {
  /** An odd stride visits every value. */
  private static final long STRIDE = 0x9e37_79b9_7f4a_7c15L;

  /** For an address that was asked for, or stays in place. A clash is left for the save. */
  void claimFirm() {
    IpAddress ip = draft.fields().get(IP6);
    Cidr prefix = subnet.cidr6();
    if (ip == null || draft.isLoose(IP6)) {
      return;
    }
    if ((draft.pinned & IP6.bit()) != 0) {
      check(ip);
    } else if (prefix == null || !staysInPlace(ip, carried(ip, prefix))) {
      draft.loose |= IP6.bit();
      return;
    } else if (!prefix.contains(ip)) {
      set(carried(ip, prefix));
    }
    var _ = take(ip);
  }

  private boolean staysInPlace(IpAddress ip, IpAddress carried) {
    return Feature.CARRIED_IPV6_SUFFIXES.at(level) ? ip.low() == carried.low() : ip.equals(carried);
  }

  private void check(IpAddress ip) {
    Cidr prefix = subnet.cidr6();
    if (prefix == null) {
      throw Refusal.invalid("subnet " + subnet.name() + " has no cidr6").in(IP6);
    }
    if (!prefix.contains(ip)) {
      throw Refusal.invalid(ip + " is outside " + prefix).in(IP6);
    }
    if (isReserved(ip)) {
      throw Refusal.invalid(ip + " is kept for the gateway of " + prefix).in(IP6);
    }
  }

  void claimLoose() {
    IpAddress ip = draft.fields().get(IP6);
    Cidr prefix = subnet.cidr6();
    if (ip != null && draft.isLoose(IP6)) {
      IpAddress moved = prefix == null ? null : carried(ip, prefix);
      set(moved != null && take(moved) ? moved : null);
    }
  }

  void claimNew() {
    Cidr prefix = subnet.cidr6();
    if (prefix != null && draft.fields().get(IP6) == null) {
      IpAddress ip = ofMac(prefix);
      while (!take(ip)) {
        ip = prefix.host(ip.low() + STRIDE);
      }
      set(ip);
    }
  }

  private IpAddress carried(IpAddress ip, Cidr prefix) {
    return draft.before instanceof Port old && IpAddress.ofMac(prefix, old.mac()).low() == ip.low()
        ? ofMac(prefix)
        : prefix.host(ip.low());
  }

  private IpAddress ofMac(Cidr prefix) {
    return IpAddress.ofMac(prefix, draft.fields().require(PortSchema.MAC));
  }

  private static boolean isReserved(IpAddress ip) {
    return ip.low() == 0 || ip.low() == Subnet.GATEWAY_ID;
  }

  private boolean take(IpAddress ip) {
    return !isReserved(ip)
        && claim.test(PortSchema.IPS6.claim(subnet.tenant(), subnet.key(), ip.low()));
  }

  private void set(@Nullable IpAddress ip) {
    draft.set(draft.fields().with(IP6, ip));
    draft.revised = true;
  }
}
