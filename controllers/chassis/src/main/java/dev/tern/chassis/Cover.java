package dev.tern.chassis;

import io.netty.buffer.ByteBuf;

/** What a replica tells its twin of one switch. */
enum Cover {
  /** It does not drive the switch, or cannot move it forward. */
  NONE,
  /** It serves the switch, and has yet to check or repair the table. */
  SERVES,
  /** It serves the switch, and the table is what its version says. */
  VOUCHES;

  void write(ByteBuf out) {
    out.writeBoolean(this != NONE).writeBoolean(this == VOUCHES);
  }

  static Cover read(ByteBuf in) {
    boolean serves = in.readBoolean();
    return in.readBoolean() ? VOUCHES : serves ? SERVES : NONE;
  }
}
