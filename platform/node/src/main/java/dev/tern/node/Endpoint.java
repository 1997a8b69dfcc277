package dev.tern.node;

import io.netty.buffer.ByteBuf;

/** A TCP address, and whether links to it use mutual TLS. */
public record Endpoint(String host, int port, boolean tls) {
  public void write(ByteBuf out) {
    Wire.writeString(out, host);
    out.writeShort(port).writeBoolean(tls);
  }

  public static Endpoint read(ByteBuf in) {
    return new Endpoint(Wire.readString(in), in.readUnsignedShort(), in.readBoolean());
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
