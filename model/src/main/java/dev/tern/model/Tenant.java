package dev.tern.model;

/** The owner of networks, routers, subnets, security groups and ports. */
public record Tenant(int key, String name, long revision, Quota quota) implements Resource {
  @Override
  public Kind kind() {
    return Kind.TENANT;
  }

  @Override
  public int tenant() {
    return key;
  }
}
