package dev.tern.model;

import io.netty.buffer.ByteBuf;

/**
 * How far a port is an Ethernet port.
 *
 * @param open it has no anti-spoofing
 * @param broadcast repeats its network's, so that its rules can be counted from the port alone
 */
public record LinkLayer(boolean open, boolean broadcast) {
  public static final LinkLayer NONE = new LinkLayer(false, false);

  /** Whether the port gets what is flooded on its network. */
  public boolean listens() {
    return open || broadcast;
  }

  void writeTo(ByteBuf out) {
    out.writeBoolean(open).writeBoolean(broadcast);
  }

  static LinkLayer read(ByteBuf in) {
    return new LinkLayer(in.readBoolean(), in.readBoolean());
  }
}
