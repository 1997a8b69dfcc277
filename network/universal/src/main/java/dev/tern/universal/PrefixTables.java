package dev.tern.universal;

import java.util.Map;

/**
 * The tables that compare an outside IPv6 address with prefixes. Without a prefix tree for that
 * field, Open vSwitch caches a flow for each address. By itself it has trees only for IPv4.
 */
public final class PrefixTables {
  public static final int ROUTE = 12;
  public static final int ON_LINK = 68;
  public static final int INSIDE = 127;

  /** For each table, what its {@code prefixes} in the database must be. */
  public static final Map<Integer, String> TREES =
      Map.of(
          ROUTE,
          "ip_dst,ipv6_dst",
          ON_LINK,
          "ip_dst,ipv6_dst",
          SwitchFeature.ADMIT6,
          "ipv6_src,ipv6_dst",
          INSIDE,
          "ip_src,ipv6_src");

  private PrefixTables() {}
}
