package dev.tern.system.stacks;

/** Security group rules, as JSON with single quotes. */
final class Rules {
  static final String ALL_IN = "{'direction':'ingress'}";
  static final String ALL_OUT = "{'direction':'egress'}";
  static final String PINGS_IN = "{'direction':'ingress','protocol':'icmp'}";

  private Rules() {}

  static String in(String protocol, int port) {
    return "{'direction':'ingress','protocol':'%s','port_min':%d}".formatted(protocol, port);
  }

  static String out(String protocol, int port) {
    return in(protocol, port).replace("ingress", "egress");
  }

  static String six(String rule) {
    return rule.replace("{", "{'family':'ipv6',");
  }

  static String allInFrom(String cidr) {
    return "{'direction':'ingress','remote_cidr':'%s'}".formatted(cidr);
  }
}
