package dev.tern.model;

import dev.tern.node.Endpoint;
import dev.tern.node.Wire;
import io.netty.buffer.ByteBuf;

/** Where a switch listens for OpenFlow. */
public record SwitchAddress(boolean tls, String host, int port) {
  /** The address as Open vSwitch spells it: {@code tcp:HOST:PORT} or {@code ssl:HOST:PORT}. */
  @Override
  public String toString() {
    return (tls ? "ssl:" : "tcp:") + Endpoint.spell(host, port);
  }

  public boolean isIpv6() {
    return host.contains(":");
  }

  ByteBuf writeTo(ByteBuf out) {
    Wire.writeString(out.writeBoolean(tls), host);
    return out.writeShort(port);
  }

  static SwitchAddress read(ByteBuf in) {
    return new SwitchAddress(in.readBoolean(), Wire.readString(in), in.readUnsignedShort());
  }
}
