package dev.tern.model;

import io.netty.buffer.ByteBuf;

/** The most that a port's guest may send and receive in a second. 0 is no limit. */
public record RateLimits(int egressKbps, int ingressKbps, int egressKpps) {
  public static final RateLimits NONE = new RateLimits(0, 0, 0);

  void writeTo(ByteBuf out) {
    out.writeInt(egressKbps).writeInt(ingressKbps).writeInt(egressKpps);
  }

  static RateLimits read(ByteBuf in) {
    return new RateLimits(in.readInt(), in.readInt(), in.readInt());
  }
}
