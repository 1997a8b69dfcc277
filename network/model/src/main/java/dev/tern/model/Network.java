package dev.tern.model;

import io.netty.buffer.ByteBuf;

/** One Ethernet segment. Networks and routers share one space of keys, which fit a 24-bit VNI. */
public record Network(int tenant, int key, String name, long revision) implements Resource {
  @Override
  public Kind kind() {
    return Kind.NETWORK;
  }

  @Override
  public void writeFields(ByteBuf out) {}

  static Network read(int tenant, int key, String name, long revision, ByteBuf in) {
    return new Network(tenant, key, name, revision);
  }
}
