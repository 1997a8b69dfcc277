package dev.tern.model;

/** One Ethernet segment. Networks and routers share one space of keys, which fit a 24-bit VNI. */
public record Network(int tenant, int key, String name, long revision) implements Resource {
  @Override
  public Kind kind() {
    return Kind.NETWORK;
  }
}
