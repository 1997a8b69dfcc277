package dev.tern.config.field;

import static dev.tern.config.field.Refusal.invalid;
import static dev.tern.node.Suggestions.quote;

import dev.tern.model.Cidr;
import dev.tern.model.IpAddress;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** As {@link Literals}, for values that are IPv6, or may be. */
public final class Ipv6Literals {
  /** The length of every subnet's prefix. */
  public static final int SUBNET_PREFIX = 64;

  /** Stands for {@code auto}: a prefix that is still to be allocated. */
  public static final Cidr AUTO = new Cidr(IpAddress.v6(0, 0), SUBNET_PREFIX);

  private static final Pattern PREFIX = Pattern.compile("[1-9]?[0-9]|1[01][0-9]|12[0-8]");

  private Ipv6Literals() {}

  /** An address of either family. */
  public static IpAddress anyIp(String text) {
    return isMeant(text) ? ip(text) : IpAddress.v4(Literals.ip(text));
  }

  static IpAddress anyHostIp(String text) {
    return isMeant(text) ? hostIp(text) : IpAddress.v4(Literals.hostIp(text));
  }

  static Cidr anyCidr(String text) {
    return isMeant(text) ? cidr(text) : Literals.cidr(text);
  }

  /** Whether the text is rather IPv6 than IPv4. */
  public static boolean isMeant(String text) {
    return text.indexOf(':') != text.lastIndexOf(':');
  }

  static IpAddress ip(String text) {
    IpAddress ip = IpAddress.parse(text);
    if (ip == null || !ip.isV6()) {
      throw invalid(quote(text) + " is not an IPv6 address such as 2001:db8::5");
    }
    return ip;
  }

  /** An address that a port can have. */
  static IpAddress hostIp(String text) {
    IpAddress ip = ip(text);
    routed(Cidr.of(ip), text);
    return ip;
  }

  private static Cidr cidr(String text) {
    int slash = text.indexOf('/');
    if (slash < 0 || !isMeant(text) || !PREFIX.matcher(text.substring(slash + 1)).matches()) {
      throw invalid(
          quote(text)
              + " is not an IPv6 range such as 2001:db8::/64, or 2001:db8::5/128 for one address");
    }
    IpAddress ip = ip(text.substring(0, slash));
    Cidr cidr = Cidr.around(ip, Integer.parseInt(text.substring(slash + 1)));
    if (!cidr.first().equals(ip)) {
      throw invalid(text + " has host bits set; did you mean " + cidr + "?");
    }
    return cidr;
  }

  /** A range that machines can live in. */
  static Cidr routedCidr(String text) {
    Cidr cidr = cidr(text);
    routed(cidr, text);
    return cidr;
  }

  static Cidr subnetCidr(String text) {
    Cidr cidr = text.equalsIgnoreCase("auto") ? AUTO : routedCidr(text);
    if (cidr.prefix() != SUBNET_PREFIX) {
      throw invalid("a subnet's IPv6 prefix is /" + SUBNET_PREFIX + ", not /" + cidr.prefix());
    }
    return cidr;
  }

  private static void routed(Cidr cidr, String text) {
    if (Cidr.UNROUTED.stream().anyMatch(cidr::overlaps)) {
      throw invalid(
          text
              + " is reserved: keep clear of "
              + Cidr.UNROUTED.stream().map(Cidr::toString).collect(Collectors.joining(", ")));
    }
  }
}
