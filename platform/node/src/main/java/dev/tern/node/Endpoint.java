package dev.tern.node;

import io.netty.buffer.ByteBuf;
import io.netty.util.NetUtil;
import java.net.Inet6Address;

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
    return spell(host, port);
  }

  /** {@code HOST:PORT}, with an IPv6 address in brackets. */
  public static String spell(String host, int port) {
    return bracketed(host) + ":" + port;
  }

  public static String bracketed(String host) {
    return host.contains(":") ? "[" + host + "]" : host;
  }

  /** A host as it is kept. An IPv6 address loses its brackets, and has one spelling. */
  public static String plainHost(String typed) {
    return !typed.contains("%")
            && NetUtil.createInetAddressFromIpAddressString(typed) instanceof Inet6Address ip
        ? NetUtil.toAddressString(ip)
        : typed;
  }
}
