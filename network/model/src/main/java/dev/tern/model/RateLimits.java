package dev.tern.model;

import io.netty.buffer.ByteBuf;

/** The most that a port's guest may send and receive in a second. 0 is no limit. */
public record RateLimits(int egressKbps, int ingressKbps, int egressKpps) {
  public static final RateLimits NONE = new RateLimits(0, 0, 0);

  /** Whether it allows all that the other does. */
  public boolean covers(RateLimits other) {
    return covers(egressKbps, other.egressKbps)
        && covers(ingressKbps, other.ingressKbps)
        && covers(egressKpps, other.egressKpps);
  }

  private static boolean covers(int rate, int other) {
    return rate == 0 || (other != 0 && other <= rate);
  }

  void writeTo(ByteBuf out) {
    out.writeInt(egressKbps).writeInt(ingressKbps).writeInt(egressKpps);
  }

  static RateLimits read(ByteBuf in) {
    return new RateLimits(in.readInt(), in.readInt(), in.readInt());
  }
}
