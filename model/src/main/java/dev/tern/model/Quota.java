package dev.tern.model;

/** How many resources of each kind an operator lets a tenant have. */
public record Quota(int networks, int routers, int subnets, int securityGroups, int ports) {
  /** Leaves only the cluster's own limit in force. */
  public static final int UNSET = Integer.MAX_VALUE;

  public static final Quota NONE = new Quota(UNSET, UNSET, UNSET, UNSET, UNSET);

  public int of(Kind kind) {
    return switch (kind) {
      case NETWORK -> networks;
      case ROUTER -> routers;
      case SUBNET -> subnets;
      case SECURITY_GROUP -> securityGroups;
      case PORT -> ports;
      case SWITCH, TENANT -> UNSET;
    };
  }
}
